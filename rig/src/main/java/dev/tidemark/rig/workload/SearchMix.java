package dev.tidemark.rig.workload;

import dev.tidemark.rig.workload.SearchQuery.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the search workload.
 *
 * @param kind the only query class, or null for all classes in their standard shares
 * @param uniqueOnly whether it has only queries that never repeat
 * @param rateRatio the fraction of the search rate at which it runs
 */
public record SearchMix(String name, @Nullable Kind kind, boolean uniqueOnly, double rateRatio) {
    public static final SearchMix NONE = new SearchMix("none", null, false, 0);
    public static final SearchMix STANDARD = new SearchMix("mix", null, false, 1);
    public static final SearchMix UNIQUE = new SearchMix("unique", null, true, 1);

    /** A rare class can be expensive, so by itself it runs at no more than this multiple of its standard rate. */
    private static final double MAX_CLASS_RATE_FACTOR = 5;

    public static SearchMix createForClass(Kind kind, boolean uniqueOnly) {
        return new SearchMix(
                kind.getLabel() + "/" + (uniqueOnly ? UNIQUE : STANDARD).name,
                kind,
                uniqueOnly,
                Math.min(1, MAX_CLASS_RATE_FACTOR * kind.percent / 100));
    }

    public static SearchMix parseName(String name) {
        List<SearchMix> mixes = new ArrayList<>(List.of(NONE, STANDARD, UNIQUE));
        for (Kind kind : Kind.values()) {
            mixes.addAll(List.of(createForClass(kind, false), createForClass(kind, true)));
        }
        return mixes.stream()
                .filter(mix -> mix.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown search mix [" + name + "]; expected one of "
                        + mixes.stream().map(SearchMix::name).toList()));
    }
}
