package dev.tidemark.rig.workload;

import java.util.SplittableRandom;

/** Derives independent random streams from one seed. */
public final class Seeds {
    private Seeds() {}

    public static SplittableRandom createRandom(long seed, long... keys) {
        long state = new SplittableRandom(seed).nextLong();
        for (long key : keys) {
            state = new SplittableRandom(state ^ key).nextLong();
        }
        return new SplittableRandom(state);
    }
}
