package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.shard.ShardSearchRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParsedSearchTest {
    private static ParsedSearch parseSearch(String body) {
        return ParsedSearch.parseRequest(
                new ShardSearchRequest(
                        0, 0, "items", List.of(), body.replace('\'', '"').getBytes(UTF_8), 0, false),
                RandomShards.LAYOUT,
                RandomShards.LIMITS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'query': {'range': {'created': {'gte': 'now-1d'}}}}",
                "{'post_filter': {'term': {'created': 'now/d'}}}",
                "{'query': {'simple_query_string': {'query': '-now', 'fields': ['created']}}}",
                "{'aggs': {'a': {'date_range': {'field': 'created', 'ranges': [{'to': '\\u006eow'}]}}}}",
                "{'aggs': {'a': {'min': {'field': 'created', 'missing': 'now'}}}}",
                "{'query': {'function_score': {'random_score': {}}}}",
                "{'query': {'function_score': {'functions': [{'exp': {'created': {'scale': '1d'}}}]}}}"
            })
    void readsTheTime(String body) {
        ParsedSearch parsed = parseSearch(body);
        assertThat(parsed.time().wasRead()).isTrue();
        assertThat(parsed.definition().aggregationsReadTime()).isEqualTo(body.contains("aggs"));
        assertThat(parsed.parser().hasRelativeDates()).isEqualTo(!body.contains("aggs") && body.contains("now"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'query': {'match': {'title': 'snow boots, now cheaper'}}}",
                "{'query': {'range': {'created': {'gte': '2026-01-31||-1d'}}}}",
                "{'aggs': {'now': {'min': {'field': 'created'}}}}",
                "{'query': {'function_score': {'random_score': {'seed': 1, 'field': '_seq_no'}}}}"
            })
    void doesNotReadTheTime(String body) {
        assertThat(parseSearch(body).time().wasRead()).isFalse();
    }
}
