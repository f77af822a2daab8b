package dev.tidemark.rig.wan;

import java.util.List;

/**
 * The configuration of a WAN emulator. Every port is on the loopback address.
 *
 * @param links one for each pair of regions
 */
public record WanSpec(int controlPort, List<Link> links, List<Route> routes) {
    /** {@code bitsPerSecond} caps each direction; 0 means no cap. */
    public record Link(String region, String otherRegion, long roundTripMicros, long bitsPerSecond) {}

    /** Nodes of {@code sourceRegion} connect to {@code listenPort} to reach {@code targetPort}. */
    public record Route(int listenPort, String sourceRegion, String targetRegion, int targetPort) {}
}
