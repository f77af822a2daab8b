package dev.tidemark.rig.workload;

import dev.tidemark.core.config.Units;
import dev.tidemark.rig.workload.SearchQuery.Kind;
import dev.tidemark.rig.workload.SearchQuery.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a search workload.
 *
 * @param kind the only query class, or null for all classes of {@code workload} in their shares
 * @param uniqueOnly whether it has only queries that never repeat
 * @param rateRatio the fraction of the search rate at which it runs
 */
public record SearchMix(
        String name, Workload workload, @Nullable Kind kind, boolean uniqueOnly, double rateRatio) {
    public static final SearchMix NONE = new SearchMix("none", Workload.STANDARD, null, false, 0);
    public static final SearchMix STANDARD = createForWorkload(Workload.STANDARD, false);
    public static final SearchMix UNIQUE = createForWorkload(Workload.STANDARD, true);

    /** A rare class can be expensive, so by itself it runs at no more than this multiple of its rate in the mix. */
    private static final double MAX_CLASS_RATE_FACTOR = 5;

    public static SearchMix createForWorkload(Workload workload, boolean uniqueOnly) {
        return new SearchMix(
                formatName(workload == Workload.STANDARD ? "" : "marketplace/", uniqueOnly),
                workload,
                null,
                uniqueOnly,
                1);
    }

    public static SearchMix createForClass(Kind kind, boolean uniqueOnly) {
        return new SearchMix(
                formatName(kind.getLabel() + "/", uniqueOnly),
                kind.workload,
                kind,
                uniqueOnly,
                Math.min(1, MAX_CLASS_RATE_FACTOR * kind.percent / 100));
    }

    private static String formatName(String prefix, boolean uniqueOnly) {
        return prefix + (uniqueOnly ? "unique" : "mix");
    }

    /** Parses the name of a mix, optionally followed by {@code @} and a ratio that multiplies its rate. */
    public static SearchMix parseName(String name) {
        String[] parts = name.split("@", 2);
        SearchMix mix = findMix(parts[0]);
        return parts.length == 1
                ? mix
                : new SearchMix(
                        name, mix.workload, mix.kind, mix.uniqueOnly, mix.rateRatio * Units.parseRatio(parts[1]));
    }

    private static SearchMix findMix(String name) {
        List<SearchMix> mixes = new ArrayList<>(List.of(NONE));
        for (Workload workload : Workload.values()) {
            mixes.addAll(List.of(createForWorkload(workload, false), createForWorkload(workload, true)));
        }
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
