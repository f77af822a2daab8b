package dev.tidemark.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void endsWithoutAnExceptionWhenASearchTimesOut(@TempDir Path directory) {
        AtomicInteger searchCount = new AtomicInteger();

        WarmUp.warmUpNode(directory.resolve("warm-up"), (_, _) -> {
            searchCount.incrementAndGet();
            throw new ApiException(504, "timeout_exception", "the search exceeded its timeout");
        });

        assertThat(searchCount).hasValue(1);
    }
}
