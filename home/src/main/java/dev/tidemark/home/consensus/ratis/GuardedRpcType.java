package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.RaftTimeouts;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's gRPC transport with a {@link MemberGuard} on both directions. A server interceptor would not do, because it
 * cannot stop the member's own campaign. Public because Ratis instantiates it by name.
 */
public final class GuardedRpcType implements RpcType {
    private static final String HOOKS_PARAMETER = "tidemark.hooks";

    /**
     * What the transport needs from its member. {@code voteObserver} receives each outgoing vote request, and returns the
     * action for its end. {@code isSkippedVoter} tests a node name.
     */
    record Hooks(
            MemberGuard guard,
            Function<RequestVoteRequestProto, Runnable> voteObserver,
            Predicate<String> isSkippedVoter,
            FollowerAppender.Observer appenderObserver,
            RaftTimeouts timeouts) {
        void addTo(Parameters parameters) {
            parameters.put(HOOKS_PARAMETER, this, Hooks.class);
        }
    }

    @Override
    public String name() {
        return GuardedRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        Hooks hooks = Objects.requireNonNull(parameters.get(HOOKS_PARAMETER, Hooks.class));
        return new GrpcFactory(parameters) {
            @Override
            public GrpcServices newRaftServerRpc(RaftServer server) {
                RaftServer guardedServer = createProxy(
                        RaftServer.class,
                        new InboundHandler(
                                server, hooks.guard(), hooks.timeouts().getConfiguredElectionTimeout()));
                return createProxy(
                        GrpcServices.class, new OutboundHandler(super.newRaftServerRpc(guardedServer), hooks));
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                RatisConfiguration.configureAppender(
                        server.getRaftServer().getProperties(),
                        hooks.timeouts().getRoundTrip(RaftPeers.getNode(follower.getId())));
                AppendWindow window = new AppendWindow(hooks.timeouts());
                LeaderState observedState = createProxy(LeaderState.class, new ReplyHandler(state, window));
                return new FollowerAppender(server, observedState, follower, window, hooks.appenderObserver());
            }
        };
    }

    /** Returns the gRPC services behind the guard of {@code server}. */
    static GrpcServicesImpl getServices(RaftServer server) {
        return (GrpcServicesImpl) ((OutboundHandler) Proxy.getInvocationHandler(server.getServerRpc())).services();
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static @Nullable Object forwardCall(Object target, Method method, Object @Nullable [] arguments)
            throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    /** Serves the protocol between members. Ratis's client and admin services share the port, and are refused. */
    private record InboundHandler(RaftServer server, MemberGuard guard, Duration leaderTimeout)
            implements InvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
            if (arguments == null) {
                return forwardCall(server, method, null);
            }
            switch (arguments[0]) {
                case AppendEntriesRequestProto request -> {
                    return guard.appendEntries(server, request);
                }
                case RequestVoteRequestProto request -> {
                    return request.getCandidateTerm() == VoteConnections.PROBE_TERM
                            ? RequestVoteReplyProto.getDefaultInstance()
                            : requestVote(request);
                }
                case InstallSnapshotRequestProto request -> guard.checkInstallSnapshot(request);
                case StartLeaderElectionRequestProto request -> guard.checkRecipient(request.getServerRequest());
                default -> throw new UnsupportedOperationException(method.getName() + " is not served");
            }
            return forwardCall(server, method, arguments);
        }

        /** The leader's silence counts without the round trip, so that a distant voter agrees as soon as a near candidate campaigns. */
        private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
            guard.checkRecipient(request.getServerRequest());
            if (request.getPreVote() && guard.isLeaderSilent(leaderTimeout)) {
                LeaderWatchdog.forgetLeader(server.getDivision(RaftGroupId.valueOf(
                        request.getServerRequest().getRaftGroupId().getId())));
            }
            return guard.requestVote(server, request);
        }
    }

    /** Ratis's appender passes each reply to the leader's state, and to no method that a subclass can override. */
    private record ReplyHandler(LeaderState state, AppendWindow window) implements InvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
            if (arguments != null
                    && arguments[arguments.length - 1] instanceof AppendEntriesReplyProto reply
                    && !reply.getIsHearbeat()) {
                window.recordReply(
                        reply.getServerReply().getCallId(),
                        reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS,
                        System.nanoTime());
            }
            return forwardCall(state, method, arguments);
        }
    }

    private record OutboundHandler(GrpcServices services, Hooks hooks) implements InvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
            return arguments != null && arguments[0] instanceof RequestVoteRequestProto request
                    ? requestVote(request)
                    : forwardCall(services, method, arguments);
        }

        private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
            Runnable onVoteEnded = hooks.voteObserver().apply(request);
            hooks.guard().checkCandidate(request);
            RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
            // A candidate that is refused by one voter would wait a whole timeout for a paused one.
            if (hooks.isSkippedVoter().test(MemberId.parseId(voter.toString()).node())) {
                throw new IOException(voter + " is not responsive");
            }
            try {
                RequestVoteReplyProto reply = VoteConnections.requestVote(services, request);
                hooks.guard().checkVoteReply(request);
                return reply;
            } finally {
                onVoteEnded.run();
            }
        }
    }
}
