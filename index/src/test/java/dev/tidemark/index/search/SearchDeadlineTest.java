package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.query.dsl.InterruptibleTerms;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The clock is the search thread's CPU time, so that other processes do not affect the result. */
class SearchDeadlineTest {
    private static final Duration TIMEOUT = Duration.ofMillis(150);
    private static final EventLoop CPU_CLOCK = (EventLoop) Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, _, _) -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    private static RandomShards shards;
    private static List<ShardView> views;

    @BeforeAll
    static void createShards() throws IOException {
        shards = new RandomShards(new Random(1));
        shards.addDocument(Json.MAPPER.createObjectNode().put("title", "a ".repeat(200_000)), false);
        for (int i = 0; i < 8; i++) {
            shards.addDocument(Json.MAPPER.createObjectNode().put("title", "b ".repeat(200_000)), true);
        }
        shards.applyWrites(40_000);
        views = shards.openViews();
    }

    @AfterAll
    static void closeShards() throws IOException {
        views.forEach(ShardView::close);
        shards.close();
    }

    static List<Named<String>> listSlowQueries() {
        RandomSearches values = new RandomSearches(new Random(1));
        String phrase = "{'match_phrase': {'title': {'query': '" + "a ".repeat(500) + "', 'slop': %d}}}";
        return List.of(
                Named.of("a phrase in one long document", phrase.formatted(0)),
                Named.of("a phrase in unflushed documents", "{'match_phrase': {'title': '" + "b ".repeat(1000) + "'}}"),
                Named.of("a sloppy phrase", phrase.formatted(100)),
                Named.of(
                        "many circles",
                        "{'bool': {'should': [%s]}}"
                                .formatted(RandomSearches.joinTexts(
                                        1000,
                                        () -> "{'geo_distance': {'distance': '15000km', 'location': '%s'}}"
                                                .formatted(values.createPoint())))),
                Named.of(
                        "many functions",
                        "{'function_score': {'functions': [%s]}}"
                                .formatted(RandomSearches.joinTexts(
                                        1000,
                                        () -> "{'gauss': {'location': {'scale': '9000km', 'origin': '%s'}}}"
                                                .formatted(values.createPoint())))));
    }

    /** In an in-memory segment, each of these steps takes time in proportion to the term's occurrences. */
    @Test
    void checksTheDeadlineWhilePostingsAreOpenedAndAdvanced() throws IOException {
        AtomicInteger checkCount = new AtomicInteger();
        Terms terms = views.getLast()
                .getSearcher()
                .getLeafContexts()
                .getFirst()
                .reader()
                .terms("title");
        TermsEnum position = new InterruptibleTerms(terms, checkCount::incrementAndGet).iterator();
        position.seekExact(new BytesRef("b"));
        assertThat(position.docFreq()).isEqualTo(8);
        assertThat(checkCount.getAndSet(0)).isEqualTo(1);
        List<PostingsEnum> phrase = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            phrase.add(position.postings(null, PostingsEnum.POSITIONS));
        }
        assertThat(checkCount.getAndSet(0)).isEqualTo(100);
        for (PostingsEnum postings : phrase) {
            postings.advance(1);
            assertThat(postings.freq()).isEqualTo(200_000);
        }
        assertThat(checkCount).hasPositiveValue();
    }

    @ParameterizedTest
    @MethodSource("listSlowQueries")
    void endsWithin100MillisecondsOfTheTimeout(String query) {
        SegmentCache cache = new SegmentCache(ForcedPaths.createDisabledManager());
        String body = "{'query': %s, 'track_total_hits': true}".formatted(query);
        long elapsedNanos = 0;
        // The first rounds load and compile the parser, which does not check the deadline.
        for (int round = 0; round < 3; round++) {
            long startNanos = CPU_CLOCK.getNanoTime();
            assertThatThrownBy(() ->
                            RandomShards.executeSearch(body, views, cache, new SearchDeadline(CPU_CLOCK, TIMEOUT)))
                    .hasMessageContaining("exceeded its timeout");
            elapsedNanos = CPU_CLOCK.getNanoTime() - startNanos;
        }
        assertThat(Duration.ofNanos(elapsedNanos)).isLessThan(TIMEOUT.plusMillis(100));
    }
}
