package dev.tidemark.index.copy;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.copy.CopyProtocol.CopyEndNotice;
import dev.tidemark.index.copy.CopyProtocol.CorruptCopyNotice;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.copy.CopyProtocol.FileChunk;
import dev.tidemark.index.copy.CopyProtocol.FileChunkRequest;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardStorage.CommitFile;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a peer's newest commit into the local storage. It transfers only the files that it lacks, and
 * after an interruption it starts a new round with the commit that the peer then has. Confined to the event loop.
 *
 * <p>A prefetch takes the peer's next commit, exact or not. Otherwise the result is an exact commit that was described
 * after {@link #endPrefetch}.
 */
public final class CommitCopy {
    /** The largest part of a file that one request may ask for. G1 allocates 512 KB or more in the old generation. */
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(CommitCopy.class);
    private static final int CHUNKS_IN_FLIGHT = 16;

    /** For a prefetch, and for a generation that does not serve: at most 315 MB/s, because searches share the link. */
    private static final int PACED_CHUNKS_IN_FLIGHT = 12;

    private static final Duration PACED_CHUNK_INTERVAL = Duration.ofMillis(10);

    private static final Duration PREFETCH_POLL_INTERVAL = Duration.ofSeconds(2);
    /** A peer that follows the stream commits every few seconds, and its newest files are the first to be replaced. */
    private static final Duration FOLLOWING_POLL_INTERVAL = Duration.ofSeconds(10);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** {@code serving} tells whether the generation of the shard serves. */
    public record Environment(Endpoint endpoint, Executor executor, IndexMetrics metrics, BooleanSupplier serving) {}

    /** An incomplete local commit, with the files that it reuses from the replica's commit {@code base}. */
    public record Target(long commitId, @Nullable Commit base, List<CommitFile> files) {
        /** Blocks. {@code base} must not be deleted meanwhile. */
        public static Target createTarget(ShardStorage storage, @Nullable Commit base) throws IOException {
            long commitId = storage.beginImport();
            return new Target(commitId, base, base == null ? List.of() : storage.reuseFiles(commitId, base.id()));
        }
    }

    private final Environment environment;
    private final TaskScope replicaScope;
    private final TaskScope scope;
    private final ShardId shard;
    private final ShardStorage storage;
    private final Address peer;
    private final Consumer<Optional<Commit>> onFinished;
    private final ArrayDeque<CommitFile> remainingFiles = new ArrayDeque<>();

    /** The files that have been imported, or are being imported for the described commit. */
    private final Set<CommitFile> importedFiles = new LinkedHashSet<>();

    private boolean prefetching;
    private boolean commitFixed;
    private boolean awaitingPoll;
    private boolean paused;
    private boolean transferStarted;
    private boolean finishing;

    /** Set from a pause or a failed request until the round has ended. */
    private boolean interrupted;

    /** Null until the exact commit has been described. */
    private @Nullable Commit source;

    private long openingId;
    private long describedCommitId = -1;
    private long importId = -1;
    private long nextOffset;
    private int chunksInFlight;

    /**
     * A failure of the local disk goes to {@code replicaScope}.
     *
     * @param prefetching whether the replica will only store the commit
     * @param onFinished receives the local commit, or nothing if the peer could not provide one
     */
    public CommitCopy(
            Environment environment,
            TaskScope replicaScope,
            ShardId shard,
            ShardStorage storage,
            String peerNode,
            boolean prefetching,
            Consumer<Optional<Commit>> onFinished) {
        this.environment = environment;
        this.replicaScope = replicaScope;
        this.scope = replicaScope.createChild(this::handleStorageFailure);
        this.shard = shard;
        this.storage = storage;
        this.peer = new Address(peerNode, Role.INDEX);
        this.onFinished = onFinished;
        this.prefetching = prefetching;
    }

    /** Starts to fill {@code target}, or deletes it if the copy has been cancelled. */
    public void startCopy(Target target) {
        importId = target.commitId();
        importedFiles.addAll(target.files());
        if (!scope.isOpen()) {
            replicaScope.submitAction(environment.executor(), () -> storage.deleteCommit(target.commitId()), () -> {});
        } else if (target.base() == null) {
            requestDescription();
        } else {
            scheduleDescription(getPollInterval(target.base()));
        }
    }

    /** Fills the empty import {@code commitId} with exactly the described commit. Any failed request ends the copy. */
    public void startCopy(long commitId, CommitDescription description) {
        importId = commitId;
        commitFixed = true;
        beginTransfer(description, true);
    }

    public String getPeerNode() {
        return peer.node();
    }

    public boolean isPrefetching() {
        return prefetching;
    }

    /** Returns whether cancelling the copy would discard transferred bytes. */
    public boolean hasStartedTransfer() {
        return transferStarted;
    }

    /** Continues to the exact commit that the peer now has, unless the prefetched one is being stored. */
    public void endPrefetch() {
        if (!finishing) {
            prefetching = false;
            pollDescription();
        }
    }

    /** A paused copy keeps its complete files, and continues as a prefetch. One that has all files finishes. */
    public void setPaused(boolean paused) {
        this.paused = paused;
    }

    /** Discards the copy, unless its commit is being stored and may be durable already (I5). That copy finishes. */
    public void cancelCopy() {
        if (!finishing) {
            discardCopy();
        }
    }

    /** Deletes what has been copied, and then reports that there is no commit. */
    private void discardCopy() {
        if (!scope.isOpen()) {
            return;
        }
        endLease();
        Runnable reportFailure = () -> onFinished.accept(Optional.empty());
        long commitId = importId;
        scope.close(() -> {
            if (replicaScope.isOpen() && commitId >= 0) {
                replicaScope.submitAction(environment.executor(), () -> storage.deleteCommit(commitId), reportFailure);
            } else if (replicaScope.isOpen()) {
                reportFailure.run();
            }
        });
    }

    /** Returns the position from which the copy will replay, once it is known. */
    public Optional<Long> findReplaySeqNo() {
        return Optional.ofNullable(source).map(Commit::getSeqNo);
    }

    /** Returns a phrase for the log, which follows the name of the shard. */
    public String describeProgress() {
        long missingBytes =
                remainingFiles.stream().mapToLong(CommitFile::length).sum() - nextOffset;
        return (prefetching ? "prefetches" : "copies") + " from " + peer.node() + ", and lacks " + (missingBytes >> 20)
                + " MB";
    }

    private void requestDescription() {
        if (paused) {
            prefetching = true;
            scheduleDescription(PREFETCH_POLL_INTERVAL);
            return;
        }
        boolean exact = !prefetching;
        scope.awaitResponse(
                environment.endpoint().call(peer, Lane.BULK, new DescribeCommitRequest(shard, exact), TIMEOUT),
                description -> beginTransfer(description, exact),
                error -> {
                    if (exact && environment.serving().getAsBoolean()) {
                        abortCopy(error);
                    } else {
                        prefetching |= exact;
                        scheduleDescription(PREFETCH_POLL_INTERVAL);
                    }
                });
    }

    private void scheduleDescription(Duration prefetchDelay) {
        awaitingPoll = true;
        if (prefetching) {
            scope.scheduleTask(prefetchDelay, this::pollDescription);
        } else {
            pollDescription();
        }
    }

    private void pollDescription() {
        if (awaitingPoll) {
            awaitingPoll = false;
            requestDescription();
        }
    }

    private void beginTransfer(CommitDescription description, boolean exact) {
        openingId = description.openingId();
        describedCommitId = description.commit().id();
        List<CommitFile> obsoleteFiles = importedFiles.stream()
                .filter(file -> !description.files().contains(file))
                .toList();
        obsoleteFiles.forEach(importedFiles::remove);
        description.files().stream().filter(importedFiles::add).forEach(remainingFiles::add);
        if (exact) {
            source = description.commit();
            LOG.info(
                    "Shard {} copies the commit at seqNo {} from {}, and lacks {} of its {} files",
                    shard,
                    source.getSeqNo(),
                    peer.node(),
                    remainingFiles.size(),
                    importedFiles.size());
        }
        long commitId = importId;
        TaskScope.Action deleteFiles = () -> {
            for (CommitFile file : obsoleteFiles) {
                storage.deleteImportedFile(commitId, file.name());
            }
        };
        scope.submitAction(environment.executor(), deleteFiles, () -> requestChunks(description.commit()));
    }

    private void requestChunks(Commit commit) {
        int maxChunkCount = isPaced() ? PACED_CHUNKS_IN_FLIGHT : CHUNKS_IN_FLIGHT;
        interrupted |= paused && !remainingFiles.isEmpty();
        while (!interrupted && chunksInFlight < maxChunkCount && !remainingFiles.isEmpty()) {
            CommitFile file = remainingFiles.element();
            int length = (int) Math.min(MAX_CHUNK_BYTES, file.length() - nextOffset);
            FileChunkRequest request =
                    new FileChunkRequest(shard, openingId, commit.id(), file.name(), nextOffset, length);
            nextOffset += length;
            if (nextOffset == file.length()) {
                remainingFiles.remove();
                nextOffset = 0;
            }
            chunksInFlight++;
            transferStarted = true;
            scope.awaitResponse(
                    environment.endpoint().call(peer, Lane.BULK, request, TIMEOUT),
                    chunk -> writeChunk(commit, request, chunk),
                    error -> handleChunkFailure(commit, file, error));
        }
        if (chunksInFlight == 0) {
            finishRound(commit);
        }
    }

    private void finishRound(Commit commit) {
        if (!interrupted && (source != null || (prefetching && transferStarted))) {
            finishImport(commit.state());
            return;
        }
        endLease();
        Duration delay = interrupted ? PREFETCH_POLL_INTERVAL : getPollInterval(commit);
        if (interrupted) {
            if (nextOffset > 0) {
                markIncomplete(remainingFiles.element());
            }
            remainingFiles.forEach(importedFiles::remove);
            remainingFiles.clear();
            nextOffset = 0;
            source = null;
            prefetching = true;
            interrupted = false;
        }
        scheduleDescription(delay);
    }

    private static Duration getPollInterval(Commit previous) {
        return previous.state().isExact() ? FOLLOWING_POLL_INTERVAL : PREFETCH_POLL_INTERVAL;
    }

    /** A peer throttles background work while its searches queue, so a timeout must not discard gigabytes. */
    private void handleChunkFailure(Commit commit, CommitFile file, Throwable failure) {
        if (commitFixed || environment.serving().getAsBoolean()) {
            abortCopy(failure);
            return;
        }
        LOG.warn("Shard {} will copy {} from {} again: {}", shard, file.name(), peer.node(), failure.toString());
        markIncomplete(file);
        interrupted = true;
        scope.scheduleTask(PREFETCH_POLL_INTERVAL, () -> {
            chunksInFlight--;
            requestChunks(commit);
        });
    }

    /** No commit has a file of negative length, so the next round deletes it. */
    private void markIncomplete(CommitFile file) {
        importedFiles.remove(file);
        importedFiles.add(new CommitFile(file.name(), -1, 0));
    }

    private void writeChunk(Commit commit, FileChunkRequest request, FileChunk chunk) {
        long commitId = importId;
        TaskScope.Action write = () -> {
            if (FileChunk.ofBytes(chunk.bytes()).checksum() != chunk.checksum()) {
                throw new CorruptIndexException("checksum mismatch at offset " + request.offset(), request.name());
            }
            storage.importFile(commitId, request.name(), request.offset(), chunk.bytes());
        };
        scope.submitAction(environment.executor(), write, () -> {
            environment.metrics().copiedBytes().increment(request.length());
            Runnable releaseChunk = () -> {
                chunksInFlight--;
                requestChunks(commit);
            };
            if (isPaced()) {
                scope.scheduleTask(
                        PACED_CHUNK_INTERVAL.multipliedBy(request.length()).dividedBy(MAX_CHUNK_BYTES), releaseChunk);
            } else {
                releaseChunk.run();
            }
        });
    }

    private boolean isPaced() {
        return prefetching || !environment.serving().getAsBoolean();
    }

    private void endLease() {
        if (!commitFixed) {
            environment.endpoint().send(peer, Lane.CONTROL, new CopyEndNotice(shard, describedCommitId));
        }
    }

    private void finishImport(ShardState peerState) {
        finishing = true;
        endLease();
        long commitId = importId;
        ShardState state = new ShardState(
                peerState.tick(),
                peerState.history(),
                peerState.isExact() ? peerState.getSeqNo() : 0,
                peerState.backfill(),
                peerState.unindexedDocumentError(),
                peerState.definitionSeqNo());
        scope.submitTask(
                environment.executor(),
                () -> storage.finishImport(commitId, state),
                commit -> onFinished.accept(Optional.of(commit)));
    }

    private void handleStorageFailure(Throwable failure) {
        if (failure instanceof CorruptIndexException) {
            environment.endpoint().send(peer, Lane.CONTROL, new CorruptCopyNotice(shard));
            abortCopy(failure);
        } else {
            replicaScope.reportFailure(failure);
        }
    }

    private void abortCopy(Throwable failure) {
        LOG.warn("Shard {} could not copy the commit of {}: {}", shard, peer.node(), failure.toString());
        discardCopy();
    }
}
