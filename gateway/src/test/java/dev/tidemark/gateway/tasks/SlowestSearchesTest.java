package dev.tidemark.gateway.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowestSearchesTest {
    @Test
    void keepsASearchThatOutlivesTheSlowerOnes() {
        SlowestSearches slowest = new SlowestSearches();
        for (int id = 0; id < 30; id++) {
            slowest.addSearch(createSearch(id, 0, 2), 0);
        }
        long laterMillis = Duration.ofMinutes(14).toMillis();
        SearchInfo later = createSearch(30, laterMillis, 1);
        slowest.addSearch(later, laterMillis);

        assertThat(slowest.listSearches(laterMillis)).hasSize(20).doesNotContain(later);
        assertThat(slowest.listSearches(Duration.ofMinutes(15).toMillis() + 1)).containsExactly(later);
    }

    private static SearchInfo createSearch(long id, long startMillis, int durationSeconds) {
        return new SearchInfo(
                "node",
                id,
                "search",
                "items",
                "",
                "",
                "{}",
                startMillis,
                Duration.ofSeconds(durationSeconds).toNanos());
    }
}
