package dev.tidemark.home.consensus;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The Raft identity of a log node. A node takes a new one whenever it cannot honor the promises of the last. */
public record MemberId(String node, String suffix) {
    public static MemberId generateId(String node, RandomGenerator random) {
        return new MemberId(node, HexFormat.of().toHexDigits(random.nextLong()));
    }

    public static MemberId parseId(String text) {
        int separatorIndex = text.lastIndexOf('_');
        return new MemberId(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
    }

    @Override
    public String toString() {
        return node + "_" + suffix;
    }
}
