package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** No pool bounds the compilation of synonyms, so it must be small beside the pools. */
class SynonymHeapTest {
    private static final int RULE_COUNT = 100_000;

    @Test
    void compilesManyRulesInASmallHeap() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx72m",
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SynonymHeapTest.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) {
        ObjectNode analysis = Json.MAPPER.createObjectNode();
        ObjectNode filter = analysis.putObject("filter").putObject("synonyms").put("type", "synonym_graph");
        ArrayNode rules = filter.putArray("synonyms");
        Random random = new Random(1);
        for (int i = 0; i < RULE_COUNT; i++) {
            rules.add(Stream.generate(() -> Long.toString(random.nextLong(1L << 36), Character.MAX_RADIX))
                    .limit(3)
                    .collect(Collectors.joining(", ")));
        }
        ObjectNode analyzer = analysis.putObject("analyzer").putObject("search").put("tokenizer", "standard");
        analyzer.putArray("filter").add("synonyms");

        new Analyzers(analysis, Layout.CURRENT_INDEXING_VERSION)
                .getAnalyzer("search")
                .close();
    }
}
