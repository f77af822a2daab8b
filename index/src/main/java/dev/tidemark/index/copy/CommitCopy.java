package dev.tidemark.index.copy;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to copy a peer's newest exact commit into the local storage. Confined to the event loop. */
public final class CommitCopy {
    /** The largest part of a file that one request may ask for. */
    public static final int MAX_CHUNK_BYTES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(CommitCopy.class);
    private static final int CHUNKS_IN_FLIGHT = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** What all copies of a node share. */
    public record Environment(Endpoint endpoint, Executor executor, IndexMetrics metrics) {}

    private final Environment environment;
    private final TaskScope replicaScope;
    private final TaskScope scope;
    private final ShardId shard;
    private final ShardStorage storage;
    private final Address peer;
    private final Consumer<Optional<Commit>> onFinished;
    private final ArrayDeque<CommitFile> remainingFiles = new ArrayDeque<>();

    private @Nullable Commit source;
    private long openingId;
    private long importId = -1;
    private long nextOffset;
    private int chunksInFlight;

    /**
     * Starts the copy. A failure of the local disk goes to {@code replicaScope}.
     *
     * @param onFinished receives the local commit, or nothing if the peer could not provide one
     */
    public CommitCopy(
            Environment environment,
            TaskScope replicaScope,
            ShardId shard,
            ShardStorage storage,
            String peerNode,
            Consumer<Optional<Commit>> onFinished) {
        this.environment = environment;
        this.replicaScope = replicaScope;
        this.scope = replicaScope.createChild(this::handleStorageFailure);
        this.shard = shard;
        this.storage = storage;
        this.peer = new Address(peerNode, Role.INDEX);
        this.onFinished = onFinished;
        scope.awaitResponse(
                environment.endpoint().call(peer, Lane.BULK, new DescribeCommitRequest(shard), TIMEOUT),
                this::beginImport,
                this::abortCopy);
    }

    /** Returns the position from which the copy will replay, once it is known. */
    public Optional<Long> findReplaySeqNo() {
        return Optional.ofNullable(source).map(Commit::getSeqNo);
    }

    private void beginImport(CommitDescription description) {
        source = description.commit();
        openingId = description.openingId();
        remainingFiles.addAll(description.files());
        LOG.info("Shard {} copies the commit at seqNo {} from {}", shard, source.getSeqNo(), peer.node());
        scope.submitTask(environment.executor(), storage::beginImport, id -> {
            importId = id;
            requestChunks(description.commit());
        });
    }

    private void requestChunks(Commit commit) {
        while (chunksInFlight < CHUNKS_IN_FLIGHT && !remainingFiles.isEmpty()) {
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
            scope.awaitResponse(
                    environment.endpoint().call(peer, Lane.BULK, request, TIMEOUT),
                    chunk -> writeChunk(commit, request, chunk),
                    this::abortCopy);
        }
        if (chunksInFlight == 0) {
            finishImport(commit.state());
        }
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
            chunksInFlight--;
            requestChunks(commit);
        });
    }

    private void finishImport(ShardState peerState) {
        long commitId = importId;
        ShardState state = new ShardState(
                peerState.tick(), peerState.history(), peerState.getSeqNo(), null, peerState.unindexedDocumentError());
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
}
