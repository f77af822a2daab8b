package org.apache.ratis.server.impl;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ServerInterface;

/**
 * Lets an election change the term, vote or role only under the server's monitor, and only while it is the current election.
 * Ratis 3.3.0 locks an adapter of the server instead (RATIS-2761), and locks nothing between counting the votes and becoming the
 * leader. This class is in Ratis's package because the types that it needs are package-private. It ignores Ratis's request to pause
 * elections, which no log node sends.
 */
public final class LockingRoleInfo extends RoleInfo {
    private static final Set<String> MUTATING_METHOD_NAMES = Set.of("initElection", "rejected", "changeToLeader");

    private final AtomicReference<LeaderElection> leaderElection = new AtomicReference<>();

    private LockingRoleInfo(RaftPeerId id) {
        super(id);
    }

    /** Replaces the role of {@code division}, which must not have started. */
    public static void replaceRole(RaftServer.Division division) {
        try {
            Field field = RaftServerImpl.class.getDeclaredField("role");
            field.setAccessible(true);
            field.set(division, new LockingRoleInfo(division.getId()));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set RaftServerImpl.role in this version of Ratis", e);
        }
    }

    /** The caller holds the monitor of {@code server}. */
    @Override
    void startLeaderElection(RaftServerImpl server, boolean force) {
        ServerInterface adapter = ServerInterface.get(server);
        // A forced election calls initElection during its construction, when both references are null.
        AtomicReference<LeaderElection> election = new AtomicReference<>();
        InvocationHandler handler = (_, method, arguments) -> {
            if (!MUTATING_METHOD_NAMES.contains(method.getName())) {
                return invokeMethod(adapter, method, arguments);
            }
            synchronized (server) {
                if (!Objects.equals(election.get(), leaderElection.get())) {
                    // An election that has been shut down ignores any exception, and ends its thread.
                    throw new CancellationException(election.get() + " has ended before " + method.getName());
                }
                return invokeMethod(adapter, method, arguments);
            }
        };
        ServerInterface lockingAdapter = (ServerInterface) Proxy.newProxyInstance(
                ServerInterface.class.getClassLoader(), new Class<?>[] {ServerInterface.class}, handler);
        election.set(LeaderElection.newInstance(lockingAdapter, force));
        leaderElection.set(election.get());
        election.get().start();
    }

    @Override
    CompletableFuture<Void> shutdownLeaderElection() {
        LeaderElection election = leaderElection.getAndSet(null);
        return election == null ? CompletableFuture.completedFuture(null) : election.shutdown();
    }

    private static Object invokeMethod(ServerInterface adapter, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(adapter, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
