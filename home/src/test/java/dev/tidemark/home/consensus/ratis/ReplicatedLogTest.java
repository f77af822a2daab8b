package dev.tidemark.home.consensus.ratis;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.home.consensus.LeadershipLostException;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.home.consensus.member.LogCluster;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The contract of {@link ReplicatedLog}, on intact disks. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicatedLogTest {
    @Test
    void appliesPipelinedAppendsInOrderOnEveryNode(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(2000, 600);
            cluster.writeValues(1, ReplicatedLog.MAX_PAYLOAD_BYTES);
            cluster.assertConverged();

            Node follower = cluster.getNode(cluster.listFollowers().getFirst());
            await().until(() ->
                    follower.log().findLeader().equals(cluster.findLeader().map(Node::name)));
            assertFails(cluster.appendValue(follower, cluster.awaitLeader().state().ledTerm, 8), false);
            assertThatThrownBy(() -> cluster.appendValue(follower, 1, ReplicatedLog.MAX_PAYLOAD_BYTES + 1))
                    .hasMessageContaining("expected at most 16777216");

            cluster.killAll();
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void isolatedFollowerIsNotRecoveredUntilItHasCaughtUpOnNewConnections(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            Node follower = cluster.getNode(cluster.listFollowers().getFirst());

            cluster.isolateNode(follower.name());
            cluster.writeValues(100, 600);
            await().until(() -> !follower.log().isRecovered());
            LogCluster.assertRemainsTrue(() -> !follower.log().isRecovered());
            cluster.stallConnections(follower.name());
            cluster.healPartition();

            await().until(follower.log()::isRecovered);
            assertThat(follower.state().listValues()).hasSizeGreaterThanOrEqualTo(100);
            cluster.assertConverged();
        }
    }

    @Test
    void failsTheBarrierAndAppendsOfADeposedLeader(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            Node deposed = cluster.awaitLeader();
            long term = deposed.state().ledTerm;

            cluster.isolateNode(deposed.name());
            CompletableFuture<Long> append = cluster.appendValue(deposed, term, 8);
            CompletableFuture<Long> barrier = deposed.log().append(term, new byte[0]);
            cluster.writeValues(10, 8);
            // Frequent appends keep Ratis from checking its majority, and stay far below the pending limit.
            await().pollInterval(Duration.ofMillis(50))
                    .until(() -> deposed.log().append(term, new byte[0]).isCompletedExceptionally());
            cluster.healPartition();

            assertFails(append, true);
            assertFails(barrier, true);
            assertFails(deposed.log().append(term, new byte[0]), false);
            assertFails(cluster.awaitLeader().log().append(term, new byte[0]), false);
            cluster.assertConverged();
        }
    }

    @Test
    void resignsWhenTheCallerExceedsThePendingLimitAndCommitsOnlyAPrefix(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            Node leader = cluster.awaitLeader();
            long term = leader.state().ledTerm;
            List<CompletableFuture<Long>> appends = new ArrayList<>();
            // Holding the state machine's monitor stops the leader from applying, so no append completes.
            synchronized (leader.state()) {
                for (int i = 0; i <= TermAppends.MAX_PENDING_ENTRIES; i++) {
                    appends.add(cluster.appendValue(leader, term, 8));
                }
            }
            assertFails(appends.getLast(), false);
            await().until(() -> appends.stream().allMatch(CompletableFuture::isDone));
            cluster.assertConverged();

            List<Long> values = leader.state().listValues().stream()
                    .filter(value -> value <= appends.size())
                    .toList();
            assertThat(values.isEmpty() ? 0 : values.getLast()).isEqualTo(values.size());
            assertThat(cluster.awaitLeader().state().ledTerm).isGreaterThan(term);
        }
    }

    @Test
    void transfersLeadershipOnClose(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            Node leader = cluster.awaitLeader();
            long term = leader.state().ledTerm;
            CompletableFuture<Long> append = cluster.appendValue(leader, term, 8);

            cluster.stopNode(leader.name());

            assertThat(append).isCompleted();
            assertThat(cluster.listNodes())
                    .anyMatch(node -> cluster.getStatus(node.name()).term() > term);

            cluster.assertConverged();
        }
    }

    @Test
    void replacesALeaderThatSendsHeartbeatsButCompletesNoAppend(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            Node leader = cluster.awaitLeader();
            long term = leader.state().ledTerm;
            synchronized (leader.state()) {
                var _ = cluster.appendValue(leader, term, 8);
                await().until(() -> cluster.listNodes().stream().anyMatch(node -> node.state().ledTerm > term));
            }
            cluster.assertConverged();
        }
    }

    @Test
    void replacesStalledRaftConnectionsBetweenResponsiveNodes(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            cluster.getTopology().listLogNodes().forEach(cluster::stallConnections);
            cluster.assertConverged();
        }
    }

    @Test
    void electsALeaderAlthoughEachVoteTakesLongerThanTheElectionTimeout(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            List<String> voters = cluster.listFollowers().stream()
                    .map(name -> cluster.getMemberId(name).toString())
                    .toList();
            Map<Object, Long> termsByVoter = new ConcurrentHashMap<>();
            long term = cluster.awaitLeader().state().ledTerm;
            // Like a slow disk, this delays the first request of each term, for which a voter stores that term.
            CodeInjectionForTesting.put("RaftServerImpl.requestVote", (voter, _, arguments) -> {
                if (voters.contains(voter.toString()) && (long) arguments[0] > termsByVoter.getOrDefault(voter, term)) {
                    termsByVoter.put(voter, (long) arguments[0]);
                    new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, 600, TimeUnit.MILLISECONDS)
                            .join();
                }
                return true;
            });
            cluster.killNode(cluster.awaitLeader().name());
            cluster.assertConverged();
        } finally {
            CodeInjectionForTesting.remove("RaftServerImpl.requestVote");
        }
    }

    @Test
    void handsOverWhileAReadOfItsStateHangs(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            Node hung = cluster.awaitLeader();
            hung.state().hasHungRead = true;
            await().until(() -> !cluster.awaitLeader().state().hasHungRead);
            cluster.writeValues(1, 8);
            assertThat(hung.log().isRecovered()).isFalse();
            hung.state().hasHungRead = false;
            cluster.assertConverged();
        }
    }

    @Test
    void keepsLeadingWhileEveryStateHangsAndHandsOverOnceAnotherResumes(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.listNodes().forEach(node -> node.state().hasHungRead = true);
            await().until(() ->
                    cluster.listNodes().stream().noneMatch(node -> node.log().isRecovered()));

            // A term of any leader counts, so a spurious election only delays the test.
            AtomicLong previousTerm = new AtomicLong();
            await().during(Duration.ofSeconds(2)).until(() -> {
                long term =
                        cluster.findLeader().map(node -> node.state().ledTerm).orElse(0L);
                return previousTerm.getAndSet(term) == term && term != 0;
            });

            cluster.listFollowers().forEach(name -> cluster.getNode(name).state().hasHungRead = false);
            await().until(() -> !cluster.awaitLeader().state().hasHungRead);
            cluster.writeValues(1, 8);
        }
    }

    @Test
    void abandonsAtOnceATermThatItsStalledStateCannotStart(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            String follower = cluster.listFollowers().getFirst();
            RatisMember member = cluster.findMember(follower).orElseThrow();
            cluster.getNode(follower).state().hasHungRead = true;
            await().until(() -> !cluster.getNode(follower).log().isRecovered());
            Callable<Boolean> hasAbandoned = () -> (long) RatisShutdown.readField(member, "abandonedTerm") >= 0;
            synchronized (RatisShutdown.readField(member, "driver")) {
                await().until(() -> {
                    cluster.findMember(cluster.awaitLeader().name())
                            .orElseThrow()
                            .resignLeadership(List.of(follower))
                            .join();
                    return member.isLeader(member.getTerm()) || hasAbandoned.call();
                });
                // The stall of its commits alone would end the term after 4.8 s.
                await().atMost(Duration.ofSeconds(2)).until(hasAbandoned);
                cluster.writeValues(1, 8);
            }
            cluster.getNode(follower).state().hasHungRead = false;
            cluster.assertConverged();
        }
    }

    /** Ratis alone waits 3 s for each of the two connections to the follower. */
    @Test
    void closesItsServerWithoutWaitingForStalledConnections(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            RatisMember leader =
                    cluster.findMember(cluster.awaitLeader().name()).orElseThrow();
            cluster.stallConnections(cluster.listFollowers().getFirst());
            assertTimeout(Duration.ofMillis(5_900), leader::closeServer);
        }
    }

    @Test
    void closesAServerWhoseStartHasFailedWithAnUncheckedException(@TempDir Path directory) throws Exception {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            RatisMember member = cluster.findMember("log0").orElseThrow();
            AtomicBoolean failed = new AtomicBoolean();
            interceptConfigurationFile((LogStorage) RatisShutdown.readField(member, "storage"), () -> {
                boolean isAfterStart = StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getClassName().equals(RatisMember.class.getName())
                                        && frame.getMethodName().equals("startServer")));
                if (isAfterStart && !failed.getAndSet(true)) {
                    throw new UncheckedIOException(new IOException("injected failure"));
                }
            });

            member.onFailure("injected restart");

            await().untilTrue(failed);
            cluster.assertConverged();
        }
    }

    private static void interceptConfigurationFile(LogStorage storage, Runnable beforeAccess)
            throws ReflectiveOperationException {
        Field field = LogStorage.class.getDeclaredField("configurationFile");
        field.setAccessible(true);
        StateFile<?> file = (StateFile<?>) field.get(storage);
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    beforeAccess.run();
                    return method.invoke(file.disk(), arguments);
                });
        field.set(storage, new StateFile<>(disk, file.name(), file.formatVersion(), file.type()));
    }

    @Test
    void probesItsDiskWhileNothingIsAppended(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            long index = cluster.getStatus("log0").lastPosition().index();
            await().until(() -> cluster.getStatus("log0").lastPosition().index() > index);
        }
    }

    @Test
    void replacesAStalledConnectionForEntriesWhileHeartbeatsPass(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 100_000);
            cluster.assertConverged();
            cluster.getProxy(cluster.listFollowers().getFirst()).stallBusiestConnection();
            cluster.assertConverged();
        }
    }

    @Test
    void runsAsASingleNode(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            cluster.stopNode("log0");
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    private static void assertFails(CompletableFuture<Long> append, boolean possiblyCommitted) {
        assertThatThrownBy(() -> append.get(60, TimeUnit.SECONDS))
                .cause()
                .isInstanceOfSatisfying(
                        LeadershipLostException.class,
                        failure -> assertThat(failure.isPossiblyCommitted()).isEqualTo(possiblyCommitted));
    }
}
