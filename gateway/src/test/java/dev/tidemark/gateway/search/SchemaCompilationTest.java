package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.mapping.AnalysisBudget;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read starts on a transport thread, which must not compile a definition. */
class SchemaCompilationTest {
    @ParameterizedTest
    @ValueSource(strings = {"search", "count", "get"})
    void compilesAChangedDefinitionOnAnotherThread(String readType) throws IOException {
        try (SmallIndex index = new SmallIndex("{'settings': {'number_of_shards': 1}}", List.of("{}"))) {
            String settings = "{'analysis': {'filter': {'" + readType + "': {'type': 'synonym', 'synonyms': ["
                    + "'coat, jacket', ".repeat(2_000) + "'hat, cap']}}}}";
            index.fixture.updateIndex(metadata -> {
                Generation changed = metadata.getTargetGeneration()
                        .withLayout(new Layout(1, 0, false, settings.replace('\'', '"'), "{}"));
                return metadata.withGenerations(List.of(changed), metadata.activeGenerations(), null);
            });
            ReadOperations operations =
                    new ReadOperations(index.fixture.context, index.fixture, Thread::startVirtualThread);
            AtomicReference<CompletableFuture<ReadResponse>> response = new AtomicReference<>();

            long stepCount = AnalysisBudget.countSteps(() -> response.set(startRead(operations, readType)));

            assertThat(stepCount).as("steps on the calling thread").isLessThan(1_000);
            assertThat(response.get().join().status()).isEqualTo(200);
        }
    }

    private static CompletableFuture<ReadResponse> startRead(ReadOperations operations, String readType) {
        return switch (readType) {
            case "search" -> operations.search("items", Map.of(), new byte[0], FreshnessDemand.NONE, _ -> {});
            case "count" -> operations.count("items", Map.of(), new byte[0], FreshnessDemand.NONE, _ -> {});
            default -> operations.getDocument("items", "1", Map.of(), FreshnessDemand.NONE, _ -> {});
        };
    }
}
