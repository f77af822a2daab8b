package dev.tidemark.transport.netty;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of messages, records and Raft entries that a build writes, and the range that it reads. One release learns to
 * read a version, and only a later one writes it, so that consecutive releases can run in one cluster.
 */
record ProtocolVersions(int written, int oldestRead, int newestRead) {
    static final ProtocolVersions CURRENT = new ProtocolVersions(5, 5, 5);

    private static final Pattern TEXT = Pattern.compile("tidemark/(\\d{1,9})/(\\d{1,9})-(\\d{1,9})");

    /** Throws {@link IllegalArgumentException} unless this node and the one of {@code peerText} read each other. */
    void checkCompatible(String peerText) {
        Matcher matcher = TEXT.matcher(peerText);
        if (matcher.matches()) {
            ProtocolVersions peer = new ProtocolVersions(
                    Integer.parseInt(matcher.group(1)),
                    Integer.parseInt(matcher.group(2)),
                    Integer.parseInt(matcher.group(3)));
            if (readsVersion(peer.written) && peer.readsVersion(written)) {
                return;
            }
        }
        throw new IllegalArgumentException("protocol mismatch: expected a version that is compatible with [" + toText()
                + "], got [" + peerText + "]");
    }

    private boolean readsVersion(int version) {
        return version >= oldestRead && version <= newestRead;
    }

    String toText() {
        return "tidemark/" + written + "/" + oldestRead + "-" + newestRead;
    }
}
