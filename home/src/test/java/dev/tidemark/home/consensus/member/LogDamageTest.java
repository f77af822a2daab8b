package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.assertRemainsTrue;
import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Corrupt, torn and unwritable files. */
@Execution(ExecutionMode.CONCURRENT)
class LogDamageTest {
    /** A killed process leaves entries that are readable but not durable, and the next one acknowledges them. */
    @Test
    void syncsEverySegmentBeforeTheServerStarts(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3);
                Recording recording = new Recording()) {
            cluster.startAll();
            cluster.writeValues(10, 600);
            cluster.assertConverged();
            String follower = cluster.listFollowers().getFirst();
            cluster.killAll();
            List<String> segments = cluster.listLogFiles(follower, "log_.*").stream()
                    .map(Path::toString)
                    .toList();

            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            cluster.startNode(follower);
            await().ignoreExceptions()
                    .until(() -> cluster.getStatus(follower).lastPosition().index() > 0);
            recording.dump(directory.resolve("syncs.jfr"));

            assertThat(segments).isNotEmpty();
            assertThat(RecordingFile.readAllEvents(directory.resolve("syncs.jfr")))
                    .filteredOn(event -> event.hasField("path"))
                    .map(event -> event.getString("path"))
                    .containsAll(segments);
        }
    }

    @Test
    void namesEachKindOfCorruptFileAndRejoinsAsEmpty(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 600);
            // A new term closes the first segment.
            cluster.stopNode(cluster.awaitLeader().name());
            cluster.startAll();
            cluster.assertConverged();

            for (String regex : new String[] {"log_0-\\d+", "raft-meta", "identity", "configuration"}) {
                String follower = cluster.listFollowers().getFirst();
                cluster.killNode(follower);
                Files.deleteIfExists(cluster.getDirectory(follower).resolve("state/values"));
                Path file = cluster.listLogFiles(follower, regex).getFirst();
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length - 2] ^= 0x40;
                Files.write(file, regex.equals("raft-meta") ? new byte[bytes.length] : bytes);

                cluster.isolateNode(follower);
                Node damaged = cluster.startNode(follower);
                await().until(() -> cluster.getStatus(follower).identity().damage() != null);
                assertThat(cluster.getStatus(follower).identity().damage()).contains(file.toString());
                assertThat(damaged.state().clearCount).isZero();
                cluster.healPartition();
                cluster.assertConverged();
                assertThat(damaged.state().clearCount).isOne();
            }
        }
    }

    @Test
    void survivesATermFileEmptiedByAFullDiskOnEveryNode(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 600);
            cluster.stopNode(cluster.awaitLeader().name());
            cluster.startAll();
            cluster.assertConverged();
            cluster.killAll();
            for (String name : cluster.getTopology().listLogNodes()) {
                Files.write(cluster.listLogFiles(name, "raft-meta").getFirst(), new byte[0]);
            }
            cluster.startAll();
            cluster.writeValues(10, 600);
            cluster.assertConverged();
        }
    }

    @Test
    void reopensTheLogWhenTheTermFileBecomesEmpty(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 600);
            Path file = cluster.listLogFiles(cluster.listFollowers().getFirst(), "raft-meta")
                    .getFirst();
            Files.write(file, new byte[0]);
            await().until(() -> Files.size(file) > 0);
            cluster.writeValues(10, 600);
            cluster.assertConverged();
        }
    }

    /** A directory in place of the temporary file fails each write of the term. Ratis deletes it at its next start. */
    @Test
    void electsALeaderAfterTheCandidatesHaveFailedToStoreTheirTerms(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            for (String follower : cluster.listFollowers()) {
                Files.createDirectory(
                        cluster.listLogFiles(follower, "current").getFirst().resolve("raft-meta.tmp"));
            }
            cluster.killNode(cluster.awaitLeader().name());
            cluster.assertConverged();
        }
    }

    @Test
    void survivesATornLastWriteOnEveryNode(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 600);
            cluster.assertConverged();
            cluster.killAll();
            for (String name : cluster.getTopology().listLogNodes()) {
                // The length prefix of a 100-byte entry, some of its bytes, and preallocated zeros.
                byte[] tornEntry = new byte[200];
                tornEntry[0] = 100;
                tornEntry[1] = 8;
                Path segment = cluster.listLogFiles(name, "log_inprogress_.*").getFirst();
                Files.write(segment, tornEntry, StandardOpenOption.APPEND);
            }
            cluster.startAll();
            cluster.assertConverged();
            assertThat(cluster.listNodes()).allMatch(node -> node.state().clearCount == 0);
        }
    }

    @Test
    void keepsDiscardedStateUntilALeaderExists(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 8);
            Node leader = cluster.awaitLeader();
            leader.log().rejoinAsEmpty("corrupt file 000012.sst");
            await().until(() -> leader.state().clearCount == 1);
            cluster.assertConverged();

            cluster.listNodes().forEach(node -> node.log().rejoinAsEmpty("corrupt file 000013.sst"));
            assertRemainsTrue(() -> cluster.findLeader().isEmpty()
                    && cluster.listNodes().stream()
                            .allMatch(node -> node.state().listValues().size() > 100));
        }
    }

    /** A regular file in place of the segment directory makes the next segment or vote fail, as on a full disk. */
    @Test
    void leavesTheGroupWhileItsDiskIsUnwritable(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.settings.put(ConsensusSettings.RETENTION_BYTES.key(), "256kb");
            cluster.startAll();
            for (boolean onLeader : new boolean[] {true, false}) {
                String name = onLeader
                        ? cluster.awaitLeader().name()
                        : cluster.listFollowers().getFirst();
                Path segmentDirectory = cluster.listLogFiles(name, "current").getFirst();
                Path movedDirectory = Files.move(segmentDirectory, directory.resolve("moved"));
                Files.createFile(segmentDirectory);

                cluster.writeValues(100, 1000);
                await().until(() -> !cluster.getNode(name).log().isRecovered());
                cluster.writeValues(10, 8);

                Files.delete(segmentDirectory);
                Files.move(movedDirectory, segmentDirectory);
                cluster.assertConverged();
            }
        }
    }
}
