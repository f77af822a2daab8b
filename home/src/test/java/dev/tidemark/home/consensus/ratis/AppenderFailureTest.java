package dev.tidemark.home.consensus.ratis;

import static dev.tidemark.home.consensus.member.LogCluster.await;

import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.member.LogCluster;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class AppenderFailureTest {
    @Test
    void admitsAnEmptiedNodeWhoseAppenderHasFailed(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            String follower = cluster.listFollowers().getFirst();
            cluster.killNode(follower);
            cluster.wipeDisk(follower);
            cluster.isolateNode(follower);
            int port = cluster.startNode(follower).context().node().raftPort();
            cluster.getProxy(follower).setTargetPort(0);
            cluster.healPartition();

            failAppender(cluster, follower);
            cluster.getProxy(follower).setTargetPort(port);

            cluster.assertConverged();
        }
    }

    @Test
    void startsAnotherTermAfterTheAppenderOfAMemberHasFailed(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(10, 8);
            long term = cluster.awaitLeader().state().ledTerm;

            failAppender(cluster, cluster.listFollowers().getFirst());

            await().until(() -> cluster.awaitLeader().state().ledTerm > term);
            cluster.assertConverged();
        }
    }

    /** Makes the leader's appender for the current id of {@code node} throw an exception, and waits until it has. */
    private static void failAppender(LogCluster cluster, String node) {
        AtomicBoolean failed = new AtomicBoolean();
        await().until(() -> {
            Optional<FollowerAppender> appender = findAppender(cluster, cluster.getMemberId(node));
            if (appender.isPresent()) {
                injectFailure(appender.get(), failed);
            }
            return failed.get();
        });
    }

    private static Optional<FollowerAppender> findAppender(LogCluster cluster, MemberId follower) {
        return cluster.findMember(cluster.awaitLeader().name()).stream()
                .flatMap(member -> ((Set<?>) RatisShutdown.readField(member, "appenders")).stream())
                .map(FollowerAppender.class::cast)
                .filter(appender -> appender.getFollowerId().toString().equals(follower.toString()))
                .findAny();
    }

    private static void injectFailure(FollowerAppender appender, AtomicBoolean failed)
            throws ReflectiveOperationException {
        Field field = FollowerAppender.class.getDeclaredField("observer");
        field.setAccessible(true);
        if (field.get(appender) instanceof RatisMember member) {
            Class<?> type = field.getType();
            field.set(
                    appender,
                    Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                        if (method.getName().equals("onRequestCreated") && !failed.getAndSet(true)) {
                            throw new IllegalStateException("injected failure");
                        }
                        return method.invoke(member, arguments);
                    }));
        }
    }
}
