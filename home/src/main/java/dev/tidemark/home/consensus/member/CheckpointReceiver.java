package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Role;
import dev.tidemark.home.consensus.CheckpointDownload;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.PeerCheckpointReader;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.StatusRound;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a verified checkpoint from the nearest log node that has one. From another region, it also copies the entries that are committed
 * meanwhile. Confined to a loop that it blocks.
 */
final class CheckpointReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointReceiver.class);

    /** Beside an obsolete state, the copy leaves this fraction of that state's size free, for the files that grow meanwhile. */
    private static final double RESERVED_FRACTION = 0.1;

    private static final Duration LOCAL_CHUNK_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FLUSH_POLL_INTERVAL = Duration.ofMillis(100);

    /** {@code entries} continues the checkpoint at {@code checkpointIndex}. */
    private record Continuation(LogSpool entries, long checkpointIndex) {}

    private final RoleContext context;
    private final RaftTimeouts timeouts;
    private final Path spoolDirectory;
    private final Counter receivedByteCounter;
    private final StateMachineDriver driver;
    private final Set<String> triedSources = new HashSet<>();
    private final AtomicReference<@Nullable Continuation> continuation = new AtomicReference<>();

    CheckpointReceiver(RoleContext context, StateMachineDriver driver, RaftTimeouts timeouts, Path spoolDirectory) {
        this.timeouts = timeouts;
        this.spoolDirectory = spoolDirectory;
        this.context = context;
        receivedByteCounter = context.metrics().counter("tidemark.raft.checkpoint.received.bytes");
        this.driver = driver;
    }

    /** Makes one attempt to replace {@code directory} with a synced and verified checkpoint. */
    void receiveCheckpoint(
            UUID groupId, String leaderNode, long purgedIndex, Path directory, BooleanSupplier isCancelled)
            throws IOException {
        String sourceNode = selectSource(leaderNode, purgedIndex);
        Address source = new Address(sourceNode, Role.LOG);
        LogSpool spool = null;
        try {
            discardSpool();
            LOG.info("copying a checkpoint from [{}]", sourceNode);
            spool = context.isInRegion(sourceNode)
                    ? null
                    : new LogSpool(context.endpoint(), source, groupId, spoolDirectory);
            CheckpointReader reader = spool == null
                    ? new PeerCheckpointReader(context.endpoint(), source, groupId, LOCAL_CHUNK_TIMEOUT)
                    : new PacedCheckpointReader(context.endpoint(), source, groupId, timeouts, spool::getReceivedBytes);
            long byteCount = new CheckpointDownload(reader, isCancelled)
                    .copyCheckpoint(directory, (long) (RESERVED_FRACTION * driver.getStoredBytes()));
            receivedByteCounter.increment((double) byteCount);
            // The checksum of a chunk covers only the transfer. The source may not know that its own file is corrupt.
            LogPosition position = driver.verifyCheckpoint(directory);
            if (position.index() <= driver.getDurablePosition().index()) {
                throw new IOException("the checkpoint at " + position + " is not ahead of this node");
            }
            continuation.set(spool == null ? null : new Continuation(spool, position.index()));
            // A follower's checkpoint may still be behind the leader's log, and then the next one must come from
            // another node.
            if (sourceNode.equals(leaderNode) || position.index() > purgedIndex + 1) {
                triedSources.clear();
            } else {
                triedSources.add(sourceNode);
            }
        } catch (IOException e) {
            LOG.warn("cannot copy a checkpoint from [{}]: {}", sourceNode, e.getMessage());
            if (!(e instanceof CheckpointDownload.InsufficientSpaceException)) {
                triedSources.add(sourceNode);
            }
            if (spool != null) {
                spool.close();
            }
            IOUtils.rm(directory);
            throw e;
        }
    }

    /** Returns whether copied entries continue the state. */
    boolean hasSpooledEntries() {
        Continuation current = continuation.get();
        return current != null
                && current.checkpointIndex() == driver.getAppliedPosition().index();
    }

    /** Applies the copied entries until the state is as current as their source, and makes that state durable. */
    void applySpooledEntries(BooleanSupplier isCancelled) {
        Continuation current = continuation.getAndSet(null);
        if (current == null) {
            return;
        }
        try (LogSpool spool = current.entries()) {
            for (var next = spool.takeEntries();
                    next.isPresent() && !isCancelled.getAsBoolean();
                    next = spool.takeEntries()) {
                next.get().entries().forEach(entry -> driver.applyEntryIfNext(entry.position(), entry.payload()));
            }
        } catch (IOException e) {
            LOG.warn("cannot read the copied log: {}", e.getMessage());
        }
        while (driver.getDurablePosition().index() < driver.getAppliedPosition().index()
                && !isCancelled.getAsBoolean()) {
            driver.requestFlush();
            LockSupport.parkNanos(FLUSH_POLL_INTERVAL.toNanos());
        }
        LOG.info("applied the copied log through {}", driver.getAppliedPosition());
    }

    /** Discards the copied entries if the leader has continued the checkpoint itself. Thread-safe. */
    void maybeDiscardSpool() throws IOException {
        Continuation current = continuation.get();
        if (current != null && driver.getAppliedPosition().index() > current.checkpointIndex()) {
            discardSpool();
        }
    }

    /** Thread-safe. */
    void discardSpool() throws IOException {
        Continuation current = continuation.getAndSet(null);
        if (current != null) {
            current.entries().close();
        }
    }

    /** Returns the followers that have passed {@code purgedIndex}, in regions that are no farther than the leader's, nearest first. */
    private Stream<String> streamNearerNodes(String leaderNode, long purgedIndex) {
        if (context.isInRegion(leaderNode)) {
            return Stream.empty();
        }
        return StatusRound.pollWithoutIncarnations(context).join().answers().stream()
                .filter(answer -> answer.activity() == MemberStatus.Activity.FOLLOWING
                        && answer.lastPosition().index() > purgedIndex)
                .map(answer -> answer.identity().id().node())
                .filter(node -> !context.getTopology().areInSameRegion(node, leaderNode)
                        && timeouts.getRoundTrip(node).compareTo(timeouts.getRoundTrip(leaderNode)) <= 0)
                .sorted(Comparator.comparing(timeouts::getRoundTrip));
    }

    private String selectSource(String leaderNode, long purgedIndex) {
        return Stream.concat(
                        Stream.concat(streamNearerNodes(leaderNode, purgedIndex), Stream.of(leaderNode)),
                        context.getTopology().listLogNodes().stream().filter(context.endpoint()::isResponsive))
                .filter(node -> !node.equals(context.node().name()) && !triedSources.contains(node))
                .findFirst()
                .orElseGet(() -> {
                    triedSources.clear();
                    return leaderNode;
                });
    }
}
