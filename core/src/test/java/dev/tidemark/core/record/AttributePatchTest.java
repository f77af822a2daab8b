package dev.tidemark.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributePatchTest {
    private static final String TEMPLATE =
            " {'a':%s,'t':'{[,:\\'\\\\','e':{},'l':[1,{},[],'x',{'y':null}] , 'o' : {'b':\n%s ,'c':{'d':%s}},'p.q':%s}\n";
    private static final List<String> LITERALS =
            List.of("1", "12", "121", "1.5e3", "-1", "true", "''", "'1'", "'\\'}'", "'é'");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'a':1,'b':2}              | {'a':1,'b':2}              | []
            {'a':1,'b':2}              | {'a':10,'b':'x'}           | [a[0]=10, b[1]="x"]
            {'l':[1,2],'o':{'b':20}}   | {'l':[1,2],'o':{'b':2}}    | [o.b[2]=2]
            {'\\u0061':1}              | {'\\u0061':2}              | [a[0]=2]
            {'a':1}                    | {'a':1,'b':2}              |
            {'a':1,'b':2}              | {'a':2}                    |
            {'a':1}                    | {'b':1}                    |
            {'a':1}                    | {'a': 1}                   |
            {'a':1}                    | {'a':2 }                   |
            {'a':1}                    | {'a':null}                 |
            {'a':null}                 | {'a':1}                    |
            {'a':1}                    | {'a':[1]}                  |
            {'a':{}}                   | {'a':1}                    |
            {'a':[1]}                  | {'a':[2]}                  |
            {'a':[{'b':1}]}            | {'a':[{'b':2}]}            |
            {'a':{'b':1},'a.b':1}      | {'a':{'b':2},'a.b':1}      |
            {'a':[{'b':1}],'a.b':1}    | {'a':[{'b':1}],'a.b':2}    |
            """)
    void derivesAPatchOnlyForSingleScalarValues(String oldSource, String newSource, String expectedValues) {
        AttributePatch patch = AttributePatch.derivePatch(encodeJson(oldSource), encodeJson(newSource));

        assertThat(patch == null ? null : patch.values().toString()).isEqualTo(expectedValues);
    }

    @Test
    void limitsTheFieldCountAndTheLiteralLength() {
        assertThat(AttributePatch.derivePatch(createSource(16, "1"), createSource(16, "2".repeat(64))))
                .isNotNull();
        assertThat(AttributePatch.derivePatch(createSource(17, "1"), createSource(17, "2")))
                .isNull();
        assertThat(AttributePatch.derivePatch(createSource(1, "1"), createSource(1, "2".repeat(65))))
                .isNull();
    }

    /** Building the path of each number would copy about a terabyte. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void derivesAPatchBesideManyValuesWithLongPaths() {
        String source = "{'stats':{'views':%d},'details':" + ("{'" + "k".repeat(10_000) + "':").repeat(40) + "["
                + "0,".repeat(200_000) + "0]" + "}".repeat(41);

        assertThat(AttributePatch.derivePatch(encodeJson(source.formatted(1)), encodeJson(source.formatted(2)))
                        .values())
                .hasToString("[stats.views[0]=2]");
    }

    @Property(tries = 200)
    void appliesAMergedPatchToEveryEarlierSource(@ForAll long seed) {
        Random random = new Random(seed);
        Object[] literals = {"1", "1", "1", "1"};
        List<byte[]> sources = new ArrayList<>(List.of(encodeJson(String.format(TEMPLATE, literals))));
        AttributePatch patch = AttributePatch.EMPTY;
        for (int step = 0; step < 6; step++) {
            random.ints(2, 0, literals.length)
                    .forEach(index -> literals[index] = LITERALS.get(random.nextInt(LITERALS.size())));
            byte[] source = encodeJson(String.format(TEMPLATE, literals));
            patch = patch.mergePatch(AttributePatch.derivePatch(sources.getLast(), source));
            sources.add(source);
            for (byte[] earlierSource : sources) {
                assertThat(patch.applyTo(earlierSource)).isEqualTo(source);
            }
        }
    }

    @Test
    void encodesAnUpdateAndTheContentPositionOfAPut() {
        byte[] source = createSource(2, "1");
        var update = new DocumentRecord.Update(
                1L << 50,
                1,
                "id",
                7,
                ExternalVersion.NONE,
                3,
                AttributePatch.derivePatch(source, createSource(2, "20")));
        List<LogRecord> records = List.of(update, update.applyTo(source));

        assertThat(RecordCodec.decodeRecords(RecordCodec.encodeRecords(records, true)))
                .usingRecursiveComparison()
                .isEqualTo(records);
    }

    private static byte[] createSource(int fieldCount, String literal) {
        return encodeJson(IntStream.range(0, fieldCount)
                .mapToObj(index -> "'f" + index + "':" + literal)
                .collect(Collectors.joining(",", "{", "}")));
    }

    private static byte[] encodeJson(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }
}
