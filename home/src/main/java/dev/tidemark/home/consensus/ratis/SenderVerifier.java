package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.transport.tls.NodeCertificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Ends a Raft call at the first request whose sender is not the node that the connection's certificate names, or is a removed one. */
record SenderVerifier(Membership membership) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String peerName;
        try {
            peerName = NodeCertificate.getPeerName(
                    Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
        } catch (SSLPeerUnverifiedException e) {
            call.close(Status.UNAUTHENTICATED.withCause(e), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (refused) {
                    return;
                }
                String senderId = getHeader(message).getRequestorId().toStringUtf8();
                boolean isRemoved = membership.getTopology().isRemoved(peerName);
                if (!isRemoved
                        && !senderId.isEmpty()
                        && MemberId.parseId(senderId).node().equals(peerName)) {
                    super.onMessage(message);
                } else {
                    refused = true;
                    String reason = "the certificate of node [" + peerName + "] is not valid "
                            + (isRemoved ? "since its removal" : "for [" + senderId + "]");
                    call.close(Status.PERMISSION_DENIED.withDescription(reason), new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    /** A request of any other type has no sender. */
    private static RaftRpcRequestProto getHeader(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto request -> request.getServerRequest();
            case RequestVoteRequestProto request -> request.getServerRequest();
            case InstallSnapshotRequestProto request -> request.getServerRequest();
            case StartLeaderElectionRequestProto request -> request.getServerRequest();
            default -> RaftRpcRequestProto.getDefaultInstance();
        };
    }
}
