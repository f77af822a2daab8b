package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.IndexableField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case has the values of version 1, which are those of release 0.1.0, and those of version 2; or those of versions 2 and 3. */
class IndexingVersionTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            yyyy-DDD; 2020-100; 2020-01-01T00:00:00Z; 2020-04-09T00:00:00Z
            yyyy-DDD; 2021-366; 2021-01-01T00:00:00Z; rejected
            YYYY-'W'ww; 2020-W20; 1970-01-01T00:00:00Z; 2020-05-11T00:00:00Z
            YYYY-'W'ww; 2021-W53; 1970-01-01T00:00:00Z; rejected
            YYYY-'W'ww-e; 2021-W01-1; 2020-12-27T00:00:00Z; 2021-01-04T00:00:00Z
            date_optional_time||epoch_second; 200000000; +200000000-01-01T00:00:00Z; 1976-05-03T19:33:20Z
            iso8601||epoch_second; 20200; +20200-01-01T00:00:00Z; 1970-01-01T05:36:40Z
            EEE yyyy-MM-dd; Thu 2023-06-15; 2023-06-15T00:00:00Z; 2023-06-15T00:00:00Z
            EEE yyyy-MM-dd; Fri 2023-06-15; 2023-06-15T00:00:00Z; rejected
            yyyy-MM-dd hh:mm[ a]; 2023-06-15 09:30 PM; 2023-06-15T21:30:00Z; 2023-06-15T21:30:00Z
            yyyy-MM-dd hh:mm[ a]; 2023-06-15 09:30; 2023-06-15T00:30:00Z; rejected
            yyyy-MM-dd HH:mmXXX VV; 2020-10-25 02:30+01:00 Europe/Paris; 2020-10-25T00:30:00Z; 2020-10-25T01:30:00Z
            strict_date_optional_time; 2020-01-01T10:00:00+0100; 2020-01-01T09:00:00Z; 2020-01-01T09:00:00Z
            strict_date_optional_time; 2020-01-01T10:00:00+01; 2020-01-01T09:00:00Z; 2020-01-01T09:00:00Z
            strict_date_optional_time; 2020-01-01T10:00:00Europe/Paris; rejected; 2020-01-01T09:00:00Z
            date_time; 2020-01-01T10:00:00.5+0130; rejected; 2020-01-01T08:30:00.500Z
            date_time; 2020-01-01T10:00:00+01:00; 2020-01-01T09:00:00Z; 2020-01-01T09:00:00Z
            date_time; 2020-01-01T10:00:00.5; rejected; rejected
            date_time_no_millis; 2020-01-01T10:00:00+0100; rejected; 2020-01-01T09:00:00Z
            basic_date_time; 20200101T100000.123+01:00; rejected; 2020-01-01T09:00:00.123Z
            basic_date_time_no_millis; 20200101T100000Z; 2020-01-01T10:00:00Z; 2020-01-01T10:00:00Z
            """)
    void indexesDates(String format, String value, String expectedInVersion1, String expectedInVersion2)
            throws IOException {
        String properties = "{'f': {'type': 'date', 'format': '" + format.replace("'", "\\u0027") + "'}}";
        String source = "{'f': '" + value + "'}";

        assertThat(describeValues(createSchema("{}", properties, 1), source)).isEqualTo("f=" + expectedInVersion1);
        assertThat(describeValues(createSchema("{}", properties, 2), source)).isEqualTo("f=" + expectedInVersion2);
    }

    @ParameterizedTest
    @CsvSource({"YYYY-MM-dd, 2023-06-15, Y", "yyyy-MM-dd hh:mm:ss, 2023-06-15 09:30:00, h", "yyyy-ww, 2023-20, w"})
    void namesAPatternLetterWhoseValueWouldBeLost(String format, String value, String letter) {
        String properties = "{'f': {'type': 'date', 'format': '" + format + "'}}";

        assertThat(createSchema("{}", properties, 1).findMapping("f")).isNotNull();
        assertThatThrownBy(() -> createSchema("{}", properties, 2))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("letter [" + letter + "]");
        assertThatThrownBy(() -> DateFormat.parseFormat(format).parseMillis(value, false, ZoneOffset.UTC))
                .hasMessageContaining("letter [" + letter + "]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            geo_point; [null, '10,20']; ``; f=10
            geo_point; ['10,20', {'a': 1}, [21, 11]]; f=10; f=10 f=11
            long; [1, {'a': {'f': 3}}, 2]; f=rejected; f=1 f=2
            date; {'a': 1}; f=rejected; ``
            """)
    void ignoresOnlyTheMalformedValues(String type, String value, String expectedInVersion1, String expectedInVersion2)
            throws IOException {
        String properties = "{'f': {'type': '" + type + "', 'ignore_malformed': true}}";
        String source = "{'f': " + value + "}";

        assertThat(describeValues(createSchema("{}", properties, 1), source)).isEqualTo(expectedInVersion1);
        assertThat(describeValues(createSchema("{}", properties, 2), source)).isEqualTo(expectedInVersion2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'type': 'standard', 'stopwords': 'the, a'}; f=the f=coats; f=coats
            {'tokenizer': 'standard', 'filter': ['marker', 'porter_stem']}; f=the f=coat; f=the f=coats
            {'tokenizer': 'standard', 'filter': 'edge_ngram'}; f=t f=th f=c f=co; f=t f=c
            {'tokenizer': 'standard', 'filter': 'prefixes'}; f=t f=th f=c f=co; f=t f=th f=c f=co
            """)
    void analyzesText(String analyzer, String expectedInVersion1, String expectedInVersion2) throws IOException {
        String analysis = "{'analyzer': {'default': " + analyzer + "}, 'filter': {'prefixes': {'type': 'edge_ngram'},"
                + " 'marker': {'type': 'keyword_marker', 'keywords': 'shoes,coats'}}}";
        String properties = "{'f': {'type': 'text'}}";
        String source = "{'f': 'the coats'}";

        assertThat(describeValues(createSchema(analysis, properties, 1), source))
                .isEqualTo(expectedInVersion1);
        assertThat(describeValues(createSchema(analysis, properties, 2), source))
                .isEqualTo(expectedInVersion2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'type': 'synonym', 'synonyms': ['trainers, boots => shoes']}; trainers => sneakers; boots; f=sneakers; f=shoes
            {'type': 'synonym', 'synonyms': ['sofa, couch']}; couch => settee; table; invalid; f=table
            {'type': 'asciifolding', 'preserve_original': true}; sofa => canapé; sofa; invalid; f=canape
            {'type': 'elision', 'articles': 'l, d'}; a => b; d’or; f=d’or; f=or
            {'type': 'word_delimiter', 'protected_words': 'x-y, wi-fi'}; a => b; wi-fi; f=wi f=fi; f=wi-fi
            """)
    void analyzesTextInVersion3(
            String filter, String rule, String text, String expectedInVersion2, String expectedInVersion3)
            throws IOException {
        String analysis =
                "{'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['first', 'second']}}, 'filter': {'first': "
                        + filter + ", 'second': {'type': 'synonym', 'synonyms': ['" + rule + "']}}}";
        String properties = "{'f': {'type': 'text'}}";
        String source = "{'f': '" + text + "'}";

        if (expectedInVersion2.equals("invalid")) {
            assertThatThrownBy(() -> createSchema(analysis, properties, 2)).hasMessageContaining("invalid [synonyms]");
        } else {
            assertThat(describeValues(createSchema(analysis, properties, 2), source))
                    .isEqualTo(expectedInVersion2);
        }
        assertThat(describeValues(createSchema(analysis, properties, 3), source))
                .isEqualTo(expectedInVersion3);
    }

    @ParameterizedTest
    @CsvSource({"2, 2024, rejected", "2, 82024, 2024-01-01T00:00:00Z", "3, 2024, 2024-01-01T00:00:00Z"})
    void stripsThePrefixOfADateFormatInVersion3(int indexingVersion, String value, String expected) throws IOException {
        Schema schema = createSchema("{}", "{'f': {'type': 'date', 'format': '8yyyy'}}", indexingVersion);

        assertThat(describeValues(schema, "{'f': '" + value + "'}")).isEqualTo("f=" + expected);
    }

    @Test
    void copiesAValueToTheMultiFieldsOfItsTargetAndNoFurther() throws IOException {
        String properties = """
                {'f': {'type': 'text', 'copy_to': 'all'}, 'other': {'type': 'text'},
                 'all': {'type': 'text', 'copy_to': 'other', 'fields': {'en': {'type': 'text', 'analyzer': 'english'}}}}""";

        assertThat(describeValues(createSchema("{}", properties, 1), "{'f': 'running'}"))
                .isEqualTo("f=running all=running");
        assertThat(describeValues(createSchema("{}", properties, 2), "{'f': 'running'}"))
                .isEqualTo("f=running all=running all.en=run");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'n': [{'shop': 'a', 'point': {'lat': 1, 'lon': 2}, 'open': {'any': 1}}, null]}; ``
            {'n.shop': 'a'}; ``
            {'n': {'other': null}}; ``
            {'n': {'open': {' ': 1}}}; ``
            {'n': 'a'}; f=rejected
            {'n': {'open': [1]}}; f=rejected
            {'n': [{'other': 1}]}; f=rejected
            {'n.other': 1}; f=rejected
            """)
    void validatesTheStructureOfANestedFieldInVersion3(String value, String expectedInVersion3) throws IOException {
        String properties = """
                {'o': {'dynamic': 'strict', 'properties': {'n': {'type': 'nested', 'properties': {
                  'shop': {'type': 'keyword'}, 'point': {'type': 'geo_point'}, 'open': {'type': 'nested', 'dynamic': true}}}}}}""";
        String source = "{'o': " + value + "}";
        assertThat(describeValues(createSchema("{}", properties, 2), source)).isEmpty();
        assertThat(describeValues(createSchema("{}", properties, 3), source)).isEqualTo(expectedInVersion3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'n': [{'price': '7', 'address': {'any': 1}, 'other': 1}, null]}; ``
            {'n': [{'price': 1}, {'price': 'low'}]}; f=rejected
            {'n.price': 1}; f=rejected
            """)
    void validatesTheValuesOfANestedFieldInVersion4(String source, String expectedInVersion4) throws IOException {
        String properties =
                "{'n': {'type': 'nested', 'properties': {'price': {'type': 'long'}, 'address': {'type': 'ip'}}}}";
        assertThat(describeValues(createSchema("{}", properties, 3), source)).isEmpty();
        assertThat(describeValues(createSchema("{}", properties, 4), source)).isEqualTo(expectedInVersion4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            a <Styled> coat; f=a; f=a f=coat
            a <script-tag id=1>wool</script-tag> coat; f=a; f=a f=wool f=coat
            a <style media=all>b</style> <script>c</script> coat; f=a f=coat; f=a f=coat
            a <styled coat; f=a f=styled f=coat; f=a f=styled f=coat
            <![CDATA[<styled>]]>; f=styled; f=styled
            """)
    void keepsTheTextAfterAnUnknownTagInVersion3(String text, String expectedInVersion2, String expectedInVersion3)
            throws IOException {
        String analysis = "{'analyzer': {'default': {'tokenizer': 'standard', 'char_filter': 'html_strip'}}}";
        String properties = "{'f': {'type': 'text'}}";
        String source = "{'f': '" + text + "'}";
        assertThat(describeValues(createSchema(analysis, properties, 2), source))
                .isEqualTo(expectedInVersion2);
        assertThat(describeValues(createSchema(analysis, properties, 3), source))
                .isEqualTo(expectedInVersion3);
    }

    @ParameterizedTest
    @CsvSource({"default, 1, default", "default, 2, default_search", "english, 1, english", "english, 2, default_search"
    })
    void selectsTheSearchAnalyzer(String fieldAnalyzer, int indexingVersion, String expectedAnalyzer) {
        Schema schema = createSchema(
                "{'analyzer': {'default_search': {'type': 'keyword'}}}",
                "{'f': {'type': 'text', 'analyzer': '" + fieldAnalyzer + "'}}",
                indexingVersion);

        assertThat(((TextMapping) schema.getFields().getFirst()).getSearchAnalyzer())
                .isSameAs(schema.getAnalyzers().getAnalyzer(expectedAnalyzer));
    }

    @ParameterizedTest
    @CsvSource({"4, f=coat", "5, f=coats"})
    void ignoresADefinitionNamedStandardForTheDefaultAnalyzerInVersion5(int indexingVersion, String expectedValues)
            throws IOException {
        Schema schema = createSchema(
                "{'analyzer': {'standard': {'type': 'english'}}}", "{'f': {'type': 'text'}}", indexingVersion);

        assertThat(describeValues(schema, "{'f': 'coats'}")).isEqualTo(expectedValues);
    }

    static Schema createSchema(String analysis, String properties, int indexingVersion) {
        String settings = ("{'analysis': " + analysis + "}").replace('\'', '"');
        String mappings = ("{'properties': " + properties + "}").replace('\'', '"');
        return Schema.of(new Layout(1, 0, false, settings, mappings, indexingVersion));
    }

    /** Lists the indexed terms, dates, numbers and rounded latitudes of {@code source}. */
    private static String describeValues(Schema schema, String source) throws IOException {
        Put put = new Put(1, 1, "id", 1, source.replace('\'', '"').getBytes(UTF_8));
        try {
            schema.validateSource(put.id(), put.source(), 10);
        } catch (ApiException e) {
            return "f=rejected";
        }
        List<String> values = new ArrayList<>();
        for (IndexableField field : schema.createDocument(put)) {
            String prefix = field.name() + "=";
            Mapping mapping = schema.findMapping(field.name());
            if (mapping instanceof NumericMapping numeric) {
                long value = field.numericValue().longValue();
                values.add(prefix + (numeric.getType() == NumericType.DATE ? Instant.ofEpochMilli(value) : value));
            } else if (field instanceof LatLonDocValuesField) {
                int latitude = (int) (field.numericValue().longValue() >> Integer.SIZE);
                values.add(prefix + Math.round(GeoEncodingUtils.decodeLatitude(latitude)));
            } else if (mapping instanceof TextMapping) {
                try (TokenStream tokens = field.tokenStream(schema.getAnalyzer(), null)) {
                    tokens.reset();
                    while (tokens.incrementToken()) {
                        values.add(prefix + tokens.getAttribute(CharTermAttribute.class));
                    }
                }
            }
        }
        return String.join(" ", values);
    }
}
