package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Units;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The index settings {@code search.slowlog.threshold.query.warn} and {@code .info}. {@link Long#MAX_VALUE} disables a level. */
public record SlowLogThresholds(long warnNanos, long infoNanos) {
    /** The top-level setting, which holds nothing else. */
    public static final String ROOT_KEY = "search";

    public static SlowLogThresholds readThresholds(Layout layout) {
        return readThresholds(Layouts.parseObject(layout.settingsJson()).get(ROOT_KEY));
    }

    static SlowLogThresholds readThresholds(@Nullable JsonNode search) {
        return new SlowLogThresholds(readNanos(search, "warn"), readNanos(search, "info"));
    }

    private static long readNanos(@Nullable JsonNode search, String level) {
        String text = search == null
                ? "-1"
                : search.at("/slowlog/threshold/query/" + level).asString("-1");
        try {
            return text.equals("-1") ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(Units.parseDuration(text));
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument(
                    "invalid [index.search.slowlog.threshold.query." + level + "]: " + e.getMessage());
        }
    }
}
