package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.SimulatedHome.encodeJson;
import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.AbortRebuildRequest;
import dev.tidemark.protocol.home.AllowCutoverRequest;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest.Method;
import dev.tidemark.protocol.home.EstimateRebuildRequest.RegionEstimate;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.GetRebuildRequest;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.PauseRebuildRequest;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.RebuildStatus.State;
import dev.tidemark.protocol.home.ReleaseGenerationRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.ReplicationStatus;
import dev.tidemark.protocol.home.RollBackRebuildRequest;
import dev.tidemark.protocol.home.RollBackRegionRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildTest {
    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    private Map<String, DiskUsage> diskUsages = Map.of();

    @BeforeEach
    void createIndex() {
        home.createIndex(INDEX_NAME, "{'settings':{'number_of_shards':1,'number_of_replicas':1}}");
    }

    @Test
    void refusesALayoutThatWasDerivedFromAnEarlierGeneration() {
        long firstBeginSeqNo = getIndex().getTargetGeneration().beginSeqNo();
        home.call(new BeginRebuildRequest(INDEX_NAME, encodeJson("{}"), firstBeginSeqNo));
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);

        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson("{}"), firstBeginSeqNo), 409);
        assertThat(beginRebuild("{}").number()).isEqualTo(3);
    }

    @Test
    void refusesAGenerationThatExceedsTheReplicaLimitOfANode() {
        home.createIndex("large", "{'settings':{'number_of_shards':900,'number_of_replicas':2}}");
        byte[] body = SimulatedHome.encodeJson("{'settings':{'number_of_shards':200}}");

        assertFailure(new CreateIndexRequest("other", body), 400);
        assertFailure(new BeginRebuildRequest(INDEX_NAME, body), 400);
        beginRebuild("{'settings':{'number_of_shards':100}}");
    }

    @Test
    void switchesEachRegionWhenAllOfItsReplicasAreCurrent() {
        assertFailure(home.send(new GetRebuildRequest(INDEX_NAME)), 404);
        Generation target = beginRebuild("{'settings':{'number_of_shards':2}}");
        assertThat(target.source()).isEqualTo(Generation.Source.LOCAL);
        assertThat(target.layout().replicaCount()).isEqualTo(1);

        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 0, null));
        home.simulation.runFor(Duration.ofSeconds(1));
        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 25, null));
        RebuildStatus.RegionProgress progress = getStatus().regions().get("eu");
        assertThat(progress.documentsDone()).isEqualTo(50);
        assertThat(progress.documentsTotal()).isEqualTo(200);
        assertThat(progress.etaMs())
                .as("3 s of indexing, and a third of 4 s of replay")
                .isBetween(4_300L, 4_800L);

        reportRegion(
                "eu",
                (shard, copy) -> copy == 0 ? createCurrentReplica(shard) : createBackfillingReplica(shard, 9, null));
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 1));
        reportReady("eu");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 2));
        assertThat(getStatus().regions().get("eu").state()).isEqualTo(State.READY);
        assertFailure(new AbortRebuildRequest(INDEX_NAME), 409);
        assertFailure(new BeginRebuildRequest(INDEX_NAME, new byte[0]), 409);

        reportRegion("us", (shard, _) -> createBackfillingReplica(shard, 1, "document [a] does not fit"));
        assertThat(getStatus().state()).as("too late to fail").isEqualTo(State.BUILDING);
        List.of("us", "us", "eu").forEach(this::reportReady);
        assertThat(getStatus().state()).isEqualTo(State.ACTIVE);
        assertThat(getIndex().generations()).containsExactly(target);
    }

    @Test
    void pausedRegionDoesNotSwitchUntilItIsResumed() {
        assertFailure(new PauseRebuildRequest(INDEX_NAME, null, true), 404);
        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson("{'regions':['mars']}")), 400);
        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson("{'regions':[]}")), 400);
        beginRebuild("{'regions':['eu']}");
        assertThat(getStatus().state()).isEqualTo(State.BUILDING);
        home.call(new PauseRebuildRequest(INDEX_NAME, "eu", true));
        List.of("us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 1));

        home.call(new PauseRebuildRequest(INDEX_NAME, "eu", false));
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 2));
        assertThat(getStatus().state()).isEqualTo(State.PAUSED);
        assertFailure(new PauseRebuildRequest(INDEX_NAME, "eu", true), 409);

        home.call(new PauseRebuildRequest(INDEX_NAME, null, false));
        List.of("us", "us").forEach(this::reportReady);
        assertThat(getStatus().state()).isEqualTo(State.ACTIVE);
    }

    @Test
    void refusesARebuildThatDoesNotFitAndNamesTheLackingBytes() {
        DiskUsage usage = new DiskUsage(900, 900, 700)
                .withShardSizes(List.of(new DiskUsage.ShardSize(getIndex().id(), 1, 900)));
        diskUsages = Map.of("eu-1", usage, "eu-2", usage, "eu-3", usage);
        reportReady("eu");

        assertThatThrownBy(() -> beginRebuild("{'settings':{'number_of_replicas':2}}"))
                .hasMessageContainingAll("node [eu-1] lacks 200 bytes", "node [eu-3] lacks 200 bytes");
        for (String body :
                List.of("{'ignore_disk_space':true}", "{'regions':['us']}", "{'settings':{'number_of_shards':3}}")) {
            beginRebuild(body);
            home.call(new AbortRebuildRequest(INDEX_NAME));
        }
    }

    @Test
    void estimatesTheMethodAndTheCostsOfEachRegionThatReports() {
        DiskUsage usage = new DiskUsage(1, 1, 1)
                .withShardSizes(List.of(new DiskUsage.ShardSize(getIndex().id(), 1, 3_500_000_000L)));
        diskUsages = Map.of("eu-1", usage);
        reportReady("eu");

        assertThat(estimateRebuild("{'settings':{'number_of_shards':2,'number_of_replicas':2}}"))
                .containsOnlyKeys("eu")
                .containsValue(new RegionEstimate(Method.COPY, 10_500_000_000L, 44));
        assertThat(estimateRebuild("{'source':'home'}").get("eu"))
                .isEqualTo(new RegionEstimate(Method.BACKFILL, 7_000_000_000L, 117));
        assertThat(estimateRebuild("{'mappings':{'properties':{'title':{'type':'text'}}}}")
                        .get("eu")
                        .method())
                .isEqualTo(Method.REINDEX_FIELDS);
        assertThat(estimateRebuild("{'settings':{'sort.field':'p'},'mappings':{'properties':{'p':{'type':'long'}}}}")
                        .get("eu")
                        .method())
                .isEqualTo(Method.REINDEX_ALL);
        assertThat(estimateRebuild("{}").get("eu").method()).isEqualTo(Method.REINDEX_ALL);
        assertFailure(home.send(new GetRebuildRequest(INDEX_NAME)), 404);
    }

    @Test
    void validatesTheUnchangedMembersOfAnUpdateWhereTheyMayBeInvalid() {
        home.call(new WriteRequest(List.of(Writes.createIndexWrite("old", "{'count':'many'}"))));
        beginRebuild("{'mappings':{'properties':{'count':{'type':'long'},'point':{'type':'geo_point'}}}}");

        assertThat(home.call(new WriteRequest(List.of(
                                Writes.createUpdate("old", "{'doc':{'other':1}}"),
                                Writes.createIndexWrite("new", "{'point':{'geohash':'u'}}"),
                                Writes.createUpdate("new", "{'doc':{'point':{'lat':1}}}"),
                                Writes.createUpdate("new", "{'doc':{'count':'many'}}"),
                                Writes.createUpdate("new", "{'doc':{'count':1}}"))))
                        .results())
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(400, 201, 400, 400, 200);
    }

    @Test
    void quotesNoStoredValueOfAnIndexThatHidesFields() {
        beginRebuild("{'mappings':{'_source':{'excludes':['phone']}}}");
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        home.write(createIndexWrite("a", "{'phone':'secret'}"));
        beginRebuild("{'confirm_field_changes':['_source'],'mappings':{'properties':{'phone':{'type':'long'}}}}");

        assertThat(String.valueOf(home.write(Writes.createUpdate("a", "{'doc':{'other':1}}"))
                        .getFirst()
                        .error()))
                .contains("field [phone]")
                .doesNotContain("secret");
        assertThat(String.valueOf(home.write(Writes.createUpdate("a", "{'doc':{'phone':'patched'}}"))
                        .getFirst()
                        .error()))
                .contains("patched");

        String error =
                "document [a] cannot be indexed: failed to parse field [phone] of type [long] in document: secret";
        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 1, error));
        assertThat(getStatus().error())
                .contains("document [a]", "field [phone]")
                .doesNotContain("secret");
    }

    @Test
    void suspendsTheRebuildOfABackupUntilTheWriteHoldEnds() {
        beginRebuild("{}");
        restoreCurrentState();

        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 1));

        home.call(new ReleaseWriteHoldRequest());
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 2));
    }

    @Test
    void completesARebuildThatBeganDuringTheWriteHold() {
        restoreCurrentState();
        beginRebuild("{}");

        List.of("us", "eu", "us", "eu").forEach(this::reportReady);

        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 2));
    }

    @Test
    void keepsThePreviousGenerationDuringTheWriteHold() {
        beginRebuild("{'keep_previous':'1s'}");
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        restoreCurrentState();

        for (int second = 0; second < 3; second++) {
            List.of("us", "eu").forEach(this::reportReady);
            home.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(getIndex().findRetainedGeneration()).isPresent();
    }

    private void restoreCurrentState() {
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        Catalog restored = saved.catalog()
                .withHistory(saved.catalog().extendHistory(1, saved.seqNo(), EpochCause.RESTORE))
                .withWriteHold(WriteHold.createForBackup(saved.catalog(), saved.seqNo() - 1));
        home.restoreState(new AppliedState(saved.position(), saved.seqNo(), saved.tick(), restored));
    }

    @Test
    void waitsForManualCutover() {
        beginRebuild("{'cutover':'manual','source':'home'}");
        List.of("us", "eu").forEach(this::reportReady);
        assertThat(getStatus().state()).isEqualTo(State.READY);
        assertFailure(new AllowCutoverRequest(INDEX_NAME, "mars"), 400);

        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        List.of("us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 2));
    }

    @Test
    void doesNotSwitchToReplicasThatAreBehind() {
        beginRebuild("{}");
        Tick oldTick = home.getApplied().tick();
        home.write(createIndexWrite("a", "{}"));
        home.simulation.runFor(Duration.ofSeconds(5));
        reportRegion("eu", (shard, _) -> createFollowingReplica(shard, oldTick));

        assertThat(getIndex().getActiveGeneration("eu").number()).isEqualTo(1);
    }

    @Test
    void stopsWaitingForDeadReplicaButNotForShardWithoutReplica() {
        beginRebuild("{'settings':{'number_of_shards':2}}");
        for (int second = 0; second < 12; second++) {
            assertThat(getIndex().getActiveGeneration("eu").number()).isEqualTo(second <= 10 ? 1 : 2);
            reportRegion("eu", (shard, copy) -> copy == 0 ? createCurrentReplica(shard) : null);
            reportRegion("us", (shard, _) -> shard.shardNumber() == 0 ? createCurrentReplica(shard) : null);
            home.simulation.runFor(Duration.ofMillis(1_010));
        }
        assertThat(getIndex().getActiveGeneration("us").number()).isEqualTo(1);
    }

    @Test
    void stopsWaitingForALaggingReplicaOnlyBesideACurrentMajority() {
        beginRebuild("{'settings':{'number_of_replicas':2}}");
        for (int second = 0; second <= 70; second += 7) {
            assertThat(getIndex().getActiveGeneration("eu").number()).isEqualTo(second <= 63 ? 1 : 2);
            reportRegion(
                    "eu",
                    (shard, copy) -> copy < 2 ? createCurrentReplica(shard) : createBackfillingReplica(shard, 9, null));
            reportRegion(
                    "us",
                    (shard, copy) -> copy < 1 ? createCurrentReplica(shard) : createBackfillingReplica(shard, 9, null));
            home.simulation.runFor(Duration.ofSeconds(7));
        }
        assertThat(getIndex().getActiveGeneration("us").number()).isEqualTo(1);
    }

    @Test
    void failsOnceNoNodeOfAShardHasSpace() {
        beginRebuild("{}");
        reportRegion("eu", (shard, copy) -> copy == 0 ? ReplicaStatus.createOutOfSpace(shard, "eu-1", 0) : null);
        assertThat(getStatus().state()).isEqualTo(State.BUILDING);

        reportRegion("eu", (shard, copy) -> ReplicaStatus.createOutOfSpace(shard, "eu-" + (copy + 1), 0));

        assertThat(getStatus().state()).isEqualTo(State.FAILED);
        assertThat(getStatus().error()).contains("disk space", "[eu-1]", "[eu-2]");
        assertThat(getIndex().generations()).hasSize(1);
    }

    @Test
    void namesARegionWithoutSpaceAfterAnotherHasSwitched() {
        beginRebuild("{}");
        List.of("us", "us").forEach(this::reportReady);

        reportRegion("eu", (shard, _) -> ReplicaStatus.createOutOfSpace(shard, "eu-1", 0));
        assertThat(getStatus().state()).isEqualTo(State.FAILED);
        assertThat(getStatus().regions().get("us").state()).isEqualTo(State.ACTIVE);
        assertThat(getStatus().error()).contains("[eu-1]", "Region [eu] continues");

        List.of("eu", "eu").forEach(this::reportReady);
        assertThat(getStatus().state()).isEqualTo(State.ACTIVE);
    }

    @Test
    void failsOnStoredDocumentAndNeverReusesGenerationNumber() {
        beginRebuild("{'mappings':{'properties':{'price':{'type':'long'}}}}");
        assertThat(home.write(createIndexWrite("a", "{'price':'low'}"))
                        .getFirst()
                        .getHttpStatus())
                .isEqualTo(400);

        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 1, "document [b] does not fit"));
        assertThat(getStatus().state()).isEqualTo(State.FAILED);
        assertThat(getStatus().error()).contains("[b]");
        assertThat(home.write(createIndexWrite("a", "{'price':'low'}"))
                        .getFirst()
                        .getHttpStatus())
                .isEqualTo(201);

        assertThat(beginRebuild("{}").number()).isEqualTo(3);
        home.call(new AbortRebuildRequest(INDEX_NAME));
        assertThat(getStatus().state()).isEqualTo(State.ABORTED);
        assertThat(beginRebuild("{}").number()).isEqualTo(4);
        assertThat(getIndex().generations()).extracting(Generation::number).containsExactly(1, 4);
    }

    @Test
    void unreachableRegionBlocksNothingAndLaterBuildsWhatTheOthersServe() {
        beginRebuild("{}");
        home.simulation.runFor(Duration.ofSeconds(5));
        reportReady("us");
        ReplicationStatus replication = home.call(new GetReplicationRequest());
        assertThat(replication.regions().get("us").state()).isEqualTo(ReplicationStatus.State.LIVE);
        assertThat(replication.regions().get("eu").state()).isEqualTo(ReplicationStatus.State.UNREACHABLE);

        beginRebuild("{'cutover':'manual'}");
        assertThat(getIndex().generations()).extracting(Generation::number).containsExactly(1, 2, 3);
        home.call(new AbortRebuildRequest(INDEX_NAME));
        reportReady("eu");

        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 2));
        assertThat(getIndex().generations()).extracting(Generation::number).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAManualCutoverPendingWhenLaterRebuildsEnd(boolean failed) {
        beginRebuild("{'cutover':'manual'}");
        home.call(new AllowCutoverRequest(INDEX_NAME, "us"));
        home.simulation.runFor(Duration.ofSeconds(5));
        reportReady("us");
        for (String body : List.of("{}", "{'cutover':'manual'}")) {
            beginRebuild(body);
            home.call(new AllowCutoverRequest(INDEX_NAME, null));
            if (failed) {
                reportRegion("us", (shard, _) -> createBackfillingReplica(shard, 1, "document [a] does not fit"));
            } else {
                home.call(new AbortRebuildRequest(INDEX_NAME));
            }
        }
        reportReady("eu");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 1));

        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        reportReady("eu");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 2));
        assertFailure(new AllowCutoverRequest(INDEX_NAME, "eu"), 409);
    }

    @Test
    void refusesDroppedAndRetypedFieldsUnlessEachIsConfirmed() {
        beginRebuild("""
                {'mappings':{'dynamic':false,'properties':{'status':{'type':'keyword'},'size':{'type':'keyword'},
                'all':{'type':'text'},'note':{'type':'text'},'seller':{'properties':{'id':{'type':'long'}}},
                'title':{'type':'text','copy_to':'all','fields':{'raw':{'type':'keyword'}}}}}}""");
        List.of("us", "eu").forEach(this::reportReady);
        String body = """
                {'confirm_field_changes':[%s],'mappings':{'dynamic':false,'properties':{'size':{'type':'long'},
                'all':{'type':'text'},'note':{'type':'text','index':false},'added':{'type':'long'},
                'seller':{'type':'object','enabled':false},'title':{'type':'text','analyzer':'english'}}}}""";

        assertThatThrownBy(() -> beginRebuild(body.formatted("")))
                .hasMessageContaining(": [all] no longer receives the values of [title], [note] is no longer indexed,"
                        + " [seller.id] is dropped, [size] changes from keyword to long, [status] is dropped,"
                        + " [title.raw] is dropped;");
        String confirmed = "'all','note','seller.id','size','title.raw'";
        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson(body.formatted(confirmed))), 400);
        assertThat(beginRebuild(body.formatted(confirmed + ",'status'")).number())
                .isEqualTo(3);
    }

    @Test
    void anAutomaticRebuildDoesNotReleaseARegionThatWaitsForAManualCutover() {
        beginRebuild("{'cutover':'manual'}");
        home.call(new AllowCutoverRequest(INDEX_NAME, "us"));
        home.simulation.runFor(Duration.ofSeconds(5));
        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson("{}")), 409);
        reportReady("us");

        beginRebuild("{}");
        List.of("us", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 3, "eu", 1));

        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        reportReady("eu");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 3, "eu", 3));
    }

    @Test
    void acceptsANewFieldOfAStrictMappingOnceARegionServesIt() {
        beginRebuild("{'confirm_field_changes':['price'],'mappings':{'dynamic':'strict'}}");
        List.of("us", "eu").forEach(this::reportReady);
        beginRebuild("{'mappings':{'dynamic':'strict','properties':{'color':{'type':'keyword'}}}}");
        WriteOperation write = Writes.createIndexWrite("a", "{'color':'red'}");
        assertThat(home.write(write).getFirst().getHttpStatus()).isEqualTo(400);

        reportReady("us");

        assertThat(home.write(write, Writes.createIndexWrite("b", "{'other':1}")))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201, 400);
        assertFailure(new RollBackRebuildRequest(INDEX_NAME), 409);
    }

    @Test
    void returnsASwitchedRegionToThePreviousLayoutUnderAHigherNumber() {
        beginRebuild("{'cutover':'manual','settings':{'number_of_shards':5}}");
        assertThat(getIndex().listHeldGenerations("us"))
                .extracting(Generation::number)
                .containsExactly(1, 2);
        home.call(new AllowCutoverRequest(INDEX_NAME, "us"));
        List.of("eu", "us", "eu").forEach(this::reportReady);
        assertThat(getIndex().listHeldGenerations("us"))
                .extracting(Generation::number)
                .containsExactly(2, 1);
        Tick tickBeforeRollback = home.getApplied().tick();
        assertThat(List.of(1, 2)).filteredOn(getIndex()::isRollbackGeneration).containsExactly(1);

        home.call(new RollBackRebuildRequest(INDEX_NAME));
        assertThat(List.of(1, 2)).filteredOn(getIndex()::isRollbackGeneration).containsExactly(1);
        assertThat(getIndex().listHeldGenerations("eu"))
                .extracting(Generation::publicNumber)
                .containsExactly(3);
        reportRegion("us", (shard, _) -> createFollowingReplica(shard, tickBeforeRollback));
        assertThat(getIndex().getActiveGeneration("us").publicNumber()).isEqualTo(2);
        assertFailure(new AbortRebuildRequest(INDEX_NAME), 409);
        assertFailure(new RollBackRebuildRequest(INDEX_NAME), 409);
        List.of("us", "us", "eu").forEach(this::reportReady);

        assertThat(getIndex().generations()).extracting(Generation::number).containsExactly(1);
        assertThat(getStatus().generation()).isEqualTo(3);
        assertThat(getStatus().state()).isEqualTo(RebuildStatus.State.ACTIVE);
        assertThat(beginRebuild("{}").number()).isEqualTo(4);
    }

    @Test
    void completesAMissedRollbackWhileALaterRebuildWaitsForItsRelease() {
        beginRebuild("{'cutover':'manual'}");
        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        reportReady("eu");
        home.call(new RollBackRebuildRequest(INDEX_NAME));
        home.simulation.runFor(Duration.ofSeconds(5));
        beginRebuild("{'cutover':'manual'}");
        assertThat(getIndex().listHeldGenerations("eu"))
                .extracting(Generation::number)
                .containsExactly(2, 1);

        reportGeneration("eu", getIndex().findGeneration(1).orElseThrow(), (shard, _) -> createCurrentReplica(shard));
        reportReady("eu");

        assertThat(getIndex().listHeldGenerations("eu"))
                .extracting(Generation::publicNumber)
                .containsExactly(3, 4);
    }

    @Test
    void rebuildsEveryDefinitionThatCanBeCreated() {
        String definition = "{'mappings':{'_meta':{'padding':'" + "x".repeat(3 << 20) + "'}}}";
        home.createIndex("large", definition);
        assertFailure(new CreateIndexRequest("other", encodeJson(definition)), 400);

        assertThat(home.call(new BeginRebuildRequest("large", encodeJson("{}")))
                        .catalog()
                        .getIndex("large")
                        .generations())
                .hasSize(2);
    }

    @Test
    void returnsOneRegionUntilItsNextCutover() {
        beginRebuild("{'keep_previous':'1m'}");
        List.of("us", "eu").forEach(this::reportReady);
        rollBackRegion("eu");
        home.simulation.runFor(Duration.ofMinutes(2));
        List.of("eu", "us").forEach(this::reportReady);

        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 1));
        assertThat(getIndex().listHeldGenerations("eu"))
                .extracting(Generation::publicNumber)
                .containsExactly(3, 4);
        assertThat(getIndex().listHeldGenerations("us"))
                .extracting(Generation::publicNumber)
                .containsExactly(4, 3);
        assertThat(getStatus().regions().get("eu").state()).isEqualTo(State.READY);
        assertThat(getStatus().regions().get("us").state()).isEqualTo(State.ACTIVE);
        assertFailure(new AbortRebuildRequest(INDEX_NAME), 409);

        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        reportReady("eu");
        assertThat(getIndex().getActiveGeneration("eu").publicNumber()).isEqualTo(4);
        home.call(new RollBackRebuildRequest(INDEX_NAME));
        List.of("us", "eu").forEach(this::reportReady);
        assertThat(getIndex().generations())
                .extracting(Generation::publicNumber)
                .containsExactly(5);
    }

    @Test
    void abortsARebuildOnceItsOnlyCanaryHasReturned() {
        beginRebuild("{'cutover':'manual'}");
        home.call(new AllowCutoverRequest(INDEX_NAME, "eu"));
        List.of("us", "eu").forEach(this::reportReady);
        rollBackRegion("eu");
        home.call(new AbortRebuildRequest(INDEX_NAME));

        assertThat(getIndex().generations())
                .extracting(Generation::publicNumber)
                .containsExactly(3);
        assertThat(beginRebuild("{}").number()).isEqualTo(5);
    }

    @Test
    void returnsARegionOnlyToACurrentRetainedGeneration() {
        RollBackRegionRequest request = new RollBackRegionRequest(INDEX_NAME, "eu");
        assertFailure(request, 404);
        Generation previous = getIndex().getTargetGeneration();
        beginRebuild("{'keep_previous':'1h'}");
        assertFailure(new RollBackRegionRequest(INDEX_NAME, "mars"), 400);
        assertFailure(request, 409);
        List.of("us", "eu").forEach(this::reportReady);
        assertFailure(request, 503);

        Tick oldTick = home.getApplied().tick();
        reportGeneration("eu", previous, (shard, _) -> createCurrentReplica(shard));
        home.simulation.runFor(Duration.ofSeconds(5));
        assertThatThrownBy(() -> home.call(request)).hasMessageContaining("region [eu] is unreachable");
        home.write(createIndexWrite("a", "{}"));
        home.simulation.runFor(Duration.ofSeconds(5));
        reportGeneration("eu", previous, (shard, _) -> createFollowingReplica(shard, oldTick));
        assertThatThrownBy(() -> home.call(request)).hasMessageContaining("no current replica in region [eu]");

        reportGeneration("eu", previous, (shard, _) -> createCurrentReplica(shard));
        home.call(new ReleaseGenerationRequest(INDEX_NAME));
        assertFailure(request, 409);
        assertThat(getIndex().getActiveGeneration("eu").publicNumber()).isEqualTo(2);
    }

    @Test
    void keepsThePreviousGenerationForTheGivenTimeAfterTheLastCutover() {
        beginRebuild("{'keep_previous':'1m'}");
        home.simulation.runFor(Duration.ofMinutes(2));
        List.of("us", "eu", "us").forEach(this::reportReady);
        home.simulation.runFor(Duration.ofSeconds(58));
        reportReady("us");
        assertThat(getIndex().generations()).hasSize(2);
        home.simulation.runFor(Duration.ofSeconds(3));
        reportReady("us");
        assertThat(getIndex().generations()).hasSize(1);
        assertFailure(new RollBackRebuildRequest(INDEX_NAME), 409);

        beginRebuild("{'keep_previous':'1h'}");
        List.of("us", "eu").forEach(this::reportReady);
        home.call(new ReleaseGenerationRequest(INDEX_NAME));
        assertThat(getIndex().generations()).extracting(Generation::number).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requiresAConfirmationForARollbackThatExposesHiddenFields(boolean singleRegion) {
        Generation previous = getIndex().getTargetGeneration();
        beginRebuild("{'keep_previous':'1h','mappings':{'_source':{'excludes':['seller_email']}}}");
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        reportGeneration("eu", previous, (shard, _) -> createCurrentReplica(shard));

        assertFailure(
                singleRegion ? new RollBackRegionRequest(INDEX_NAME, "eu") : new RollBackRebuildRequest(INDEX_NAME),
                400);

        home.call(
                singleRegion
                        ? new RollBackRegionRequest(INDEX_NAME, "eu", true)
                        : new RollBackRebuildRequest(INDEX_NAME, true));
        assertThat(getIndex().findGeneration(previous.number()).orElseThrow().publicNumber())
                .isEqualTo(3);
    }

    @Test
    void requiresAConfirmationForARollbackThatUnmasksAHiddenField() {
        String definition = """
                {'keep_previous':'1h','confirm_field_changes':['price','_source'],
                 'mappings':{'_source':{'excludes':['email']},'properties':{'email':{'type':'keyword','normalizer':'masked'}}},
                 'settings':{'analysis':{'normalizer':{'masked':{'char_filter':['mask']}},
                   'char_filter':{'mask':{'type':'pattern_replace','pattern':'PATTERN'}}}}}""";
        for (String pattern : List.of(" ", "^[^@]+")) {
            beginRebuild(definition.replace("PATTERN", pattern));
            List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        }

        assertFailure(new RollBackRebuildRequest(INDEX_NAME), 400);

        home.call(new RollBackRebuildRequest(INDEX_NAME, true));
        assertThat(getIndex().getTargetGeneration().number()).isEqualTo(2);
    }

    @Test
    void acceptsANewHiddenFieldOfAStrictMappingOnlyOnceEveryRegionHidesIt() {
        beginRebuild("{'confirm_field_changes':['price'],'mappings':{'dynamic':'strict'}}");
        List.of("us", "eu").forEach(this::reportReady);
        beginRebuild(
                "{'mappings':{'dynamic':'strict','_source':{'excludes':['phone']},'properties':{'phone':{'type':'keyword'}}}}");
        WriteOperation write = Writes.createIndexWrite("a", "{'phone':'1'}");

        reportReady("us");
        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 0, null));
        reportReady("us");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 3, "eu", 2));
        assertThat(home.write(write).getFirst().getHttpStatus()).isEqualTo(400);
        reportReady("eu");
        assertThat(home.write(write).getFirst().getHttpStatus()).isEqualTo(201);
    }

    @Test
    void hidesAFieldInEveryConnectedRegionBeforeTheFirstCutover() {
        Generation target = beginRebuild("{'mappings':{'_source':{'excludes':['cost']}}}");
        reportRegion("us", (shard, _) -> createBackfillingReplica(shard, 0, null));
        assertThat(getIndex().findPendingGeneration("us")).isEmpty();

        List.of("eu", "eu").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 1));
        assertThat(getIndex().findPendingGeneration("us")).contains(target);

        reportRegion("us", (shard, _) -> createBackfillingReplica(shard, 0, null));
        reportReady("eu");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 2));
    }

    @Test
    void hidesAFieldInARegionThatIsFarBehindBeforeTheFirstCutover() {
        beginRebuild("{'mappings':{'_source':{'excludes':['cost']}}}");
        Tick oldTick = home.getApplied().tick();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), oldTick.seqNo(), 0, 0, 0, false);
        home.call(new RegionReport(
                new RegionStatus("eu", "eu-1", oldTick, 60_000L, Map.of(INDEX_NAME, 1), link, Map.of(), List.of())));

        List.of("us", "us").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 1));

        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 0, null));
        reportReady("us");
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 1));
    }

    @Test
    void reportsThatARegionWhichIsCutOffStillReturnsAHiddenField() {
        reportRegion("eu", (shard, _) -> createCurrentReplica(shard));
        beginRebuild("{'mappings':{'_source':{'excludes':['cost']}}}");
        home.simulation.runFor(Duration.ofMinutes(1));

        List.of("us", "us", "us").forEach(this::reportReady);
        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 2, "eu", 1));
        assertThat(getStatus().exposingRegions()).containsExactly("eu");

        reportRegion("eu", (shard, _) -> createBackfillingReplica(shard, 0, null));
        assertThat(getStatus().exposingRegions()).isEmpty();
    }

    @Test
    void requiresAConfirmationForARebuildThatIndexesAHiddenField() {
        beginRebuild("{'confirm_field_changes':['price'],'mappings':{'_source':{'excludes':['email']}}}");
        List.of("us", "eu", "us", "eu").forEach(this::reportReady);
        String mappings = "'mappings':{'_source':{'excludes':['email']},'properties':{'email':{'type':'keyword'}}}";

        assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson("{" + mappings + "}")), 400);

        assertThat(beginRebuild("{'confirm_field_changes':['_source']," + mappings + "}")
                        .number())
                .isEqualTo(3);
    }

    @Test
    void requiresAConfirmationForAnIndexWhoseTemplateCopiesAHiddenField() {
        String mappings = """
                'mappings':{'_source':{'excludes':['email']},'properties':{'all':{'type':'text'}},
                  'dynamic_templates':[{'t':{'mapping':{'copy_to':'all'}}}]}""";

        assertFailure(new CreateIndexRequest("sellers", encodeJson("{" + mappings + "}")), 400);

        assertThat(home.createIndex("sellers", "{'confirm_field_changes':['_source']," + mappings + "}")
                        .catalog()
                        .findIndex("sellers"))
                .isPresent();
    }

    @Test
    void hidesAFieldWithoutWaitingForARegionThatIsCutOff() {
        beginRebuild("{'mappings':{'_source':{'excludes':['cost']}}}");
        home.simulation.runFor(Duration.ofSeconds(10));

        List.of("eu", "eu").forEach(this::reportReady);

        assertThat(getIndex().activeGenerations()).isEqualTo(Map.of("us", 1, "eu", 2));
    }

    @Test
    void returnsAFieldAgainIfTheRebuildThatHidesItIsAborted() {
        beginRebuild("{'mappings':{'_source':{'excludes':['cost']}}}");
        reportReady("eu");

        home.call(new AbortRebuildRequest(INDEX_NAME));

        assertThat(getIndex().findPendingGeneration("us")).isEmpty();
    }

    @Test
    void rejectsMalformedRequests() {
        for (String body : List.of(
                "{'source':'disk'}", "{'cutover':true}", "{'other':1}", "{'keep_previous':'long'}", "[]", "{")) {
            assertFailure(new BeginRebuildRequest(INDEX_NAME, encodeJson(body)), 400);
        }
        assertFailure(new BeginRebuildRequest("unknown", new byte[0]), 404);
    }

    private Generation beginRebuild(String body) {
        return home.call(new BeginRebuildRequest(INDEX_NAME, encodeJson(body)))
                .catalog()
                .getIndex(INDEX_NAME)
                .getTargetGeneration();
    }

    private IndexMetadata getIndex() {
        return home.call(new GetCatalogRequest()).catalog().getIndex(INDEX_NAME);
    }

    private Map<String, RegionEstimate> estimateRebuild(String body) {
        return home.call(new EstimateRebuildRequest(INDEX_NAME, encodeJson(body)))
                .regions();
    }

    private RebuildStatus getStatus() {
        return home.call(new GetRebuildRequest(INDEX_NAME));
    }

    private void assertFailure(CatalogChange change, int expectedStatus) {
        assertFailure(home.send(change), expectedStatus);
    }

    private void assertFailure(CompletableFuture<?> response, int expectedStatus) {
        assertThatThrownBy(() -> home.awaitResponse(response))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(expectedStatus));
    }

    private void rollBackRegion(String region) {
        reportGeneration(
                region,
                getIndex().findRetainedGeneration().orElseThrow(),
                (shard, copy) -> copy == 0 ? createCurrentReplica(shard) : null);
        home.call(new RollBackRegionRequest(INDEX_NAME, region));
    }

    private void reportReady(String region) {
        reportRegion(region, (shard, _) -> createCurrentReplica(shard));
    }

    /** Reports the target generation's replicas by shard and copy number; null omits a replica. */
    private void reportRegion(String region, BiFunction<ShardId, Integer, ReplicaStatus> replicaFactory) {
        reportGeneration(region, getIndex().getTargetGeneration(), replicaFactory);
    }

    private void reportGeneration(
            String region, Generation generation, BiFunction<ShardId, Integer, ReplicaStatus> replicaFactory) {
        IndexMetadata index = getIndex();
        Map<String, List<ReplicaStatus>> replicas = new HashMap<>();
        for (ShardId shard : index.listShards(generation)) {
            List<String> nodes = generation.listReplicaNodes(region, shard.shardNumber());
            for (int copy = 0; copy < nodes.size(); copy++) {
                ReplicaStatus replica = replicaFactory.apply(shard, copy);
                if (replica != null) {
                    replicas.computeIfAbsent(nodes.get(copy), _ -> new ArrayList<>())
                            .add(replica);
                }
            }
        }
        Tick tick = home.getApplied().tick();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), tick.seqNo(), 0, 0, 0, false);
        Map<String, Integer> generations =
                Map.of(INDEX_NAME, index.getActiveGeneration(region).publicNumber());
        home.call(new RegionReport(
                new RegionStatus(region, region + "-1", tick, 100L, generations, link, replicas, List.of()),
                0,
                List.of(),
                diskUsages,
                0,
                null,
                false,
                false));
    }

    private ReplicaStatus createCurrentReplica(ShardId shard) {
        return createFollowingReplica(shard, home.getApplied().tick());
    }

    private static ReplicaStatus createFollowingReplica(ShardId shard, Tick tick) {
        return new ReplicaStatus(
                shard, ReplicaStatus.Phase.STREAMING, List.of(tick), tick.seqNo(), 0, 0, 100, 100, null);
    }

    private static ReplicaStatus createBackfillingReplica(ShardId shard, long documentsDone, String error) {
        return new ReplicaStatus(shard, ReplicaStatus.Phase.BACKFILLING, List.of(), 0, 0, 0, documentsDone, 100, error);
    }
}
