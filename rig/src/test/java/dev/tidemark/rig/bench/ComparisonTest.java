package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.SearchQuery.Workload;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class ComparisonTest {
    @Test
    void printsRatiosOnlyIfNoServerWasSaturated() {
        assertThat(formatReport(0, 9)).containsPattern("400.0 +3,000.0 +7.5").doesNotContain("saturated");
        assertThat(formatReport(0, 850))
                .contains("No ratios, because opensearch was saturated", "850.0 ms")
                .containsPattern("400.0 +3,000.0 *\n");
        assertThat(formatReport(12, 9)).contains("12 requests failed").doesNotContain("7.5");
    }

    private static String formatReport(int failureCount, int medianMillis) {
        String json = """
                {"tidemark": {"searches": {"mix": {"cpu_us": 400, "latency": {"p50_ms": 5}}}},
                 "opensearch": {"failed_requests": %d, "searches": {"mix": {"cpu_us": 3000, "latency": {"p50_ms": %d}}}}}
                """.formatted(failureCount, medianMillis);
        StringWriter text = new StringWriter();
        Comparison.printReport((ObjectNode) Json.MAPPER.readTree(json), Workload.STANDARD, new PrintWriter(text));
        return text.toString();
    }
}
