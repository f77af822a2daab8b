package dev.tidemark.home.consensus.ratis;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static dev.tidemark.home.consensus.ratis.RatisShutdown.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.home.consensus.member.LogCluster;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ElectionLockTest {
    /** Delays the first write until a second one has completed, or for 500 ms. */
    private static final class DelayingMetadataFile implements RaftStorageMetadataFile {
        final CompletableFuture<Long> firstWriteTerm = new CompletableFuture<>();
        final CompletableFuture<Boolean> firstWriteOvertaken = new CompletableFuture<>();
        final CompletableFuture<Void> firstWriteCompleted = new CompletableFuture<>();
        private final RaftStorageMetadataFile delegate;

        DelayingMetadataFile(RaftStorageMetadataFile delegate) {
            this.delegate = delegate;
        }

        @Override
        public RaftStorageMetadata getMetadata() throws IOException {
            return delegate.getMetadata();
        }

        @Override
        public void persist(RaftStorageMetadata metadata) throws IOException {
            if (firstWriteTerm.complete(metadata.getTerm())) {
                firstWriteOvertaken
                        .completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                        .join();
                delegate.persist(metadata);
                firstWriteCompleted.complete(null);
            } else {
                delegate.persist(metadata);
                firstWriteOvertaken.complete(true);
            }
        }
    }

    @Test
    void keepsAVoteThatIsRequestedWhileTheCandidateWritesItsTerm(@TempDir Path directory) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            String leader = cluster.awaitLeader().name();
            RaftServer.Division requester = getDivision(cluster, leader);
            RaftServer.Division candidate =
                    getDivision(cluster, cluster.listFollowers().getFirst());
            // The other follower only votes.
            writeField(
                    cluster.findMember(cluster.listFollowers().getLast()).orElseThrow(),
                    "earliestCampaignNanos",
                    System.nanoTime() + TimeUnit.HOURS.toNanos(1));
            DelayingMetadataFile file = installDelayingFile(candidate);
            RequestVoteRequestProto.Builder request = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(requester.getId().toByteString())
                            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                    requester.getMemberId().getGroupId())));
            cluster.isolateNode(leader);

            long voteTerm = file.firstWriteTerm.get(60, TimeUnit.SECONDS) + 10;
            RequestVoteReplyProto reply = ((RaftServerProtocol) candidate)
                    .requestVote(request.setCandidateTerm(voteTerm)
                            .setCandidateLastEntry(candidate
                                    .getRaftLog()
                                    .getLastEntryTermIndex()
                                    .toProto())
                            .build());
            file.firstWriteCompleted.get(60, TimeUnit.SECONDS);

            assertThat(reply.getServerReply().getSuccess()).isTrue();
            assertThat(file.getMetadata().getTerm()).as("stored term").isGreaterThanOrEqualTo(voteTerm);
            assertThat(file.firstWriteOvertaken).isCompletedWithValue(false);
        }
    }

    @Test
    void refusesTheVictoryOfAnElectionThatHasEnded(@TempDir Path directory) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            String node = cluster.listFollowers().getFirst();
            RaftServer.Division division = getDivision(cluster, node);
            cluster.isolateNode(node);
            var election = (AtomicReference<?>) readField(readField(division, "role"), "leaderElection");
            Object adapter = readField(await().until(election::get, Objects::nonNull), "server");
            Method changeToLeader = adapter.getClass().getMethod("changeToLeader");
            changeToLeader.setAccessible(true);

            // The election's thread makes this call after its last check, and may be descheduled in between.
            synchronized (division) {
                cluster.findMember(node)
                        .orElseThrow()
                        .raiseTerm(division.getInfo().getCurrentTerm() + 1, "test");
                LeaderWatchdog.startPreVote(division);
                Throwable failure = catchThrowable(() -> changeToLeader.invoke(adapter));

                assertThat(division.getInfo().isLeader())
                        .as("leads without votes")
                        .isFalse();
                assertThat(failure).hasCauseInstanceOf(CancellationException.class);
            }
        }
    }

    private static RaftServer.Division getDivision(LogCluster cluster, String node) {
        return (RaftServer.Division) readField(cluster.findMember(node).orElseThrow(), "division");
    }

    private static DelayingMetadataFile installDelayingFile(RaftServer.Division division)
            throws ReflectiveOperationException {
        RaftStorage storage = division.getRaftStorage();
        DelayingMetadataFile file = new DelayingMetadataFile(storage.getMetadataFile());
        writeField(
                division.getRaftLog(),
                "storage",
                Proxy.newProxyInstance(
                        RaftStorage.class.getClassLoader(),
                        new Class<?>[] {RaftStorage.class},
                        (_, method, arguments) ->
                                method.getName().equals("getMetadataFile") ? file : method.invoke(storage, arguments)));
        return file;
    }

    private static void writeField(Object owner, String name, Object value) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        field.set(owner, value);
    }
}
