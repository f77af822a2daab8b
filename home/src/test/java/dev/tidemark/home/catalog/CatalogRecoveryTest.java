package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.MergedChanges;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class CatalogRecoveryTest {
    private static final long SHARED_SEQ_NO = 100;
    private static final long RESUME_SEQ_NO = 1_000;
    private static final String HIDING_MAPPINGS = "{'mappings':{'_source':{'excludes':['phone']}}}";

    private Catalog base = Catalog.create(0, History.EMPTY.appendEpoch(7, 1), TOPOLOGY, List.of(), Settings.DEFAULTS);
    private Catalog survivor = base;
    private Catalog home = base;

    @BeforeEach
    void restoreHome() {
        for (String name : List.of("items", "orders", "customers")) {
            base = createEditor(base).createIndex(name, parseLayout("{}", 3));
        }
        base = setAliases(base, "items", "shop");
        base = new DeletedIndexEditor(createEditor(base)).deleteIndex("customers", 1);
        backUpCatalog(base);
    }

    private void backUpCatalog(Catalog catalog) {
        base = catalog;
        survivor = base.withSeqNo(SHARED_SEQ_NO);
        home = base.withSeqNo(RESUME_SEQ_NO).withWriteHold(WriteHold.createForBackup(base, SHARED_SEQ_NO));
    }

    @Test
    void changesNothingIfTheLostHistoryHasOnlyWrites() {
        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
        assertThat(createRecovery().listDifferences()).isEmpty();
    }

    @Test
    void givesEachRegionItsLayoutAfterACanaryRebuild() {
        RebuildOptions options = RebuildOptions.extractOptions(parseObject("{'cutover':'manual'}"));
        survivor = createEditor(survivor).beginRebuild("items", parseLayout(HIDING_MAPPINGS, 3), options, _ -> true);
        survivor = createEditor(survivor).allowCutover("items", "eu");
        survivor = createEditor(survivor).cutOverRegion(survivor.getIndex("items"), "eu");

        recoverCatalog("index [items] had another layout or indexing version in the regions [eu]");

        IndexMetadata index = createEditor(home).replaceGenerations(0).getIndex("items");
        assertThat(index.getActiveGeneration("eu").layout().mappingsJson()).contains("phone");
        assertThat(index.getActiveGeneration("us").layout().mappingsJson()).doesNotContain("phone");
        assertThat(index.aliases()).containsExactly("shop");
    }

    @Test
    void completesARebuildWhoseSourceFilterAlreadyApplies() {
        RebuildOptions options = RebuildOptions.extractOptions(parseObject("{}"));
        survivor = createEditor(survivor).beginRebuild("items", parseLayout(HIDING_MAPPINGS, 3), options, _ -> true);
        IndexMetadata index = survivor.getIndex("items");
        Rebuild announced = CatalogEditor.getRebuild(index).withSourceFilterSeqNo(survivor.seqNo());
        survivor = survivor.replaceIndex(
                index.withGenerations(index.generations(), index.activeGenerations(), announced), survivor.seqNo());

        recoverCatalog("index [items] had another layout or indexing version in the regions [eu, us]");

        assertThat(getLayout(home, "items").mappingsJson()).contains("phone");
    }

    @Test
    void keepsTheIdAndTheIndexingVersionOfEachIndex() {
        RebuildOptions options = RebuildOptions.extractOptions(parseObject("{}"));
        survivor = createEditor(survivor).beginRebuild("items", parseLayout("{}", 4), options, _ -> true);
        survivor = createEditor(survivor).cutOverRegion(survivor.getIndex("items"), "eu");
        survivor = createEditor(survivor).createIndex("added", parseLayout("{}", 2));

        recoverCatalog(
                "index [items] had another layout or indexing version in the regions [eu, us]",
                "index [added] existed under that name");

        assertThat(getLayout(home, "items").indexingVersion()).isEqualTo(4);
        assertThat(getLayout(home, "added").indexingVersion()).isEqualTo(2);
        assertThat(home.getIndex("added").id())
                .isEqualTo(survivor.getIndex("added").id());
    }

    @Test
    void repeatsTheAbortOfTheRebuildInTheBackup() {
        backUpCatalog(beginRebuild(base, "{'cutover':'manual'}"));
        survivor = createEditor(survivor).abortRebuild("items");

        recoverCatalog("index [items] had ended or advanced its rebuild");

        assertThat(home.getIndex("items").generations()).hasSize(1);
        assertThat(getLayout(home, "items")).isEqualTo(getLayout(survivor, "items"));
    }

    @Test
    void repeatsTheDeletionOfAPreviousGeneration() {
        backUpCatalog(cutOverRegions(beginRebuild(base, "{'keep_previous':'1h'}"), "us", "eu"));
        survivor = createEditor(survivor).releaseRetainedGeneration("items");

        recoverCatalog("index [items] had ended or advanced its rebuild");

        assertThat(home.getIndex("items").generations()).hasSize(1);
        assertThat(getLayout(home, "items")).isEqualTo(getLayout(survivor, "items"));
    }

    @Test
    void repeatsTheLastCutoverOfTheRebuildInTheBackup() {
        backUpCatalog(cutOverRegions(beginRebuild(base, "{}"), "us"));
        survivor = cutOverRegions(survivor, "eu");

        recoverCatalog("index [items] had ended or advanced its rebuild");

        assertThat(home.getIndex("items").generations()).hasSize(1);
    }

    @Test
    void keepsARebuildThatHasNotChangedSinceTheBackup() {
        backUpCatalog(beginRebuild(base, "{}"));

        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
        assertThat(createRecovery().listDifferences()).isEmpty();
    }

    @Test
    void repeatsAChangeInPlace() {
        survivor = replaceLayout(survivor, "{'mappings':{'properties':{'color':{'type':'keyword'}}}}");

        recoverCatalog("index [items] had another layout or indexing version in the regions [eu, us]");

        assertThat(getLayout(home, "items")).isEqualTo(getLayout(survivor, "items"));
        assertThat(home.getIndex("items").getTargetGeneration().number()).isGreaterThan(1);
    }

    @Test
    void repeatsDeletionsPurgesAndMovedNames() {
        survivor = new DeletedIndexEditor(createEditor(survivor))
                .purgeIndex(base.deletedIndexes().getFirst().getUuid());
        survivor = new DeletedIndexEditor(createEditor(survivor)).deleteIndex("items", 2);
        survivor = setAliases(survivor, "orders", "items", "shop");
        survivor = createEditor(survivor).createIndex("added", parseLayout("{}", 3));
        survivor = new DeletedIndexEditor(createEditor(survivor)).deleteIndex("added", 3);

        recoverCatalog(
                "index [items] was deleted, and retained with writes that home lacks",
                "index [orders] had the alias [items]",
                "index [orders] had the alias [shop]",
                "index [customers] was deleted for good",
                "index [added] was deleted, and retained with writes that home lacks");

        assertThat(home.indexes()).extracting(IndexMetadata::name).containsExactly("orders");
        assertThat(home.getIndex("shop").name()).isEqualTo("orders");
        assertThat(home.deletedIndexes()).isEqualTo(survivor.deletedIndexes());
    }

    @Test
    void revertsTheAliasesOfAnEarlierExport() {
        survivor = setAliases(survivor, "items", "sale");
        recoverCatalog("index [items] had the alias [sale]", "index [items] lacked the alias [shop]");
        survivor = setAliases(survivor, "items", "shop");

        recoverCatalog("index [items] lacked the alias [sale]", "index [items] had the alias [shop]");

        assertThat(home.getIndex("items").aliases()).containsExactly("shop");
    }

    @Test
    void namesASettingThatWasRevertedAfterAnEarlierExport() {
        survivor = replaceLayout(survivor, "{'settings':{'allow_recreate':true}}");
        recoverCatalog("index [items] had another layout or indexing version in the regions [eu, us]");
        survivor = replaceLayout(survivor, "{}");
        IndexMetadata index = survivor.getIndex("items");
        survivor = survivor.replaceIndex(
                index.withChanges(index.changes().recordSettings(List.of("allow_recreate"), survivor.seqNo())),
                survivor.seqNo());

        assertThat(createRecovery().listDifferences())
                .containsExactly("index [items] had another layout or indexing version in the regions [eu, us]");
    }

    @Test
    void recordsAChangeOfAllowRecreateByARebuild() {
        RebuildOptions options = RebuildOptions.extractOptions(parseObject("{}"));
        home = createEditor(home)
                .beginRebuild("items", parseLayout("{'settings':{'allow_recreate':true}}", 3), options, _ -> true);
        home = cutOverRegions(home, "us");

        assertThat(home.getIndex("items").changes().getSettingSeqNo("allow_recreate"))
                .isEqualTo(home.seqNo());
    }

    @Test
    void revertsTheClusterSettingOfAnEarlierExport() {
        survivor = createEditor(survivor).updateSettings(Map.of("placement.replace_after", "24h"), List.of());
        home = createRecovery().mergeCatalogs();
        survivor = createEditor(survivor).updateSettings(Map.of(), List.of("placement.replace_after"));

        recoverCatalog("the cluster setting [placement.replace_after] was [null]");

        assertThat(home.settings()).isEqualTo(survivor.settings());
    }

    @Test
    void keepsTheClusterSettingOfALongerExport() {
        Catalog shorter = survivor;
        survivor = createEditor(survivor).updateSettings(Map.of("placement.replace_after", "24h"), List.of());
        home = createRecovery().mergeCatalogs();
        survivor = shorter;

        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
    }

    @Test
    void keepsAClusterSettingThatHomeHasChangedAfterAnEarlierExport() {
        survivor = createEditor(survivor).updateSettings(Map.of("placement.replace_after", "24h"), List.of());
        home = createRecovery().mergeCatalogs();
        home = createEditor(home).updateSettings(Map.of("placement.replace_after", "48h"), List.of());
        survivor = createEditor(survivor).updateSettings(Map.of(), List.of("placement.replace_after"));

        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
        assertThat(createRecovery().listDifferences())
                .containsExactly("the cluster setting [placement.replace_after] was [null]");
    }

    @Test
    void namesALayoutThatWasRevertedAfterAnEarlierExport() {
        survivor = replaceLayout(survivor, HIDING_MAPPINGS);
        home = createRecovery().mergeCatalogs();
        survivor = replaceLayout(survivor, "{}");

        assertThat(createRecovery().listDifferences())
                .containsExactly("index [items] had another layout or indexing version in the regions [eu, us]");
    }

    @Test
    void purgesTheCopyOfAnEarlierExportAndAwaitsNoExportOfIt() {
        survivor = createEditor(survivor).createIndex("added", parseLayout("{}", 3));
        home = createRecovery().mergeCatalogs();
        IndexMetadata copy = home.getIndex("added");
        assertThat(MergedChanges.fromCatalog(home).listIndexIds(survivor)).containsExactly(copy.id());
        home = home.withWriteHold(
                home.writeHold().recordLoad("orders", List.of("items", "orders", "added"), SHARED_SEQ_NO, 200));
        survivor = survivor.withIndexes(base.indexes());
        base = base.withIndexes(
                Stream.concat(base.indexes().stream(), Stream.of(copy)).toList());

        recoverCatalog("index [added] was deleted for good");

        assertThat(home.collectStoredIndexIds()).doesNotContain(copy.id());
        assertThat(home.writeHold().pendingIndexNames()).containsExactly("items");
    }

    @Test
    void repeatsClusterSettingsAndTheClusterVersion() {
        home = home.withClusterVersion(ClusterVersion.V0_3);
        survivor = createEditor(survivor).updateSettings(Map.of("placement.replace_after", "24h"), List.of());

        recoverCatalog("the cluster setting [placement.replace_after] was [24h]");

        assertThat(home.settings()).isEqualTo(survivor.settings());
        assertThat(home.clusterVersion()).isEqualTo(ClusterVersion.LATEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheRemovalOfANode(boolean isInBackup) {
        List<NodeSpec> gateways = List.of(PlacementFixture.createNode("eu-4", "eu", Role.GATEWAY));
        if (isInBackup) {
            backUpCatalog(new MembershipEditor(createEditor(base)).addNodes(gateways));
        }
        survivor = new MembershipEditor(createEditor(survivor)).addNodes(gateways);
        survivor = survivor.withTopology(survivor.topology().withNodeStates(Map.of("eu-4", NodeState.DRAINED)));
        survivor = new MembershipEditor(createEditor(survivor)).removeNode("eu-4");

        home = createRecovery().repeatRevocations(home, List.of());

        assertThat(home.topology().removedNodes()).containsExactly("eu-4");
        assertThat(createRecovery().repeatRevocations(home, List.of())).isSameAs(home);
        assertThat(new MembershipEditor(createEditor(home))
                        .addNodes(gateways)
                        .topology()
                        .removedNodes())
                .isEmpty();
    }

    @Test
    void repeatsAnAdmissionAfterTheRestoreEpochUntilALaterRevocation() {
        long admissionSeqNo = SHARED_SEQ_NO + 10;
        History history = home.extendHistory(8, SHARED_SEQ_NO + 1, EpochCause.RESTORE);
        home = home.withHistory(history.withResumeSeqNo(RESUME_SEQ_NO))
                .withTopology(home.topology().withRemovedNodes(List.of("eu-3")));
        survivor = survivor.withSeqNo(admissionSeqNo)
                .withTopology(survivor.topology().recordAdmissions(List.of("eu-3"), admissionSeqNo));

        home = createRecovery().repeatAdmissions(home, _ -> true);

        assertThat(home.topology().removedNodes()).isEmpty();
        survivor = survivor.withSeqNo(admissionSeqNo + 1);
        assertThat(mergeRemovals("eu-3")).containsExactly("eu-3");
    }

    @Test
    void revokesALogNodeOnlyIfAMajorityWorksWithoutIt() {
        assertThat(mergeRemovals("us-3")).containsExactly("us-3");
        assertThat(createRecovery().repeatRevocations(home, List.of())).isSameAs(home);
        assertThat(createRecovery().repeatRevocations(home, List.of("us-1", "us-3")))
                .isSameAs(home);
    }

    @ParameterizedTest
    @CsvSource({"us-1, us-1", "us-1 us-3, ''"})
    void revokesWorkingLogNodesOnlyIfTheOthersAreAMajority(String removedNames, String expectedNames) {
        survivor = survivor.withTopology(survivor.topology().withRemovedNodes(List.of(removedNames.split(" "))));

        Catalog merged = createRecovery().repeatRevocations(home, List.of("us-1", "us-2", "us-3"));

        assertThat(String.join(" ", merged.topology().removedNodes())).isEqualTo(expectedNames);
    }

    /** An expected failure: the operator may have to start those relays, so they regain access. Once it passes, keep only the inner assertion. */
    @Test
    void repeatsTheRemovalOfTwoVotingRelays() {
        List<String> removedNodes = mergeRemovals("eu-1", "eu-2");

        assertThatThrownBy(() -> assertThat(removedNodes).isNotEmpty()).isInstanceOf(AssertionError.class);
    }

    @Test
    void revokesTheOtherNodesOfARegionWithTwoRemovedVotingRelays() {
        List<NodeSpec> gateways = List.of(PlacementFixture.createNode("eu-4", "eu", Role.GATEWAY));
        backUpCatalog(new MembershipEditor(createEditor(base)).addNodes(gateways));

        assertThat(mergeRemovals("eu-1", "eu-2", "eu-4")).containsExactly("eu-4");
    }

    @Test
    void revokesNoSecondVotingRelayOfARegion() {
        home = home.withTopology(home.topology().withRemovedNodes(List.of("eu-1")));

        assertThat(mergeRemovals("eu-2")).containsExactly("eu-1");
    }

    /** An expected failure: the restored group has no majority without us-1, which so regains access. Once it passes, keep only the inner assertion. */
    @Test
    void repeatsTheRemovalOfALogNodeThatTheMajorityNeeds() {
        List<String> removedNodes = mergeRemovals("us-1");

        assertThatThrownBy(() -> assertThat(removedNodes).contains("us-1")).isInstanceOf(AssertionError.class);
    }

    private List<String> mergeRemovals(String... nodes) {
        survivor = survivor.withTopology(survivor.topology().withRemovedNodes(List.of(nodes)));
        return createRecovery()
                .repeatRevocations(home, List.of("us-1", "us-2"))
                .topology()
                .removedNodes();
    }

    @Test
    void keepsTheChangesOfHomeAndNamesEachConflict() {
        survivor = replaceLayout(survivor, HIDING_MAPPINGS);
        survivor = createEditor(survivor).createIndex("added", parseLayout(HIDING_MAPPINGS, 3));
        home = replaceLayout(home, "{'settings':{'number_of_replicas':0}}");
        home = createEditor(home).createIndex("added", parseLayout("{}", 3));
        home = createEditor(home).createIndex("own", parseLayout("{}", 3));

        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
        assertThat(createRecovery().listDifferences())
                .containsExactly(
                        "index [items] had another layout or indexing version in the regions [eu, us]",
                        "index [added] had another layout or indexing version in the regions [eu, us]");
    }

    @Test
    void purgesAndRestoresEachOfTwoIndexesThatOneRecoveryHasCopied() {
        for (String name : List.of("first", "second")) {
            survivor = createEditor(survivor).createIndex(name, parseLayout("{}", 3));
        }
        home = createRecovery().mergeCatalogs().withDeletedIndexes(List.of());
        for (String name : List.of("first", "second")) {
            home = new DeletedIndexEditor(createEditor(home)).deleteIndex(name, 1);
        }
        List<String> uuids =
                home.deletedIndexes().stream().map(home::getUniqueUuid).toList();

        home = new DeletedIndexEditor(createEditor(home)).purgeIndex(uuids.getLast());
        home = new DeletedIndexEditor(createEditor(home)).restoreIndex(uuids.getFirst(), null);

        assertThat(home.findIndex("first")).isPresent();
        assertThat(home.deletedIndexes()).isEmpty();
    }

    @Test
    void keepsAnIndexOfHomeThatHasTheIdOfALostOne() {
        survivor = createEditor(survivor).createIndex("lost", parseLayout("{}", 3));
        home = createEditor(home.withSeqNo(SHARED_SEQ_NO))
                .createIndex("own", parseLayout("{}", 3))
                .withSeqNo(RESUME_SEQ_NO);

        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
        assertThat(createRecovery().listDifferences()).containsExactly("index [lost] existed under that name");
    }

    @Test
    void onlyAddsIndexesWithoutAHold() {
        home = home.withWriteHold(null);
        survivor = replaceLayout(survivor, HIDING_MAPPINGS);
        survivor = createEditor(survivor).createIndex("added", parseLayout("{}", 3));

        Catalog merged = createRecovery().mergeCatalogs();

        assertThat(merged.getIndex("items")).isEqualTo(home.getIndex("items"));
        assertThat(merged.findIndex("added")).isPresent();
    }

    /** Also checks that a repetition changes nothing. */
    private void recoverCatalog(String... expectedDifferences) {
        assertThat(createRecovery().listDifferences()).containsExactly(expectedDifferences);
        home = createRecovery().mergeCatalogs();
        assertThat(createRecovery().listDifferences()).isEmpty();
        assertThat(createRecovery().mergeCatalogs()).isSameAs(home);
    }

    private CatalogRecovery createRecovery() {
        return new CatalogRecovery(createEditor(home), CatalogTransition.create(base, survivor, SHARED_SEQ_NO));
    }

    private static CatalogEditor createEditor(Catalog catalog) {
        return new CatalogEditor(catalog, catalog.seqNo() + 1, Map.of());
    }

    private static Catalog beginRebuild(Catalog catalog, String options) {
        return createEditor(catalog)
                .beginRebuild(
                        "items",
                        parseLayout(HIDING_MAPPINGS, 3),
                        RebuildOptions.extractOptions(parseObject(options)),
                        _ -> true);
    }

    private static Catalog cutOverRegions(Catalog catalog, String... regions) {
        Catalog next = catalog;
        for (String region : regions) {
            next = createEditor(next).cutOverRegion(next.getIndex("items"), region);
        }
        return next;
    }

    private static Catalog setAliases(Catalog catalog, String indexName, String... aliases) {
        long seqNo = catalog.seqNo() + 1;
        return catalog.replaceIndex(catalog.getIndex(indexName).withAliases(List.of(aliases), Map.of(), seqNo), seqNo);
    }

    private static Catalog replaceLayout(Catalog catalog, String definition) {
        IndexMetadata index = catalog.getIndex("items");
        return catalog.replaceIndex(
                index.withGenerations(
                        List.of(index.getTargetGeneration().withLayout(parseLayout(definition, 3))),
                        index.activeGenerations(),
                        null),
                catalog.seqNo() + 1);
    }

    private static Layout getLayout(Catalog catalog, String indexName) {
        return catalog.getIndex(indexName).getTargetGeneration().layout();
    }

    private static Layout parseLayout(String definition, int indexingVersion) {
        return Layouts.parseLayout(parseObject(definition), null, Settings.DEFAULTS, indexingVersion);
    }

    private static ObjectNode parseObject(String json) {
        return (ObjectNode) Json.MAPPER.readTree(json.replace('\'', '"'));
    }
}
