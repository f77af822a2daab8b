package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParseQueueTest {
    private final ParseQueue<Integer> queue = new ParseQueue<>();
    private final List<String> parsedTexts = new ArrayList<>();

    private ParseQueue<Integer>.Entry addSearch(String text, boolean small) {
        return queue.addSearch(
                () -> {
                    parsedTexts.add(text);
                    return Integer.parseInt(text);
                },
                small);
    }

    @Test
    void parsesALimitedNumberAheadAndEachSearchOnce() {
        List<ParseQueue<Integer>.Entry> entries = IntStream.range(0, 20)
                .mapToObj(i -> addSearch(Integer.toString(i), true))
                .toList();
        assertThat(entries.getFirst().takeResult()).isZero();
        assertThat(parsedTexts).hasSize(1 + ParseQueue.MAX_PARSED_AHEAD_COUNT);

        for (int i = 1; i < entries.size(); i++) {
            assertThat(entries.get(i).takeResult()).isEqualTo(i);
        }
        assertThat(parsedTexts).hasSameSizeAs(entries);
    }

    @Test
    void skipsLargeAndClosedSearchesAndFailsOnlyTheMalformedOne() {
        ParseQueue<Integer>.Entry first = addSearch("1", true);
        ParseQueue<Integer>.Entry malformed = addSearch("x", true);
        addSearch("2", false);
        addSearch("3", true).close();

        assertThat(first.takeResult()).isEqualTo(1);
        assertThat(parsedTexts).containsExactly("1", "x");
        assertThatThrownBy(malformed::takeResult).isInstanceOf(NumberFormatException.class);
    }

    @Test
    void parsesAgainForARepeatedAttempt() {
        ParseQueue<Integer>.Entry first = addSearch("1", true);
        ParseQueue<Integer>.Entry repeated = addSearch("2", true);
        first.takeResult();
        repeated.takeResult();
        repeated.takeResult();

        assertThat(parsedTexts).containsExactly("1", "2", "2");
    }
}
