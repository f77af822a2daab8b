package dev.tidemark.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The unit of the wire protocol. Layout: header length (int), body length (int), the header fields in the order of
 * the components, and the body. A string is a length byte and UTF-8.
 *
 * @param path the source, the forwarders and the destination
 * @param hopIndex the index in {@code path} of the node that receives the frame next
 * @param type the simple class name of a message or request
 */
record Frame(
        Kind kind,
        long callId,
        Role sourceRole,
        Role destinationRole,
        int hopIndex,
        List<String> path,
        String type,
        byte[] body) {
    static final int PREFIX_BYTES = 2 * Integer.BYTES;
    static final int MAX_HEADER_BYTES = 4096;
    static final Frame PING = createUnrouted(Kind.PING, new byte[0]);
    static final Frame PONG = createUnrouted(Kind.PONG, new byte[0]);

    /** An upper bound of a typical header, and of the heap that a frame takes beside its body. */
    private static final int OVERHEAD_BYTES = 192;

    // The index is the wire code, so both lists only ever grow at the end.
    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final List<Role> ROLES = List.of(Role.LOG, Role.RELAY, Role.INDEX, Role.GATEWAY);

    enum Kind {
        HANDSHAKE,
        PING,
        PONG,
        MESSAGE,
        CHANNEL_MESSAGE,
        REQUEST,
        RESPONSE,
        /** The handler failed; the body is an {@code ApiError}. */
        FAILURE,
        /** No handler received the request; the body is the reason in UTF-8. */
        REJECTION,
        /** The body names the sender's required {@code ClusterVersion}. */
        CLUSTER_VERSION
    }

    /** Creates a frame that concerns one connection only. */
    static Frame createUnrouted(Kind kind, byte[] body) {
        return new Frame(kind, 0, Role.LOG, Role.LOG, 0, List.of(), "", body);
    }

    /** Creates a frame that is still at its source. */
    static Frame createRouted(Kind kind, long callId, Address source, Address destination, String type, byte[] body) {
        List<String> path = new ArrayList<>(destination.via().size() + 2);
        path.add(source.node());
        path.addAll(destination.via());
        path.add(destination.node());
        return new Frame(kind, callId, source.role(), destination.role(), 0, path, type, body);
    }

    /** Creates an empty frame that returns from this frame's current hop to its source. */
    Frame createReplyHeader() {
        List<String> reversePath = path.subList(0, hopIndex + 1).reversed();
        return new Frame(
                Kind.RESPONSE,
                callId,
                /* sourceRole= */ destinationRole,
                /* destinationRole= */ sourceRole,
                0,
                reversePath,
                "",
                new byte[0]);
    }

    Frame withContent(Kind newKind, byte[] newBody) {
        return new Frame(newKind, callId, sourceRole, destinationRole, hopIndex, path, type, newBody);
    }

    Frame advanceHop() {
        return new Frame(kind, callId, sourceRole, destinationRole, hopIndex + 1, path, type, body);
    }

    String getCurrentNode() {
        return path.get(hopIndex);
    }

    boolean isReply() {
        return kind == Kind.RESPONSE || kind == Kind.FAILURE || kind == Kind.REJECTION;
    }

    boolean isAtDestination() {
        return hopIndex == path.size() - 1;
    }

    /** Returns the source, with the reverse route. */
    Address getSender() {
        List<String> via = path.size() == 2
                ? List.of()
                : List.copyOf(path.subList(1, path.size() - 1).reversed());
        return new Address(path.getFirst(), sourceRole, via);
    }

    /** Returns the size with which the frame counts against a queue's limit. */
    int estimateSize() {
        return OVERHEAD_BYTES + body.length;
    }

    void writeTo(ByteBuf output) {
        int start = output.writerIndex();
        output.writeInt(0).writeInt(body.length);
        output.writeByte(KINDS.indexOf(kind)).writeLong(callId);
        output.writeByte(ROLES.indexOf(sourceRole)).writeByte(ROLES.indexOf(destinationRole));
        output.writeByte(hopIndex).writeByte(path.size());
        for (String node : path) {
            writeString(output, node);
        }
        writeString(output, type);
        output.setInt(start, output.writerIndex() - start - PREFIX_BYTES);
        output.writeBytes(body);
    }

    /** Throws a {@link RuntimeException} if {@code header} is malformed. */
    static Frame parseFrame(ByteBuffer header, byte[] body) {
        Kind kind = KINDS.get(header.get());
        long callId = header.getLong();
        Role sourceRole = ROLES.get(header.get());
        Role destinationRole = ROLES.get(header.get());
        int hopIndex = header.get();
        String[] path = new String[header.get()];
        for (int i = 0; i < path.length; i++) {
            path[i] = readString(header);
        }
        return new Frame(kind, callId, sourceRole, destinationRole, hopIndex, List.of(path), readString(header), body);
    }

    private static void writeString(ByteBuf output, String text) {
        output.writeByte(ByteBufUtil.utf8Bytes(text)).writeCharSequence(text, UTF_8);
    }

    private static String readString(ByteBuffer input) {
        byte[] bytes = new byte[Byte.toUnsignedInt(input.get())];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }
}
