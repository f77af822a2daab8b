package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.resources.HeapPressure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LargeSearchBodyTest {
    @Test
    void indexNodeTreatsALargeBodyAsALargeRead() throws IOException {
        String largeQuery = "{'terms': {'tag': [" + "'absent', ".repeat(40_000) + "'new']}}";
        long heapBytes = Runtime.getRuntime().maxMemory();
        try (SmallIndex index = new SmallIndex("", "'tag': {'type': 'keyword'}", "{'tag': 'new'}")) {
            HeapPressure.PROCESS.addDocumentBytes(heapBytes);
            try {
                assertThat(index.fixture
                                .startSearch("{'query': " + largeQuery + "}")
                                .join()
                                .status())
                        .isEqualTo(429);
                assertThat(index.searchIds("{'terms': {'tag': ['new']}}")).containsExactly(1);
            } finally {
                HeapPressure.PROCESS.addDocumentBytes(-heapBytes);
            }

            assertThat(index.searchIds(largeQuery)).containsExactly(1);
        }
    }
}
