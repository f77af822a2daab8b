package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WrittenPathLimitTest {
    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @Test
    void boundsTheWrittenPathsOfAllIndexesTogether() {
        String key = "k".repeat(999);
        String source = IntStream.range(0, 4)
                .mapToObj(number -> "'" + key + number + "':1")
                .collect(Collectors.joining(",", "{", "}"));
        List<WriteOperation> operations = new ArrayList<>();
        for (int number = 0; number < 150; number++) {
            home.createIndex("shop-" + number, "");
            operations.add(new WriteOperation(
                    WriteOperation.Type.INDEX, "shop-" + number, "a", SimulatedHome.encodeJson(source), null));
        }

        assertThat(home.write(operations.toArray(WriteOperation[]::new))).allMatch(WriteResult::hasRecord);

        List<WrittenPaths> paths = home.call(new GetCatalogRequest()).catalog().indexes().stream()
                .map(IndexMetadata::writtenPaths)
                .toList();
        assertThat(paths).allMatch(written -> written.coversPath(key + 3));
        assertThat(paths.stream().mapToInt(WrittenPaths::countCharacters).sum()).isBetween(500_000, 512 << 10);
    }
}
