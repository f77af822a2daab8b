package dev.tidemark.tools;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Formats successive answers to {@code GET /{index}/_rebuild} as one line per region. Not thread-safe. */
public final class RebuildProgress {
    private static final long RATE_INTERVAL_NANOS = 2_000_000_000;

    private record Sample(long nanos, long documentCount, double documentsPerSecond) {}

    private final Map<String, Sample> samplesByRegion = new HashMap<>();

    public List<String> formatRegions(JsonNode status) {
        List<String> lines = new ArrayList<>();
        status.path("regions").forEachEntry((name, region) -> lines.add(formatRegion(name, region)));
        return lines;
    }

    private String formatRegion(String name, JsonNode region) {
        String state = region.path("state").asString("");
        long doneCount = region.path("documents_done").asLong(0);
        long totalCount = region.path("documents_total").asLong(0);
        boolean complete = state.equals("ready") || state.equals("active");
        String line = "%-10s %s %-8s %,d of %,d documents"
                .formatted(
                        name,
                        LiveDisplay.formatBar(complete ? 1 : (double) doneCount / Math.max(1, totalCount)),
                        state,
                        doneCount,
                        totalCount);
        if (!state.equals("building")) {
            return line;
        }
        JsonNode etaMillis = region.path("eta_ms");
        long seconds = Math.ceilDiv(etaMillis.asLong(0), 1000);
        return line
                + ", %,.0f/s".formatted(updateRate(name, doneCount))
                + (etaMillis.isNumber() ? ", %d:%02d left".formatted(seconds / 60, seconds % 60) : "");
    }

    private double updateRate(String region, long documentCount) {
        long nanos = System.nanoTime();
        Sample last = samplesByRegion.computeIfAbsent(region, _ -> new Sample(nanos, documentCount, 0));
        if (nanos - last.nanos() < RATE_INTERVAL_NANOS) {
            return last.documentsPerSecond();
        }
        double rate = Math.max(0, documentCount - last.documentCount()) * 1e9 / (nanos - last.nanos());
        samplesByRegion.put(region, new Sample(nanos, documentCount, rate));
        return rate;
    }
}
