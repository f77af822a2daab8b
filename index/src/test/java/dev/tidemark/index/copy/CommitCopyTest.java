package dev.tidemark.index.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.copy.CopyProtocol.FileChunk;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardStorage.CommitFile;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Endpoint;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.index.CorruptIndexException;
import org.junit.jupiter.api.Test;

/** Cancelling a prefetch deletes an incomplete or corrupt import, but never a durable commit (I5). */
class CommitCopyTest {
    private static final Commit COMMIT =
            new Commit(1, new ShardState(new Tick(80, 8, 1), History.EMPTY, 80, null, null));
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final List<String> storageCalls = new ArrayList<>();
    private final List<Optional<Commit>> results = new ArrayList<>();
    private boolean importCorrupt;

    @Test
    void cancellationKeepsACommitThatIsBeingStored() {
        cancelPrefetchDuring("finishImport");

        assertThat(storageCalls).containsExactly("importFile", "finishImport");
        assertThat(results).containsExactly(Optional.of(COMMIT));
    }

    @Test
    void cancellationDeletesAnIncompleteImport() {
        cancelPrefetchDuring("importFile");

        assertThat(storageCalls).containsExactly("importFile", "deleteCommit");
        assertThat(results).containsExactly(Optional.empty());
    }

    @Test
    void importThatFailsVerificationIsDeleted() {
        importCorrupt = true;
        cancelPrefetchDuring("finishImport");

        assertThat(storageCalls).containsExactly("importFile", "finishImport", "deleteCommit");
        assertThat(results).containsExactly(Optional.empty());
    }

    /** Cancels after {@code storageMethodName} has run, and before the event loop receives its result. */
    private void cancelPrefetchDuring(String storageMethodName) {
        Simulation simulation = new Simulation(1);
        CommitCopy copy = new CommitCopy(
                new CommitCopy.Environment(
                        createEndpoint(),
                        simulation.createLoop(),
                        IndexMetrics.registerMeters(new SimpleMeterRegistry()),
                        () -> false),
                new TaskScope(simulation.createLoop(), failure -> fail("the replica has failed", failure)),
                new ShardId(1, 2, 0),
                createStorage(),
                "peer",
                true,
                results::add);
        copy.startCopy(new CommitCopy.Target(COMMIT.id(), null, List.of()));
        assertThat(simulation.runUntil(() -> storageCalls.contains(storageMethodName), TIMEOUT))
                .isTrue();
        assertThat(results).isEmpty();
        copy.cancelCopy();
        simulation.runFor(TIMEOUT);
    }

    private ShardStorage createStorage() {
        return createProxy(ShardStorage.class, (_, method, _) -> {
            storageCalls.add(method.getName());
            if (importCorrupt && method.getName().equals("finishImport")) {
                throw new CorruptIndexException("checksum mismatch", "segments_1");
            }
            return COMMIT;
        });
    }

    private static Endpoint createEndpoint() {
        return createProxy(
                Endpoint.class,
                (_, _, arguments) -> CompletableFuture.completedFuture(
                        arguments[2] instanceof DescribeCommitRequest
                                ? new CommitDescription(1, COMMIT, List.of(new CommitFile("segments_1", 1, 0)))
                                : FileChunk.ofBytes(new byte[1])));
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
