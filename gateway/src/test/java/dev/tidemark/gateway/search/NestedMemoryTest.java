package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class NestedMemoryTest {
    private static final String PROPERTIES =
            "'variants': {'type': 'nested', 'properties': {'sku': {'type': 'keyword'}, 'size': {'type': 'keyword'}}}";
    private static final String SMALL_SOURCE = "{'variants': [{'sku': 'a', 'size': 'M'}]}";

    private static String joinElements(int count, IntFunction<String> element) {
        return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(","));
    }

    /** Two clauses need the objects, and not only the postings. */
    private static String createQuery(String skuQuery) {
        return "{'nested': {'path': 'variants', 'query': {'bool': {'filter': [{'term': {'variants.size': 'M'}}, "
                + skuQuery + "]}}}}";
    }

    /** A buffer for each clause would take 3 GB, which exceeds the heap of this test. */
    @Test
    void clausesShareTheBufferOfTheLargestValue() throws IOException {
        String largeSource =
                "{'variants': [" + joinElements(1000, i -> "{'sku': '" + i + "x".repeat(15_000) + "'}") + "]}";
        String filters = joinElements(200, i -> createQuery("{'terms': {'variants.sku': ['a', '" + i + "']}}"));
        String[] sources = IntStream.range(0, 20)
                .mapToObj(i -> i == 0 ? largeSource : SMALL_SOURCE)
                .toArray(String[]::new);
        try (SmallIndex index = new SmallIndex("'number_of_shards': 1", PROPERTIES, sources)) {
            JsonNode response =
                    index.executeSearch("{'size': 0, 'aggs': {'a': {'filters': {'filters': [" + filters + "]}}}}");

            assertThat(response.findValuesAsString("doc_count")).hasSize(200).containsOnly("19");
        }
    }

    /** The terms have 8 MB. Alone, they need no test of the objects, and so no set. */
    @Test
    void shardsShareTheSetOfTerms() throws IOException {
        String terms =
                "{'terms': {'variants.sku': ['a', " + joinElements(2000, i -> "'" + i + "x".repeat(4000) + "'") + "]}}";
        long baseBytes = measureAllocatedBytes("{'nested': {'path': 'variants', 'query': " + terms + "}}");

        assertThat(measureAllocatedBytes(createQuery(terms)) - baseBytes).isLessThan(128 << 20);
    }

    private static long measureAllocatedBytes(String query) throws IOException {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        String[] sources = IntStream.range(0, 200).mapToObj(_ -> SMALL_SOURCE).toArray(String[]::new);
        try (SmallIndex index = new SmallIndex("'number_of_shards': 32", PROPERTIES, sources)) {
            long startBytes = threads.getTotalThreadAllocatedBytes();
            assertThat(index.executeSearch("{'size': 0, 'query': " + query + "}")
                            .at("/hits/total/value")
                            .asInt())
                    .isEqualTo(200);
            return threads.getTotalThreadAllocatedBytes() - startBytes;
        }
    }
}
