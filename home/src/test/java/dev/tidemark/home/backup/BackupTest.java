package dev.tidemark.home.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.TestTopology;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.FileEntry;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private Topology savedTopology = TestTopology.TOPOLOGY;

    @TempDir
    Path directory;

    private Path checkpoint;
    private Path backups;
    private Path target;

    /** Serves {@link #checkpoint}, whose files are all smaller than a chunk. */
    private class DirectoryReader implements CheckpointReader {
        @Override
        public Manifest createCheckpoint() throws IOException {
            return new Manifest(
                    UUID.randomUUID(),
                    listFiles(checkpoint).stream()
                            .map(file -> new FileEntry(
                                    file.getFileName().toString(), file.toFile().length()))
                            .toList());
        }

        @Override
        public Chunk readChunk(ReadLogCheckpoint request) throws IOException {
            byte[] bytes = Files.readAllBytes(listFiles(checkpoint).get(request.fileIndex()));
            CRC32C checksum = new CRC32C();
            checksum.update(bytes);
            return new Chunk(bytes, checksum.getValue());
        }

        @Override
        public void releaseCheckpoint(UUID checkpointId) {}
    }

    @BeforeEach
    void createCheckpoint() throws IOException {
        backups = Files.createDirectory(directory.resolve("backups"));
        target = backups.resolve("monday");
        writeCheckpoint(6);
    }

    private void writeCheckpoint(long seqNo) throws IOException {
        checkpoint = directory.resolve("checkpoint-" + seqNo);
        Catalog empty = Catalog.create(1, History.EMPTY.appendEpoch(5, 1), savedTopology, List.of(), Settings.DEFAULTS);
        Catalog catalog = new CatalogEditor(empty, 3, Map.of())
                .createIndex("items", Layouts.parseLayout(Json.MAPPER.createObjectNode(), null, Settings.DEFAULTS));
        Tick tick = new Tick(seqNo, 3, 3);
        Batch batch =
                Batch.encodeRecords(List.of(new DocumentRecord.Put(seqNo - 1, 3, "id", 1, "{}".getBytes(UTF_8)), tick));
        try (DocumentStore store = openStore(directory.resolve("store-" + seqNo))) {
            store.writeUpdates(
                    List.of(new StoreUpdate(new AppliedState(new LogPosition(4, 9), seqNo, tick, catalog), batch)));
            store.createCheckpoint(checkpoint);
        }
    }

    @Test
    void describesItsContentsAndNeverOverwrites() throws IOException {
        Backup.createBackup(new DirectoryReader(), target);
        assertThatThrownBy(() -> Backup.createBackup(new DirectoryReader(), target))
                .hasMessageContaining("already exists");

        Backup backup = Backup.openBackup(target);
        backup.verifyFiles();
        assertThat(backup.manifest().seqNo()).isEqualTo(6);
        assertThat(backup.manifest().indexNames()).containsExactly("items");
        assertThat(listFiles(backups)).containsExactly(target);
    }

    @Test
    void leavesNothingWhenTheSourceFails() throws IOException {
        CheckpointReader reader = new DirectoryReader() {
            @Override
            public Chunk readChunk(ReadLogCheckpoint request) throws IOException {
                assertThat(target).doesNotExist();
                if (request.fileIndex() == 2) {
                    throw new IOException("the log node is down");
                }
                return super.readChunk(request);
            }
        };

        assertThatThrownBy(() -> Backup.createBackup(reader, target)).hasMessage("the log node is down");
        assertThat(listFiles(backups)).isEmpty();
        assertThatThrownBy(() -> Backup.openBackup(target)).hasMessageContaining("not a complete backup");
    }

    @Test
    void refusesATableFileThatIsCorruptAtTheSource() throws IOException {
        Path table = listFiles(checkpoint).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        flipBit(table);

        assertThatThrownBy(() -> Backup.createBackup(new DirectoryReader(), target))
                .hasMessageContaining(table.getFileName().toString());
        assertThat(listFiles(backups)).isEmpty();
    }

    @Test
    void namesEveryCorruptOrMissingFile() throws IOException {
        Backup backup = Backup.createBackup(new DirectoryReader(), target);
        for (Path file : listFiles(target.resolve("store"))) {
            byte[] original = Files.readAllBytes(file);
            if (original.length > 0) {
                flipBit(file);
                assertThatThrownBy(backup::verifyFiles).hasMessageContaining("corrupt file " + file);
                assertThatThrownBy(() -> restoreNode(backup, TestTopology.TOPOLOGY, false))
                        .hasMessageContaining("corrupt file " + file);
            }
            Files.delete(file);
            assertThatThrownBy(backup::verifyFiles).hasMessageContaining(file.toString());
            Files.write(file, original);
        }
        flipBit(target.resolve("manifest"));
        assertThatThrownBy(() -> Backup.openBackup(target))
                .hasMessageContaining("corrupt file " + target.resolve("manifest"));
    }

    @Test
    void restoresANodeWhoseWeightHasChanged() throws IOException {
        Backup backup = Backup.createBackup(new DirectoryReader(), target);
        Topology changed = new Topology(
                TestTopology.TOPOLOGY.homeRegion(),
                TestTopology.TOPOLOGY.nodes().stream()
                        .map(node -> node.withWeight(40))
                        .toList());
        assertThat(restoreNode(backup, changed, false).resolve("store")).isNotEmptyDirectory();
    }

    @Test
    void restoresOntoOtherNodesOnlyOnRequest() throws IOException {
        Backup backup = Backup.createBackup(new DirectoryReader(), target);
        Topology other = new Topology(
                "ap", List.of(new NodeSpec("ap-1", "ap", List.of(Role.values()), "127.0.0.1", 1, 2, 3, Map.of())));
        assertThatThrownBy(() -> restoreNode(backup, other, false)).hasMessageContaining("--replace-topology");

        try (DocumentStore store = openStore(restoreNode(backup, other, true).resolve("store"))) {
            Catalog catalog = store.getState().catalog();
            assertThat(catalog.topology()).isEqualTo(other);
            assertThat(catalog.getIndex("items").getActiveGeneration("ap").listReplicaNodes("ap", 0))
                    .containsExactly("ap-1");
        }
    }

    @Test
    void recordsTheAdmissionOfARevokedNameThatTheNewTopologyHas() throws IOException {
        savedTopology = TestTopology.TOPOLOGY.withRemovedNodes(List.of("eu-3", "eu-9"));
        writeCheckpoint(10);
        Backup backup = Backup.createBackup(new DirectoryReader(), target);

        Catalog catalog = readCatalog(restoreNode(backup, TestTopology.TOPOLOGY, true));

        assertThat(catalog.topology().removedNodes()).containsExactly("eu-9");
        assertThat(catalog.topology().admissionSeqNos()).isEqualTo(Map.of("eu-3", catalog.seqNo()));
    }

    @Test
    void keepsTheVotingSetOfARegionWhoseRelaysTheNewTopologyHas() throws IOException {
        List<NodeSpec> nodes = new ArrayList<>(TestTopology.TOPOLOGY.nodes());
        nodes.add(new NodeSpec("eu-4", "eu", List.of(Role.RELAY), "127.0.0.1", 0, 0, 0, Map.of()));
        Topology configured = new Topology("us", nodes);
        VotingSet votingSet = VotingSet.createInitial(5, List.of("eu-4", "eu-2", "eu-3"));
        savedTopology = configured.withVotingSet("eu", votingSet);
        writeCheckpoint(10);
        Backup backup = Backup.createBackup(new DirectoryReader(), target);

        assertThat(readCatalog(restoreNode(backup, configured, true)).topology().getVotingSet("eu"))
                .isEqualTo(votingSet);
        assertThat(readCatalog(restoreNode(backup, TestTopology.TOPOLOGY, true)).topology())
                .isEqualTo(TestTopology.TOPOLOGY);
    }

    @ParameterizedTest
    @CsvSource({"10, 1000000000011", "1800000000000000, 1800000000000003"})
    void skipsNoPositionsBeyondTheClock(long backupSeqNo, long expectedSeqNo) throws IOException {
        writeCheckpoint(backupSeqNo);
        Backup backup = Backup.createBackup(new DirectoryReader(), target);
        try (DocumentStore store =
                openStore(restoreNode(backup, TestTopology.TOPOLOGY, false).resolve("store"))) {
            assertThat(store.getState().seqNo()).isEqualTo(expectedSeqNo);
            History history = store.getState().catalog().history();
            assertThat(history.findRestoreSeqNo(expectedSeqNo)).isEqualTo(backupSeqNo + 1);
            assertThat(history.endsWithRestore(expectedSeqNo)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesUnlessTheExportsAreSkipped(boolean replacesTopology) throws IOException {
        Backup backup = Backup.createBackup(new DirectoryReader(), target);

        Catalog held = readCatalog(restoreNode(backup, TestTopology.TOPOLOGY, replacesTopology, true));
        Catalog writable = readCatalog(restoreNode(backup, TestTopology.TOPOLOGY, replacesTopology, false));

        assertThat(held.writeHold()).isEqualTo(new WriteHold(6, List.of(), List.of(), false, 0));
        assertThat(writable.writeHold()).isNull();
        assertThat(held.history()).isNotEqualTo(writable.history());
    }

    @Test
    void keepsTheNodesAndMakesTheOldLogNodesSparesInANewHome() {
        List<NodeSpec> nodes = new ArrayList<>(TestTopology.TOPOLOGY.nodes().subList(3, 6));
        RestoredTopology newHome = new RestoredTopology.NewHome("eu");
        for (String name : List.of("eu-6", "eu-5", "eu-4")) {
            assertThatThrownBy(() -> newHome.createTopology(TestTopology.TOPOLOGY, new Topology("eu", nodes)))
                    .hasMessageContaining("at least 3 nodes with role [log] in region [eu]");
            nodes.add(new NodeSpec(name, "eu", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of()));
        }

        Topology topology = newHome.createTopology(TestTopology.TOPOLOGY, new Topology("eu", nodes));

        assertThat(topology.listHomeLogNodes()).containsExactly("eu-4", "eu-5", "eu-6");
        assertThat(topology.logMembership().spareNodes()).containsExactly("us-1", "us-2", "us-3");
        assertThat(topology.nodes()).containsAll(TestTopology.TOPOLOGY.nodes());
        assertThatThrownBy(() -> new RestoredTopology.NewHome("ap").createTopology(topology, topology))
                .hasMessageContaining("no region [ap]");
    }

    @Test
    void makesTheVotingLogNodesOfANewHomeSparesIfItHasThreeOthers() {
        Topology saved = addLogNodes(TestTopology.TOPOLOGY, "eu-4");
        RestoredTopology newHome = new RestoredTopology.NewHome("eu");

        assertThat(newHome.createTopology(saved, addLogNodes(saved, "eu-5", "eu-6", "eu-7"))
                        .listLogNodes())
                .containsExactly("eu-5", "eu-6", "eu-7");
        assertThat(newHome.createTopology(saved, addLogNodes(saved, "eu-5", "eu-6"))
                        .listLogNodes())
                .containsExactly("eu-4", "eu-5", "eu-6");
    }

    private static Topology addLogNodes(Topology topology, String... names) {
        Stream<NodeSpec> addedNodes = Stream.of(names)
                .map(name -> new NodeSpec(name, "eu", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of()));
        return topology.withNodes(
                Stream.concat(topology.nodes().stream(), addedNodes).toList());
    }

    private static Catalog readCatalog(Path nodeDirectory) {
        try (DocumentStore store = openStore(nodeDirectory.resolve("store"))) {
            return store.getState().catalog();
        }
    }

    private Path restoreNode(Backup backup, Topology topology, boolean replacesTopology) throws IOException {
        return restoreNode(backup, topology, replacesTopology, true);
    }

    private Path restoreNode(Backup backup, Topology topology, boolean replacesTopology, boolean holdsWrites)
            throws IOException {
        Path nodeDirectory = Files.createTempDirectory(directory, "node");
        new LogNodeRestore(
                        backup,
                        new ClusterConfig("test", topology, Settings.DEFAULTS),
                        replacesTopology ? new RestoredTopology.Configured() : new RestoredTopology.Saved(),
                        holdsWrites)
                .writeDirectory(topology.nodes().getFirst(), nodeDirectory);
        return nodeDirectory;
    }

    private static DocumentStore openStore(Path storeDirectory) {
        return new DocumentStore(
                storeDirectory, TestTopology.TOPOLOGY, StoreCheckpoint.MEMORY_BYTES, () -> {}, _ -> {});
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.sorted().toList();
        }
    }
}
