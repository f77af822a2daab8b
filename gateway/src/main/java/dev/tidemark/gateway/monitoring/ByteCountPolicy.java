package dev.tidemark.gateway.monitoring;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.access.Access;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which byte counts a role may see. A source is compressed with its hidden values, so its size confirms a guess of them that an
 * update has put into a visible field. Rounding would not end that, because a writer can repeat the guess. Thread-safe.
 */
public final class ByteCountPolicy {
    /** A sample, or its HELP or TYPE line. */
    private static final Pattern BYTE_METRIC_LINE = Pattern.compile("(# \\w+ )?(\\w*_bytes\\w*)");

    /** Alerts need these, and their steps and their own variation are far larger than a record. */
    private static final Pattern ROUNDED_METRIC_NAME = Pattern.compile("disk_free_bytes|jvm_memory_used_bytes");

    private static final Pattern CAPACITY_METRIC_NAME =
            Pattern.compile("disk_total_bytes|jvm_memory_(max|committed)_bytes");

    private static final MathContext ROUNDING = new MathContext(2, RoundingMode.DOWN);

    private final RegionWaiter waiter;

    /** As of the last read point, so that monitoring works without one. */
    private volatile boolean mayHideFields = true;

    public ByteCountPolicy(RegionWaiter waiter) {
        this.waiter = waiter;
    }

    /** Returns whether {@code role} may see the size of {@code index}. */
    public static boolean allowsIndexSize(Access role, IndexMetadata index) {
        return role == Access.ADMIN || !hidesFields(index);
    }

    /** Returns whether {@code role} may see the counts to which every index contributes. It waits at most a second, and never fails. */
    public CompletableFuture<Boolean> allowsSharedCounts(Access role) {
        if (role == Access.ADMIN) {
            return CompletableFuture.completedFuture(true);
        }
        return waiter.limitProbe(waiter.fetchReadPoint().thenApply(point -> {
                    mayHideFields = hidesFields(point.catalog());
                    return true;
                }))
                .handle((_, _) -> !mayHideFields);
    }

    /** The log still has the records of a deleted index. */
    private static boolean hidesFields(Catalog catalog) {
        return Stream.concat(
                        catalog.indexes().stream(),
                        catalog.deletedIndexes().stream().map(DeletedIndex::index))
                .anyMatch(ByteCountPolicy::hidesFields);
    }

    private static boolean hidesFields(IndexMetadata index) {
        return index.generations().stream()
                .anyMatch(generation -> Schema.of(generation.layout()).hidesFields());
    }

    /** Returns {@code metrics}, which have the Prometheus text format, without their exact byte counts. */
    static String redactMetrics(String metrics) {
        return metrics.lines().map(ByteCountPolicy::redactLine).collect(Collectors.joining());
    }

    private static String redactLine(String line) {
        Matcher matcher = BYTE_METRIC_LINE.matcher(line);
        if (!matcher.lookingAt()
                || CAPACITY_METRIC_NAME.matcher(matcher.group(2)).matches()) {
            return line + "\n";
        }
        if (!ROUNDED_METRIC_NAME.matcher(matcher.group(2)).matches()) {
            return "";
        }
        int valueStart = line.lastIndexOf(' ') + 1;
        String value = line.substring(valueStart);
        return line.startsWith("#") || value.equals("NaN")
                ? line + "\n"
                : line.substring(0, valueStart) + new BigDecimal(value, ROUNDING).toPlainString() + "\n";
    }
}
