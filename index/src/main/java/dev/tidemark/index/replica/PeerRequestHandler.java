package dev.tidemark.index.replica;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.copy.CommitCopy;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.copy.CopyProtocol.CopyEndNotice;
import dev.tidemark.index.copy.CopyProtocol.CorruptCopyNotice;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.copy.CopyProtocol.FileChunk;
import dev.tidemark.index.copy.CopyProtocol.FileChunkRequest;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.transport.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves the other replicas of the region: chunks of the active generation, and the files of commits. */
final class PeerRequestHandler {
    /** A minimum mark is usually past the newest tick, so a request waits for the next one. */
    private static final Duration MARK_POLL_INTERVAL = Duration.ofMillis(20);

    private static final int MAX_MARK_POLL_COUNT = 250;

    private final NodeServices services;
    private final ReplicaManager manager;
    private final EventLoop loop;

    PeerRequestHandler(NodeServices services, ReplicaManager manager) {
        this.services = services;
        this.manager = manager;
        loop = services.context().loop();
    }

    void registerHandlers() {
        Endpoint endpoint = services.context().endpoint();
        endpoint.onRequest(BackfillRequest.class, loop, (_, request) -> readChunk(request, MAX_MARK_POLL_COUNT));
        endpoint.onRequest(
                DescribeCommitRequest.class,
                loop,
                (sender, request) -> describeCommit(sender.node(), request.shard(), request.exact()));
        endpoint.onRequest(FileChunkRequest.class, loop, (sender, request) -> readFileChunk(sender.node(), request));
        endpoint.onMessage(
                CopyEndNotice.class,
                loop,
                (sender, notice) -> manager.findReplica(notice.shard())
                        .ifPresent(replica -> replica.getCommitManager().endLease(sender.node(), notice.commitId())));
        endpoint.onMessage(CorruptCopyNotice.class, loop, (_, notice) -> manager.scrubReplica(notice.shard()));
    }

    private CompletableFuture<BackfillChunk> readChunk(BackfillRequest request, int remainingPollCount) {
        if (request.sinceSeqNo() != 0 || request.range().getWidth() == 0) {
            throw ApiException.illegalArgument("an index node serves only non-empty ranges with sinceSeqNo 0");
        }
        Generation active = manager.findRegion()
                .flatMap(region -> region.getView().latestCatalog().findIndex(request.indexId()))
                .map(index ->
                        index.getActiveGeneration(services.context().node().region()))
                .orElseThrow(() -> ApiException.unavailable("unknown index id [" + request.indexId() + "]"));
        int shardCount = active.layout().shardCount();
        int shardNumber = HashRange.findShard(request.range().start(), shardCount);
        Replica replica = getReplica(new ShardId(request.indexId(), active.number(), shardNumber));
        HeldTick held = replica.acquireNewestTick(request.minimumMark()).orElse(null);
        if (held == null) {
            if (remainingPollCount == 0) {
                throw ApiException.unavailable(
                        "shard " + replica.getShard() + " is behind minimumMark " + request.minimumMark());
            }
            return loop.createDelay(MARK_POLL_INTERVAL).thenCompose(_ -> readChunk(request, remainingPollCount - 1));
        }
        long end = Math.min(
                request.range().end(),
                HashRange.ofShard(shardNumber, shardCount).end());
        return readReplica(replica, services.getResources().getExecutor(WorkClass.REBUILD), () -> {
            try (held) {
                Snapshot.Scan scan =
                        held.snapshot().scanRange(new HashRange(request.range().start(), end), request.maxBytes());
                byte[] payload = RecordCodec.encodeRecords(scan.documents(), false);
                return new BackfillChunk(
                        scan.range(), held.getSeqNo(), held.state().history(), payload);
            }
        });
    }

    private CompletableFuture<CommitDescription> describeCommit(String peerNode, ShardId shard, boolean exact) {
        Replica replica = getReplica(shard);
        Commit commit = replica.getCommitManager().listCommits().reversed().stream()
                .filter(candidate -> !exact || candidate.state().isExact())
                .findFirst()
                .orElseThrow(() -> ApiException.unavailable(
                        "shard " + shard + " has no " + (exact ? "exact " : "") + "commit yet"));
        replica.getCommitManager().renewLease(peerNode, commit.id());
        return readReplica(
                replica,
                services.getExecutors(shard).disk(),
                () -> new CommitDescription(
                        replica.getOpeningId(), commit, replica.getStorage().listFiles(commit.id())));
    }

    private CompletableFuture<FileChunk> readFileChunk(String peerNode, FileChunkRequest request) {
        if (request.offset() < 0 || request.length() < 0 || request.length() > CommitCopy.MAX_CHUNK_BYTES) {
            throw ApiException.illegalArgument("invalid offset " + request.offset() + " or length " + request.length());
        }
        Replica replica = getReplica(request.shard());
        if (request.openingId() != replica.getOpeningId()
                || !replica.getCommitManager().renewLease(peerNode, request.commitId())) {
            throw ApiException.unavailable("shard " + request.shard() + " has no commit " + request.commitId());
        }
        return readReplica(
                replica,
                services.getExecutors(request.shard()).disk(),
                () -> FileChunk.ofBytes(replica.getStorage()
                        .readFile(request.commitId(), request.name(), request.offset(), request.length())));
    }

    private Replica getReplica(ShardId shard) {
        return manager.findReplica(shard)
                .orElseThrow(() -> ApiException.unavailable("this node has no open replica of shard " + shard));
    }

    /** Runs {@code read}. Its failure starts a scrub, which fails the replica if the cause is in its files. */
    private <T> CompletableFuture<T> readReplica(Replica replica, Executor executor, TaskScope.Task<T> read) {
        CompletableFuture<T> response = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                response.complete(read.run());
            } catch (IOException | RuntimeException | InternalError e) {
                manager.scrubReplica(replica.getShard());
                response.completeExceptionally(
                        ApiException.unavailable("cannot read shard " + replica.getShard() + ": " + e));
            }
        });
        return response;
    }
}
