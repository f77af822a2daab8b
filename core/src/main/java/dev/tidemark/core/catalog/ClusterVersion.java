package dev.tidemark.core.catalog;

import java.util.Arrays;

/**
 * The formats and behaviour that every member has, in ascending order. The catalog holds the committed version, which the leader raises
 * and never lowers. Each feature that an earlier build would misread or drop has a predicate here, which its call sites check.
 */
public enum ClusterVersion {
    /** Release 0.3.0, and every stored catalog that names no version. */
    V0_3(1, "0.3"),
    V0_4(2, "0.4"),
    V0_5(3, "0.5"),
    V0_6(4, "0.6");

    /** The lowest version of a node's build and of a catalog that this build writes. The lower ones describe stored data. */
    public static final ClusterVersion MINIMUM = V0_5;

    /** The highest version that this build has. */
    public static final ClusterVersion LATEST = values()[values().length - 1];

    private final int number;
    private final String label;

    ClusterVersion(int number, String label) {
        this.number = number;
        this.label = label;
    }

    /** Returns the number by which a node announces that this is its {@link #LATEST}. Earlier builds can compare it, unlike the name. */
    public int getNumber() {
        return number;
    }

    /** Returns the name that operators see. */
    public String getLabel() {
        return label;
    }

    /** Returns the format version of a stored catalog of this version, which every earlier build refuses. */
    public int getFormatVersion() {
        return number + 2;
    }

    /** Returns whether a rebuild can be paused and estimated. Release 0.5.0 would drop the paused regions from a catalog. */
    public boolean hasRebuildControls() {
        return isAtLeast(V0_6);
    }

    /** Returns whether local rebuilds use partitions, which release 0.5.0 can neither build nor replay. */
    public boolean hasPartitions() {
        return isAtLeast(V0_6);
    }

    /** Returns the label for a build that announces {@code buildNumber}. Release 0.2.0 announces 0. */
    public static String formatNumber(int buildNumber) {
        return Arrays.stream(values())
                .filter(version -> version.number == buildNumber)
                .map(ClusterVersion::getLabel)
                .findFirst()
                .orElse(buildNumber > LATEST.number ? "after " + LATEST.label : "0.2");
    }

    public boolean isAtLeast(ClusterVersion other) {
        return number >= other.number;
    }

    /** Returns whether a stored document may exceed {@code limits.max_document_bytes}. Release 0.5.0 could neither update nor load it. */
    public boolean allowsOversizedDocuments() {
        return isAtLeast(V0_6);
    }

    /** Returns whether an external version may have the origin {@code INEXACT_PUT}, which release 0.5.0 cannot decode. */
    public boolean hasInexactOrigin() {
        return isAtLeast(V0_6);
    }
}
