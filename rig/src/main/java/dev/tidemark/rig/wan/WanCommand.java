package dev.tidemark.rig.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/**
 * Changes the traffic from {@code sourceRegion} to {@code targetRegion}, and the reverse traffic unless {@code oneWay}.
 *
 * @param bitsPerSecond the new cap, for {@link Action#LIMIT}
 * @param loss the new losses, for {@link Action#LOSE}
 */
public record WanCommand(
        Action action, String sourceRegion, String targetRegion, boolean oneWay, long bitsPerSecond, Loss loss) {
    /** Matches every region. */
    public static final String ANY_REGION = "*";

    static final String ACKNOWLEDGEMENT = "applied";
    static final int TIMEOUT_MILLIS = 30_000;

    public enum Action {
        CUT,
        HEAL,
        LIMIT,
        LOSE,
        /** Adds the links and routes that the configuration has gained. */
        RELOAD
    }

    /**
     * The packets that a link loses.
     *
     * @param packetRatio the share that is lost at random
     * @param queueMicros one that would wait in the queue for longer is lost; 0 for no such limit
     */
    public record Loss(double packetRatio, long queueMicros) {
        static final Loss NONE = new Loss(0, 0);
    }

    public WanCommand(Action action, String sourceRegion, String targetRegion, boolean oneWay, long bitsPerSecond) {
        this(action, sourceRegion, targetRegion, oneWay, bitsPerSecond, Loss.NONE);
    }

    /** Sends the command to a running emulator, and returns once it is in effect. */
    public void sendTo(int controlPort) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), controlPort)) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write(Json.MAPPER.writeValueAsBytes(this));
            socket.shutdownOutput();
            String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
            if (!reply.equals(ACKNOWLEDGEMENT)) {
                throw new IOException("the WAN emulator did not apply " + this);
            }
        }
    }

    boolean appliesTo(String source, String target) {
        return matchesDirection(source, target) || (!oneWay && matchesDirection(target, source));
    }

    private boolean matchesDirection(String source, String target) {
        return (sourceRegion.equals(ANY_REGION) || sourceRegion.equals(source))
                && (targetRegion.equals(ANY_REGION) || targetRegion.equals(target));
    }
}
