package dev.tidemark.query.dsl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.DateFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.TermQuery;

class QueryValueParsersTest {
    private static final long MAX_MILLIS = 4_000_000_000_000L;

    @Property
    void roundsToAnIntervalThatContainsTheDate(
            @ForAll @LongRange(max = MAX_MILLIS) long millis, @ForAll @IntRange(max = 6) int unitIndex) {
        char unit = "yMwdhms".charAt(unitIndex);
        DateMath math = new DateMath(DateFormat.DEFAULT, ZoneId.of("Europe/Berlin"), new SearchTime(millis));
        long first = math.evaluateMillis("now/" + unit, false);
        long last = math.evaluateMillis("now/" + unit, true);

        assertThat(millis).isBetween(first, last);
        assertThat(math.evaluateMillis(Instant.ofEpochMilli(last + 1) + "||/" + unit, false))
                .isEqualTo(last + 1);
    }

    @Property
    void addsFixedUnits(
            @ForAll @LongRange(max = MAX_MILLIS) long millis,
            @ForAll @IntRange(max = 9_999) int days,
            @ForAll @IntRange(max = 9_999) int minutes) {
        DateMath math = new DateMath(DateFormat.DEFAULT, ZoneOffset.UTC, new SearchTime(millis));

        assertThat(math.evaluateMillis("now+" + days + "d-" + minutes + "m", false))
                .isEqualTo(millis + days * 86_400_000L - minutes * 60_000L);
    }

    @Property
    void convertsDistanceUnits(@ForAll @DoubleRange(min = 0.01, max = 1e9) double miles) {
        assertThat(Distances.parseMeters(miles + "mi", "m"))
                .isEqualTo(Distances.parseMeters(Double.toString(miles), "miles"))
                .isCloseTo(Distances.parseMeters(miles * 5_280 + " ft", "m"), withinPercentage(1e-9));
    }

    @Property
    void computesMinimumShouldMatch(
            @ForAll @IntRange(min = 1, max = 20) int clauseCount, @ForAll @IntRange(min = 1, max = 20) int count) {
        assertThat(computeMinimum(clauseCount, Integer.toString(count))).isEqualTo(count);
        assertThat(computeMinimum(clauseCount, "-" + count)).isEqualTo(Math.max(0, clauseCount - count));
        assertThat(computeMinimum(clauseCount, count + "<50%"))
                .isEqualTo(clauseCount <= count ? clauseCount : clauseCount / 2);
    }

    @Property(tries = 20)
    void limitsDateMathLength(@ForAll @IntRange(min = 513, max = 5_000) int operationCount) {
        DateMath math = new DateMath(DateFormat.DEFAULT, ZoneOffset.UTC, new SearchTime(0));

        assertThat(math.evaluateMillis("now" + "+s".repeat(512), false)).isEqualTo(512_000);
        assertThatThrownBy(() -> math.evaluateMillis("now" + "+s".repeat(operationCount), false))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("more than 1024 characters");
    }

    @Property(tries = 3_000)
    void parsesAnyTextOrGivesStatus400(@ForAll("generateText") String text) {
        DateMath math = new DateMath(DateFormat.DEFAULT, ZoneOffset.UTC, new SearchTime(0));
        assertSuccessOrStatus400(() -> math.evaluateMillis(text, true));
        assertSuccessOrStatus400(() -> computeMinimum(3, text));
        assertSuccessOrStatus400(
                () -> assertThat(Distances.parseMeters(text, "m")).isPositive().isFinite());
    }

    @Property
    void matchesSourcePatternAsRegularExpressionDoes(
            @ForAll @StringLength(max = 6) @Chars({'a', 'b', '*'}) String pattern,
            @ForAll @StringLength(max = 6) @Chars({'a', 'b'}) String name) {
        assertThat(Wildcards.matchesWildcard(pattern, name)).isEqualTo(name.matches(pattern.replace("*", ".*")));
    }

    @Provide
    Arbitrary<String> generateText() {
        return Arbitraries.of(
                        "now", "2027-01-06", "||", "/", "+", "-", "1", "999999999", "e", ".", "y", "km", "%", "<", " ")
                .list()
                .ofMaxSize(5)
                .map(tokens -> String.join("", tokens));
    }

    private static int computeMinimum(int clauseCount, String specification) {
        BooleanQuery.Builder query = new BooleanQuery.Builder();
        for (int i = 0; i < clauseCount; i++) {
            query.add(new TermQuery(new Term("title", "word" + i)), BooleanClause.Occur.SHOULD);
        }
        return ((BooleanQuery) MinimumShouldMatch.applyMinimum(query.build(), specification))
                .getMinimumNumberShouldMatch();
    }

    private static void assertSuccessOrStatus400(Runnable parser) {
        try {
            parser.run();
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
        }
    }
}
