package dev.tidemark.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.NotEmpty;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class RequestParsersTest {
    @Property
    void decodesAnyEncodedSegmentsAndParameter(
            @ForAll @Size(max = 4) List<@NotEmpty String> segments, @ForAll String name, @ForAll String value) {
        String path = segments.stream()
                .map(segment -> URLEncoder.encode(segment, UTF_8).replace("+", "%20"))
                .collect(Collectors.joining("/", "/", ""));
        RequestTarget target = RequestTarget.parse(
                path + "?" + URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8));

        assertThat(target.segments()).isEqualTo(segments);
        assertThat(target.parameters()).isEqualTo(Map.of(name, value));
    }

    @Property
    void parsesAnyTargetOrGivesStatus400(
            @ForAll @StringLength(max = 12) @Chars({'/', '?', '&', '=', '%', '+', 'c', '3', '8', 'ÿ'}) String uri) {
        try {
            assertThat(RequestTarget.parse(uri).segments()).noneMatch(segment -> segment.contains("\uFFFD"));
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
        }
    }

    @Property
    void splitsLinesAsStringDoes(
            @ForAll @StringLength(max = 60) @Chars({'\n', '\r', '\t', ' ', 'a', '{', '\b', 'Ċ'}) String text) {
        byte[] body = (text + "\n").getBytes(UTF_8);
        LineCursor cursor = new LineCursor(body, "bulk");
        List<String> lines = new ArrayList<>();
        while (cursor.advanceLine()) {
            lines.add(new String(body, cursor.getStart(), cursor.getEnd() - cursor.getStart(), UTF_8));
            assertThat(cursor.getLineNumber()).isEqualTo(lines.size());
        }

        assertThat(lines)
                .isEqualTo(List.of(text.split("\n", -1)).stream()
                        .map(String::strip)
                        .toList());
    }

    @Property
    void matchesFilterPathAsRegularExpressionDoes(
            @ForAll @StringLength(min = 1, max = 6) @Chars({'a', 'b', '*'}) String pattern,
            @ForAll @StringLength(max = 6) @Chars({'a', 'b'}) String name) {
        boolean matches = name.matches(pattern.replace("*", ".*"));

        assertThat(PathFilter.parseFilters(pattern).getFirst().includeProperty(name) != null)
                .isEqualTo(matches);
        assertThat(PathFilter.parseFilters("-" + pattern).getFirst().includeProperty(name) == null)
                .isEqualTo(matches);
    }
}
