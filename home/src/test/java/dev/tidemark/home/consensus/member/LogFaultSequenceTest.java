package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;

import dev.tidemark.core.settings.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded faults under continuous appends. The properties {@code faults.seed} and {@code faults.count} extend a run. */
@Execution(ExecutionMode.CONCURRENT)
class LogFaultSequenceTest {
    private enum Fault {
        STOP,
        KILL,
        KILL_ALL,
        ISOLATE,
        WIPE,
        OLD_DISK,
        CORRUPT_STATE
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsEveryAcknowledgedValue(int nodeCount, @TempDir Path directory) throws Exception {
        Random random = new Random(Long.getLong("faults.seed", 1) + nodeCount);
        try (LogCluster cluster = new LogCluster(directory, nodeCount)) {
            cluster.settings.put(ConsensusSettings.RETENTION_BYTES.key(), "256kb");
            cluster.settings.put(ConsensusSettings.MAX_RETENTION_BYTES.key(), "1mb");
            cluster.startAll();
            cluster.killAll();
            List<String> names = cluster.getTopology().listLogNodes();
            for (String name : names) {
                cluster.copyDisk(name, name + "-backup");
            }
            cluster.startAll();

            AtomicBoolean writing = new AtomicBoolean(true);
            Thread writer = Thread.ofPlatform().daemon().start(() -> {
                while (writing.get()) {
                    cluster.findLeader().ifPresent(node -> cluster.appendValue(node, node.state().ledTerm, 1000));
                    LockSupport.parkNanos(Duration.ofMillis(4).toNanos());
                }
            });
            try {
                for (int i = 0; i < Integer.getInteger("faults.count", 4); i++) {
                    String name =
                            random.nextBoolean() ? cluster.awaitLeader().name() : names.get(random.nextInt(nodeCount));
                    injectFault(cluster, Fault.values()[random.nextInt(Fault.values().length)], name);
                    cluster.startAll();
                }
            } finally {
                writing.set(false);
                writer.join();
            }
            cluster.assertConverged();
        }
    }

    private static void injectFault(LogCluster cluster, Fault fault, String name) throws IOException {
        switch (fault) {
            case STOP -> cluster.stopNode(name);
            case KILL -> {
                cluster.killNode(name);
                cluster.copyDisk(name, name + "-backup");
            }
            case KILL_ALL -> cluster.killAll();
            case ISOLATE -> {
                cluster.isolateNode(name);
                cluster.writeValues(1, 8);
                cluster.healPartition();
            }
            case WIPE -> {
                cluster.killNode(name);
                cluster.wipeDisk(name);
            }
            case OLD_DISK -> {
                cluster.killNode(name);
                cluster.copyDisk(name + "-backup", name);
            }
            case CORRUPT_STATE -> {
                ListStateMachine state = cluster.getNode(name).state();
                int clearCount = state.clearCount;
                cluster.getNode(name).log().rejoinAsEmpty("injected");
                await().until(() -> state.clearCount > clearCount);
            }
        }
    }
}
