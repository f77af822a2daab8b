package dev.tidemark.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.MemberVersions;
import io.netty.buffer.ByteBuf;
import java.util.Optional;

/**
 * Admits the frames of one connection only while the peer's build has the required cluster version. It announces that version ahead of
 * the frames, so a node requires it before it receives anything that depends on it, even data that it forwards undecoded. Confined to
 * the channel's thread.
 */
final class VersionGate {
    private final MemberVersions versions;
    private final String peerName;
    private final int peerBuildNumber;
    private ClusterVersion announcedVersion = ClusterVersion.V0_3;

    VersionGate(MemberVersions versions, String peerName, int peerBuildNumber) {
        this.versions = versions;
        this.peerName = peerName;
        this.peerBuildNumber = peerBuildNumber;
    }

    /** Returns why the connection must close, if it must. */
    Optional<String> findRefusal() {
        ClusterVersion lowestVersion = versions.getLowestPeerVersion();
        if (peerBuildNumber >= lowestVersion.getNumber()) {
            return Optional.empty();
        }
        String remedy = peerBuildNumber < ClusterVersion.MINIMUM.getNumber()
                ? "a rolling upgrade to this release starts from cluster version " + ClusterVersion.MINIMUM.getLabel()
                        + ", so first upgrade every node to that release, or stop them all and upgrade them together"
                : "upgrade that node";
        return Optional.of("cluster version mismatch: the cluster requires version " + lowestVersion.getLabel()
                + ", but node [" + peerName + "] runs a build of version "
                + ClusterVersion.formatNumber(peerBuildNumber)
                + "; " + remedy);
    }

    /** Returns whether a frame may follow in {@code buffer}. Call it after the frame has left the queue, so that it covers the frame's content. */
    boolean prepareWrite(ByteBuf buffer) {
        ClusterVersion requiredVersion = versions.getRequiredVersion();
        if (findRefusal().isPresent()) {
            return false;
        }
        if (announcedVersion != requiredVersion) {
            Frame.createUnrouted(
                            Frame.Kind.CLUSTER_VERSION, requiredVersion.name().getBytes(UTF_8))
                    .writeTo(buffer);
            announcedVersion = requiredVersion;
        }
        return true;
    }

    void acceptAnnouncement(Frame frame) {
        versions.raiseRequiredVersion(ClusterVersion.valueOf(new String(frame.body(), UTF_8)));
    }
}
