package dev.tidemark.rig.audit;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * One fault, with its target resolved.
 *
 * @param nodes the nodes that it stops
 * @param peer for a fault of one link, the region at its other end; otherwise empty
 * @param seed chooses the damage to files
 */
record Fault(Kind kind, String region, List<String> nodes, String peer, Duration duration, long seed) {
    enum Kind {
        KILL,
        PAUSE,
        LONG_PAUSE,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_FILE,
        TORN_WRITE,
        FULL_DISK,
        CUT,
        CUT_OUTBOUND,
        CUT_INBOUND,
        FLAP,
        KILL_REGION,
        KILL_CUT_REGION;

        boolean damagesDisk() {
            return this == EMPTY_DISK || this == OLD_DISK || this == CORRUPT_FILE || this == TORN_WRITE;
        }

        boolean cutsLinks() {
            return this == CUT
                    || this == CUT_OUTBOUND
                    || this == CUT_INBOUND
                    || this == FLAP
                    || this == KILL_CUT_REGION;
        }

        boolean killsRegion() {
            return this == KILL_REGION || this == KILL_CUT_REGION;
        }
    }

    boolean cutsLink(String first, String second) {
        return kind.cutsLinks()
                && ((region.equals(first) && (peer.isEmpty() || peer.equals(second)))
                        || (region.equals(second) && (peer.isEmpty() || peer.equals(first))));
    }

    /** Returns whether the two faults need the same controls, or lose more disks than a region survives. */
    boolean conflictsWith(Fault other) {
        return nodes.stream().anyMatch(other.nodes::contains)
                || (kind.cutsLinks() && other.kind.cutsLinks())
                || (kind.damagesDisk() && other.kind.damagesDisk() && region.equals(other.region));
    }

    @Override
    public String toString() {
        String target = nodes.size() == 1 ? nodes.getFirst() : peer.isEmpty() ? region : region + "/" + peer;
        return kind.name().toLowerCase(Locale.ROOT) + " " + target + " " + duration.toSeconds() + "s";
    }
}
