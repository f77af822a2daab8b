package dev.tidemark.index.replica;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.copy.CommitCopy;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.copy.CopyProtocol.CopyEndNotice;
import dev.tidemark.index.copy.CopyProtocol.CorruptCopyNotice;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.copy.CopyProtocol.FileChunk;
import dev.tidemark.index.copy.CopyProtocol.FileChunkRequest;
import dev.tidemark.index.partition.PartitionHost;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.transport.Endpoint;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves the other replicas of the region: the files of commits and of partitions. */
final class PeerRequestHandler {
    private final NodeServices services;
    private final ReplicaManager manager;
    private final PartitionHost partitionHost;
    private final EventLoop loop;

    PeerRequestHandler(NodeServices services, ReplicaManager manager, PartitionHost partitionHost) {
        this.partitionHost = partitionHost;
        this.services = services;
        this.manager = manager;
        loop = services.context().loop();
    }

    void registerHandlers() {
        Endpoint endpoint = services.context().endpoint();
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
        endpoint.onMessage(CorruptCopyNotice.class, loop, (_, notice) -> verifyFiles(notice.shard()));
    }

    private void verifyFiles(ShardId shard) {
        manager.scrubReplica(shard);
        partitionHost.verifyPartitions(shard);
    }

    private CompletableFuture<CommitDescription> describeCommit(String peerNode, ShardId shard, boolean exact) {
        Replica replica = getReplica(shard);
        Commit commit = replica.getCommitManager().listCommits().reversed().stream()
                .filter(candidate -> !exact || candidate.state().isExact())
                .findFirst()
                .orElseThrow(() -> ApiException.unavailable(
                        "shard " + shard + " has no " + (exact ? "exact " : "") + "commit yet"));
        replica.getCommitManager().renewLease(peerNode, commit.id());
        return readFiles(
                shard,
                () -> new CommitDescription(
                        replica.getOpeningId(), commit, replica.getStorage().listFiles(commit.id())));
    }

    private CompletableFuture<FileChunk> readFileChunk(String peerNode, FileChunkRequest request) {
        if (request.offset() < 0 || request.length() < 0 || request.length() > CommitCopy.MAX_CHUNK_BYTES) {
            throw ApiException.illegalArgument("invalid offset " + request.offset() + " or length " + request.length());
        }
        ShardStorage storage = partitionHost
                .findStorage(request.shard(), request.openingId(), request.commitId())
                .orElseGet(() -> leaseCommit(peerNode, request));
        return readFiles(
                request.shard(),
                () -> FileChunk.ofBytes(
                        storage.readFile(request.commitId(), request.name(), request.offset(), request.length())));
    }

    private ShardStorage leaseCommit(String peerNode, FileChunkRequest request) {
        Replica replica = getReplica(request.shard());
        if (request.openingId() != replica.getOpeningId()
                || !replica.getCommitManager().renewLease(peerNode, request.commitId())) {
            throw ApiException.unavailable("shard " + request.shard() + " has no commit " + request.commitId());
        }
        return replica.getStorage();
    }

    private Replica getReplica(ShardId shard) {
        return manager.findReplica(shard)
                .orElseThrow(() -> ApiException.unavailable("this node has no open replica of shard " + shard));
    }

    /** Runs {@code read}. Its failure starts a scrub, which fails the replica if the cause is in its files. */
    private <T> CompletableFuture<T> readFiles(ShardId shard, TaskScope.Task<T> read) {
        CompletableFuture<T> response = new CompletableFuture<>();
        services.getExecutors(shard).disk().execute(() -> {
            try {
                response.complete(read.run());
            } catch (IOException | RuntimeException | InternalError e) {
                loop.execute(() -> verifyFiles(shard));
                response.completeExceptionally(ApiException.unavailable("cannot read shard " + shard + ": " + e));
            }
        });
        return response;
    }
}
