package dev.tidemark.home;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.readpoint.ReadinessProbe;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.backup.LogNodeContents;
import dev.tidemark.home.backup.LogNodeRestore;
import dev.tidemark.home.backup.RestoredTopology;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.leader.LostHistoryGuard;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.protocol.home.BootstrapRequest;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.CreateLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DryRunRequest;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.netty.NettyTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three log nodes in one process, with the real transport, Raft and RocksDB. */
class HomeRoleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final List<String> LOG_NODES = List.of("log-1", "log-2", "log-3");
    private static final int DOCUMENT_COUNT = 2_000;
    private static final Settings SETTINGS =
            new Settings(Map.of("log.first_seq_no", Long.toString((1L << 31) - 100), "store.memory", "32mb"));

    private final Map<String, Deque<AutoCloseable>> resourcesByNode = new HashMap<>();

    @TempDir
    Path directory;

    private Topology topology;
    private Endpoint endpoint;
    private HomeClient client;
    private WriteSender writeSender;
    private CatalogChangeSender changeSender;
    private long indexId;
    private int roundCount;
    private Settings nodeSettings = SETTINGS;

    @BeforeEach
    void startCluster() throws IOException {
        topology = createTopology();
        LOG_NODES.forEach(this::startLogNode);
        RoleContext context = createContext("gateway", Role.GATEWAY);
        endpoint = context.endpoint();
        client = new RoutingHomeClient(context);
        writeSender = new WriteSender(context, client);
        changeSender = new CatalogChangeSender(context, client);
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> callNode("log-1", new BootstrapRequest(true)) != null);
        LOG_NODES.forEach(this::awaitRecovered);
        indexId = changeSender
                .sendChange(new CreateIndexRequest("items", new byte[0]), TIMEOUT)
                .join()
                .catalog()
                .seqNo();
        updateAllDocuments();
    }

    @AfterEach
    void stopCluster() throws Exception {
        for (String node : List.copyOf(resourcesByNode.keySet())) {
            stopNode(node);
        }
    }

    @Test
    void declinesADryRunWithoutAMajority() throws Exception {
        var dryRun = new DryRunRequest("items", new byte[0], 0);
        assertThat(callLeader(dryRun, true).documentCount()).isPositive();
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        for (String node : LOG_NODES) {
            if (!node.equals(leader)) {
                stopNode(node);
            }
        }

        assertThatThrownBy(endpoint.call(new Address(leader, Role.LOG), Lane.REQUEST, dryRun, TIMEOUT)::join)
                .cause()
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(HomeClient.NOT_LEADER_STATUS));
    }

    @Test
    void continuesFromEveryDocumentAfterFailoverWipeAndFullRestart() throws Exception {
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        stopNode(leader);
        updateAllDocuments();
        IOUtils.rm(directory.resolve(leader));
        startLogNode(leader);
        assertEveryStoreCurrent();

        rebootLogNodes();
        updateAllDocuments();
        assertEveryStoreCurrent();
    }

    @Test
    void listsItsRegionsInTheReplyToAProbe() throws Exception {
        assertEveryStoreCurrent();
        CommitPosition position = callLeader(new CommitProbe(), true);

        assertThat(position.excludesRegion(topology.homeRegion())).isFalse();
        assertThat(position.excludesRegion("removed")).isTrue();
    }

    @Test
    void suspectsARollbackOnALeaderThatHasNotRestartedWithTheMajority() throws Exception {
        assertEveryStoreCurrent();
        long previousSeqNo = callLeader(new CommitProbe(), true).seqNo();
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        List<String> followers =
                LOG_NODES.stream().filter(node -> !node.equals(leader)).toList();
        for (String node : followers) {
            stopNode(node);
        }
        long clockSeqNo = LostHistoryGuard.computeUnusedSeqNo(Instant.now());
        nodeSettings = new Settings(Map.of("store.memory", "32mb", "raft.election_timeout", "10s"));
        followers.forEach(this::startLogNode);
        LOG_NODES.forEach(this::awaitRecovered);
        updateAllDocuments();

        CommitPosition position = callLeader(new CommitProbe(), true);
        assertThat(position.seqNo()).isGreaterThan(clockSeqNo);
        assertThat(position.history().findPossibleRestoreSeqNo(position.seqNo()))
                .isGreaterThan(previousSeqNo);
    }

    @Test
    void suspectsARollbackAfterAFlushBetweenTheSkipOfTermsAndItsEpoch() throws Exception {
        rebootLogNodes();
        assertEveryStoreCurrent();
        stopLogNodes();

        runStateMachine("log-1", stateMachine -> {
            LogPosition position = stateMachine.getDurablePosition();
            assertThat(stateMachine.mayFollowRollback(position.term() + 1)).isFalse();
            stateMachine.applyEntry(new LogPosition(position.term() + 60_000, position.index() + 1), new byte[0]);
        });

        runStateMachine(
                "log-1",
                stateMachine -> assertThat(stateMachine.mayFollowRollback(
                                stateMachine.getDurablePosition().term() + 1))
                        .isTrue());
    }

    /** Opens the state of the stopped {@code node} without Raft, and flushes it after {@code action}. */
    private void runStateMachine(String node, Consumer<HomeStateMachine> action) throws Exception {
        RoleContext context = createContext(node, Role.LOG);
        Path nodeDirectory = directory.resolve(node);
        try (HomeChannel channel = HomeChannel.open(context, nodeDirectory.resolve("channel"));
                DocumentStore store = new DocumentStore(
                        nodeDirectory.resolve(HomeRole.STORE_DIRECTORY), topology, 32 << 20, () -> {}, _ -> {});
                HomeStateMachine stateMachine =
                        new HomeStateMachine(context, store, channel, new CommitTimeline(0), null)) {
            action.accept(stateMachine);
        }
        stopNode(node);
    }

    @Test
    void suspectsARollbackAlthoughTheClockIsBehindTheLastTerm() throws Exception {
        stopLogNodes();
        long futureTerm = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path termFile :
                    files.filter(file -> file.endsWith("raft-meta")).toList()) {
                Files.writeString(termFile, "term=" + futureTerm + "\nvotedFor=\n");
            }
        }
        LOG_NODES.forEach(this::startLogNode);
        assertEveryStoreCurrent();
        long previousSeqNo = callLeader(new CommitProbe(), true).seqNo();

        rebootLogNodes();

        CommitPosition position = callLeader(new CommitProbe(), true);
        assertThat(position.history().findPossibleRestoreSeqNo(position.seqNo()))
                .isGreaterThan(previousSeqNo);
    }

    /** The nodes of this test have no acknowledgement markers. */
    private void rebootLogNodes() throws Exception {
        stopLogNodes();
        LOG_NODES.forEach(this::startLogNode);
        LOG_NODES.forEach(this::awaitRecovered);
    }

    private void stopLogNodes() throws Exception {
        for (String node : LOG_NODES) {
            stopNode(node);
        }
    }

    @Test
    void answersAResentWriteWithItsOriginalResultAfterEveryNodeHasRestarted() throws Exception {
        WriteRequest request = new WriteRequest(
                List.of(new WriteOperation(WriteOperation.Type.CREATE, "items", "new", "{}".getBytes(UTF_8), null)));
        List<WriteDelivery.Attempt> attempts = new ArrayList<>();
        List<WriteResult> results = transmitUntilAnswered(request, attempts);
        rebootLogNodes();

        assertThat(results).extracting(WriteResult::getHttpStatus).containsExactly(201);
        assertThat(transmitUntilAnswered(request, attempts)).isEqualTo(results);
    }

    /** Sends {@code request} under a fixed id, and adds each transmission to {@code unconfirmedAttempts}. */
    private List<WriteResult> transmitUntilAnswered(
            WriteRequest request, List<WriteDelivery.Attempt> unconfirmedAttempts) {
        Callable<List<WriteResult>> transmission = () -> {
            LeaderTimestamp now = callLeader(new WriteRequest(List.of()), true).timestamp();
            var attempt = new WriteDelivery.Attempt(now.epochId(), now.seqNo(), now.nanoTime() + TIMEOUT.toNanos());
            var delivery = new WriteDelivery(new UUID(0, 0), attempt, List.copyOf(unconfirmedAttempts));
            unconfirmedAttempts.add(attempt);
            return callLeader(request.withDelivery(delivery), false).results();
        };
        return await().atMost(TIMEOUT).ignoreExceptions().until(transmission, results -> !results.isEmpty());
    }

    @Test
    void replacesALeaderWhoseSequencerIsBlocked() throws Exception {
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        ((ThreadEventLoop) readField(resourcesByNode.get(leader).getFirst(), "sequencerLoop")).execute(resumed::join);
        try {
            updateAllDocuments();
        } finally {
            resumed.complete(null);
        }
        assertEveryStoreCurrent();
    }

    @Test
    void releasesTheWritesOfALeaderWhoseApplyIsBlocked() throws Exception {
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        Object log =
                ((CompletableFuture<?>) readField(resourcesByNode.get(leader).getFirst(), "log")).join();
        // An apply holds this monitor while it waits for the store.
        synchronized (readField(log, "driver")) {
            updateAllDocuments();
        }
        assertEveryStoreCurrent();
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** Raft does not replay what the store has flushed, so a power loss would leave a hole in the channel's log. */
    @Test
    void flushesTheStoreOnlyAfterTheChannelHasSyncedItsLog() throws Exception {
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        String follower = LOG_NODES.stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        Object role = resourcesByNode.get(follower).getFirst();
        DocumentStore store = (DocumentStore) readField(role, "store");
        CompletableFuture<Void> channelResumed = new CompletableFuture<>();
        CompletableFuture<Void> flush;
        // The channel writes its log from this loop. Raft and the store do not use it.
        ((RoleContext) readField(role, "context")).loop().execute(channelResumed::join);
        try {
            updateAllDocuments();
            long unsyncedSeqNo = callLeader(new CommitProbe(), true).seqNo();
            await().atMost(TIMEOUT).until(() -> store.getReadableSeqNo() >= unsyncedSeqNo);
            flush = CompletableFuture.runAsync(() -> store.createCheckpoint(directory.resolve("checkpoint")));

            assertThatThrownBy(() -> flush.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        } finally {
            channelResumed.complete(null);
        }
        assertThat(flush).succeedsWithin(TIMEOUT);
    }

    @Test
    void restoresCorruptStoreFromPeers() throws Exception {
        for (String filePattern : List.of(".*\\.sst", "MANIFEST-.*")) {
            stopNode("log-2");
            try (Stream<Path> files = Files.walk(directory.resolve("log-2/store"))) {
                Path file = files.filter(path -> path.getFileName().toString().matches(filePattern))
                        .max(Comparator.comparingLong(path -> path.toFile().length()))
                        .orElseThrow();
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
            startLogNode("log-2");
            assertEveryStoreCurrent();
            updateAllDocuments();
        }
    }

    @Test
    void restoresABackupOnAMajorityAndCopiesItToAnEmptyNode() throws Exception {
        Backup backup = Backup.createBackup(createLeaderReader(), directory.resolve("backup"));
        updateAllDocuments();
        CommitPosition lost = callLeader(new CommitProbe(), true);
        for (String node : LOG_NODES) {
            stopNode(node);
            IOUtils.rm(directory.resolve(node));
        }
        LogNodeRestore restore = new LogNodeRestore(
                backup, new ClusterConfig("test", topology, SETTINGS), new RestoredTopology.Saved(), true);
        for (String node : LOG_NODES.subList(0, 2)) {
            restore.writeDirectory(topology.getNode(node), directory.resolve(node));
        }
        // An earlier restore had a clock that was a day ahead.
        long earlierResumeSeqNo =
                LostHistoryGuard.computeUnusedSeqNo(Instant.now().plus(Duration.ofDays(1)));
        History earlierRestore = History.EMPTY.withResumeSeqNo(earlierResumeSeqNo);
        for (String node : LOG_NODES) {
            RoleContext context = createContext(node, Role.LOG);
            context.membership().offerSnapshot(new Membership.Snapshot(0, earlierRestore, topology));
            startLogNode(context);
        }
        roundCount--;

        assertEveryStoreCurrent();
        CommitPosition restored = callLeader(new CommitProbe(), true);
        assertThat(restored.history().resumeSeqNo()).isGreaterThan(earlierResumeSeqNo);
        assertThat(restored.seqNo()).isGreaterThan(lost.seqNo());
        assertThat(restored.history().resumeSeqNo()).isStrictlyBetween(lost.seqNo(), restored.seqNo());
        Path databaseDirectory =
                DocumentStore.findDatabaseDirectory(directory.resolve("log-1").resolve(HomeRole.STORE_DIRECTORY));
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> StoreCheckpoint.readState(databaseDirectory)
                                .catalog()
                                .history()
                                .resumeSeqNo()
                        > 0);
        assertThat(lost.history().conflictsWith(lost.seqNo(), restored.history(), restored.seqNo()))
                .isTrue();
        assertThat(lost.history().conflictsWith(backup.manifest().seqNo(), restored.history(), restored.seqNo()))
                .isFalse();
        changeSender.sendChange(new ReleaseWriteHoldRequest(), TIMEOUT).join();
        updateAllDocuments();
    }

    @Test
    void exportsTheWritesThatOnlyTheLogOfACrashedNodeHolds() throws Exception {
        stopNode("log-1");
        Path store = directory.resolve("log-1").resolve(HomeRole.STORE_DIRECTORY);
        Path flushedStore = directory.resolve("flushed");
        try (Stream<Path> paths = Files.walk(store)) {
            for (Path path : paths.toList()) {
                Files.copy(path, flushedStore.resolve(store.relativize(path)));
            }
        }
        startLogNode("log-1");
        updateAllDocuments();
        assertEveryStoreCurrent();
        stopNode("log-1");
        IOUtils.rm(store);
        Files.move(flushedStore, store);

        assertThat(exportVersions("log-1")).hasSize(DOCUMENT_COUNT).containsOnly(2L);

        IOUtils.rm(store);
        Files.createDirectories(store.resolve("1"));
        assertThat(exportVersions("log-1")).hasSize(DOCUMENT_COUNT).containsOnly(2L);

        try (Stream<Path> paths = Files.walk(directory.resolve("log-1").resolve(HomeRole.RAFT_DIRECTORY))) {
            Path openSegment = paths.filter(
                            path -> path.getFileName().toString().startsWith("log_inprogress_"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(openSegment);
            bytes[SegmentedRaftLogFormat.getHeaderLength() + 4] ^= 1;
            Files.write(openSegment, bytes);
            assertThatThrownBy(() -> exportVersions("log-1")).hasMessageContaining("corrupt file " + openSegment);
        }
    }

    private List<Long> exportVersions(String node) throws IOException {
        List<Long> versions = new ArrayList<>();
        try (LogNodeContents contents = LogNodeContents.openDirectory(directory.resolve(node), defect -> {
            throw new IOException(defect);
        })) {
            contents.scanDocuments(indexId, records -> records.forEach(record -> versions.add(record.version())));
        }
        return versions;
    }

    private CheckpointReader createLeaderReader() {
        String leader = callLeader(new GetReplicationRequest(), true).leaderNode();
        return new CheckpointReader() {
            @Override
            public Manifest createCheckpoint() {
                return callNode(leader, new CreateLogCheckpoint(null));
            }

            @Override
            public Chunk readChunk(ReadLogCheckpoint request) {
                return callNode(leader, request);
            }

            @Override
            public void releaseCheckpoint(UUID checkpointId) {}
        };
    }

    private void updateAllDocuments() {
        byte[] body = ("{\"doc\":{\"round" + ++roundCount + "\":true},\"doc_as_upsert\":true}").getBytes(UTF_8);
        List<WriteOperation> operations = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(number -> new WriteOperation(WriteOperation.Type.UPDATE, "items", "id" + number, body, null))
                .toList();
        assertThat(writeSender
                        .sendRequest(new WriteRequest(operations), TIMEOUT)
                        .join())
                .extracting(WriteResult::version)
                .containsOnly((long) roundCount);
    }

    private void assertEveryStoreCurrent() {
        long committedSeqNo = callLeader(new CommitProbe(), true).seqNo();
        assertThat(committedSeqNo).isGreaterThan(1L << 31);
        for (String node : LOG_NODES) {
            BackfillChunk chunk = await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> callNode(
                                    node, new BackfillRequest(indexId, HashRange.ALL, 0, committedSeqNo, 1 << 20)),
                            response -> response.range().equals(HashRange.ALL));
            assertThat(RecordCodec.decodeRecords(chunk.payload()))
                    .hasSize(DOCUMENT_COUNT)
                    .allMatch(record -> record instanceof DocumentRecord.Put put && put.version() == roundCount);
            awaitRecovered(node);
        }
    }

    private void awaitRecovered(String node) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> callNode(node, new ReadinessProbe()).recovered());
    }

    private <R> R callLeader(Request<R> request, boolean idempotent) {
        return client.callLeader(Lane.REQUEST, request, idempotent, TIMEOUT).join();
    }

    private <R> R callNode(String node, Request<R> request) {
        return endpoint.call(new Address(node, Role.LOG), Lane.REQUEST, request, Duration.ofSeconds(10))
                .join();
    }

    private void startLogNode(String node) {
        startLogNode(createContext(node, Role.LOG));
    }

    private void startLogNode(RoleContext context) {
        String node = context.node().name();
        HomeRole role = HomeRole.start(context, directory.resolve(node));
        resourcesByNode.get(node).push(role);
    }

    private void stopNode(String node) throws Exception {
        for (AutoCloseable resource : resourcesByNode.remove(node)) {
            resource.close();
        }
    }

    private RoleContext createContext(String node, Role role) {
        NodeSpec spec = topology.getNode(node);
        Membership membership = new Membership(topology);
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        NettyTransport transport =
                NettyTransport.start(new NettyTransport.Identity("test", spec), membership, SETTINGS, metrics);
        ThreadEventLoop loop = new ThreadEventLoop(node);
        resourcesByNode.put(node, new ArrayDeque<>(List.of(loop, transport)));
        return new RoleContext(
                spec,
                membership,
                nodeSettings,
                transport.getEndpoint(role),
                loop,
                new SplittableRandom(),
                metrics,
                ThreadResources.createStandalone());
    }

    private static Topology createTopology() throws IOException {
        List<NodeSpec> nodes = new ArrayList<>();
        for (String name : List.of("log-1", "log-2", "log-3", "gateway")) {
            List<Role> roles = List.of(LOG_NODES.contains(name) ? Role.LOG : Role.GATEWAY);
            nodes.add(new NodeSpec(
                    name, "us", roles, "127.0.0.1", TestPorts.reservePort(), TestPorts.reservePort(), 0, Map.of()));
        }
        return new Topology("us", nodes);
    }
}
