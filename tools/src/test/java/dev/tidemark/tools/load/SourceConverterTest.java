package dev.tidemark.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.tools.load.DocumentReader.Document;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Converts one value for a field of an existing mapping. Each case has the mapping, the options, the value and the result. */
class SourceConverterTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'type':'scaled_float','scaling_factor':100; --decimal-separator=comma; 1.250; {'value':1250}
            'type':'scaled_float','scaling_factor':100; --decimal-separator=comma; 19,99; {'value':19.99}
            'type':'scaled_float','scaling_factor':100; ; N/A; {}
            'type':'scaled_float','scaling_factor':100; ; 0.30000000000000004; {'value':0.30000000000000004}
            'type':'scaled_float','scaling_factor':100; --decimal-separator=point; 19.999; would be rounded
            'type':'date'; --date-format=dd.MM.yy; 31.12.99; {'value':'1999-12-31'}
            'type':'date'; --date-format=dd.MM.yy; 31.12.30; {'value':'2030-12-31'}
            'type':'date'; --date-format=dd.MM.yy; 31.12.2099; {'value':'2099-12-31'}
            'type':'date'; ; 2024-01-31 10:30.5; is not a date
            'type':'rank_feature'; --decimal-separator=point; 1,200; {'value':1200}
            'type':'float'; ; 16777217; more digits than the type float
            'type':'float'; ; 0.123456789; {'value':0.123456789}
            'type':'geo_point'; ; 48.1,11.5; {'value':'48.1,11.5'}
            'type':'geo_point'; ; N/A; {}
            'type':'geo_point'; ; 48,13, 11; decimal comma
            'type':'geo_point'; --decimal-separator=comma; 48,13; decimal comma
            'type':'keyword','fields':{'number':{'type':'double'}}; --decimal-separator=comma; 1.250; [value.number] would receive
            'type':'keyword','fields':{'number':{'type':'double'}}; --decimal-separator=comma; 45; {'value':'45'}
            'type':'keyword','copy_to':'day'; --date-format=yyyyMMdd; 20240131; [day] would receive
            """)
    void convertsTheCellsOfEveryType(String mapping, String option, String cell, String expected) throws IOException {
        assertThat(convertRow(mapping, option, "_id;value\n1;" + cell)).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            strict_date_optional_time||epoch_millis; --date-format=yyyyMMdd; 20240131; {'value':'2024-01-31'}
            strict_date_optional_time||epoch_millis; ; 31/01/2024; {'value':'2024-01-31'}
            yyyy/MM/dd||epoch_millis; --date-format=yyyyMMdd; 20240131; {'value':'2024/01/31'}
            yyyy/MM/dd||epoch_millis; --date-format=yyyyMMdd; 20240231; is not a date
            yyyy/MM/dd||epoch_millis; --date-format=yyyyMMdd; 1706659200000; {'value':'1706659200000'}
            epoch_second; --date-order=dmy; 31/01/2024; {'value':'1706659200'}
            dd/MM/yyyy; --date-order=mdy; 01/02/2024; {'value':'02/01/2024'}
            dd/MM/yyyy; --date-order=mdy; 13/02/2024; is not a date
            dd/MM/yyyy; --date-order=mdy; 01/02/2024 10:30; cannot express
            dd/MM/yyyy; ; 01/02/2024; {'value':'01/02/2024'}
            dd/MM/yy; --date-order=mdy; 01/02/24; see --date-format
            dd/MM/yy; --date-order=dmy; 01/02/24; {'value':'01/02/24'}
            yyyyMMdd; --date-order=dmy; 20240102; {'value':'20240102'}
            MM.dd.yyyy; --date-format=yyyyMMdd; 01.02.2024; {'value':'01.02.2024'}
            """)
    void appliesTheDateOptionsToAFieldWithAFormat(String format, String option, String text, String expected)
            throws IOException {
        String mapping = "'type':'date','format':'" + format + "'";
        assertThat(convertRow(mapping, option, "_id;value\n1;" + text)).contains(expected);
        assertThat(convertRow(mapping, option, "{\"_id\":1,\"value\":\"" + text + "\"}"))
                .contains(expected);
        assertThat(convertRow(mapping, option, "_id;value\n1;N/A")).isEqualTo("{}");
    }

    @ParameterizedTest
    @CsvSource({"20240131, is not a date", "1706659200, is not a date", "1706659200000, {'value':'1706659200000'}"})
    void rejectsAJsonStringThatTheServerWouldReadAs1970(String text, String expected) throws IOException {
        assertThat(convertRow("'type':'date'", null, "{\"_id\":1,\"value\":\"" + text + "\"}"))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ; 20240131; false
            ; 1706659200; false
            ; 1706659200.5; false
            ; 45322; false
            ; 202401311030; false
            ; 20240131103000; false
            ; 1706659200000000; false
            ; 0; true
            ; 2024; true
            ; 946684800000; true
            ; -315619200000; true
            ; 253402300799999; true
            yyyy/MM/dd||epoch_millis; 20240131; false
            yyyyMMdd||epoch_millis; 20240131; true
            epoch_millis; 1706659200; false
            epoch_second; 1706659200; true
            epoch_second; 20240131; false
            epoch_second; 1706659200000; false
            """)
    void rejectsAJsonNumberThatTheServerWouldReadAs1970(String format, String number, boolean isAccepted)
            throws IOException {
        String mapping = "'type':'date'" + (format == null ? "" : ",'format':'" + format + "'");

        assertThat(convertRow(mapping, null, "{\"_id\":1,\"value\":" + number + "}"))
                .contains(isAccepted ? "{'value':" + number + "}" : "is not a date");
        if (!isAccepted) {
            assertThat(convertRow(mapping, null, "_id;value\n1;" + number)).contains("is not a date");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'type':'keyword','fields':{'number':{'type':'integer'}}; 42.5; has a fraction
            'type':'keyword','fields':{'number':{'type':'integer'}}; 42; 'value':'42'
            'type':'keyword','fields':{'number':{'type':'integer','ignore_malformed':true}}; XL; 'value':'XL'
            'type':'keyword','fields':{'number':{'type':'double','ignore_malformed':true}}; 1,250; 'value':'1,250'
            'type':'double','copy_to':'count'; 19.99; has a fraction
            'type':'double','fields':{'cents':{'type':'scaled_float','scaling_factor':10}}; 19.99; would be rounded
            'type':'long','fields':{'short':{'type':'float'}}; 16777217; more digits than the type float
            'type':'keyword','copy_to':'label'; 2.5; [label.number]
            'type':'keyword','copy_to':'day'; 20240131; is not a date
            'type':'long','copy_to':'day'; 20240131; is not a date
            """)
    void checksTheValueThatEachCopyReceives(String mapping, String text, String expected) throws IOException {
        assertThat(convertRow(mapping, null, "_id;value\n1;" + text)).contains(expected);
        assertThat(convertRow(mapping, null, "{\"_id\":1,\"value\":[\"" + text + "\"]}")
                        .replace("['", "'"))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource({"item_count, has a fraction", "weight, {'weight':2.5}"})
    void checksTheValueThatATemplateCopies(String name, String expected) throws IOException {
        assertThat(convertRow("'type':'keyword'", null, "{\"_id\":1,\"" + name + "\":2.5}"))
                .contains(expected);
    }

    @Test
    void readsTheTextOfACopyInTheFormatOfItsColumn() throws IOException {
        String mapping = "'type':'keyword','fields':{'number':{'type':'double','ignore_malformed':true}}";

        assertThat(convertRow(mapping, null, "_id;value\n1;1.250\n2;19,99")).contains("means 1250");
        assertThat(convertRow(mapping, null, "_id;value\n1;1.250\n2;19.99")).isEqualTo("{'value':'1.250'}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            keyword; double; 1,234.50; {'value':'1,234.50'}
            keyword; long; 2.5; has a fraction
            double; long; 2.5; has a fraction
            double; long; 2.0; {'value':2}
            """)
    void convertsForTheServingGenerationAndChecksForTheTarget(
            String servingType, String targetType, String cell, String expected) throws IOException {
        List<String> mappings = List.of("'type':'" + servingType + "'", "'type':'" + targetType + "'");

        assertThat(convertRows(mappings, null, "_id;value\n1;" + cell))
                .singleElement()
                .asString()
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type':'geo_point' | value.lat;value.lon | 48,13;11,5 | {'value':{'lat':48.13,'lon':11.5}}
            'type':'geo_point' | value.lat;value.lon | N/A;N/A | {}
            'type':'nested','properties':{'cm':{'type':'long'}} | value.cm;value.size | 4;M | {'value':{'cm':4,'size':'M'}}
            """)
    void groupsTheColumnsOfAPointOrANestedObject(String mapping, String header, String cells, String expected)
            throws IOException {
        assertThat(convertRow(mapping, null, "_id;" + header + "\n1;" + cells)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "Null", "NULL", "undefined", "<NA>", "#REF!", "#DIV/0!", "#NAME?", "#NV", "#####"})
    void rejectsANullIdInEveryFileFormat(String id) throws IOException {
        assertThat(convertRow("'type':'keyword'", null, "id;value\n" + id + ";a"))
                .contains("missing value");
        assertThat(convertRow("'type':'keyword'", null, "{\"id\":\"" + id + "\"}"))
                .contains("missing value");
    }

    @ParameterizedTest
    @CsvSource({"None, missing value", "NA, missing value", "?, missing value", "#12, 'value'", "a1, 'value'"})
    void rejectsTheRepetitionOfAnIdThatMayBeAMissingValue(String id, String expected) throws IOException {
        List<String> results = convertRows(List.of("'type':'keyword'"), null, "_id;value\n" + id + ";a\n" + id + ";b");

        assertThat(results.getFirst()).isEqualTo("{'value':'a'}");
        assertThat(results.getLast()).contains(expected);
    }

    @Test
    void rejectsAFractionThatOnlyTheServerWouldRead() throws IOException {
        assertThat(convertRow("'type':'integer'", null, "{\"_id\":1,\"value\":[\"3,00\",\"4,00\",\"2.5\"]}"))
                .contains("has a fraction");
    }

    @ParameterizedTest
    @CsvSource({
        "long, NA, missing value",
        "long, 1.23457E+15, rounded number",
        "keyword, 1.23457E+15, rounded number",
        "keyword, NULL, missing value",
        "keyword, NA, {",
        "keyword, 12E3, {"
    })
    void rejectsAnIdThatSeveralRowsMayShare(String type, String id, String expected) throws IOException {
        assertThat(convertRow("'type':'" + type + "'", "--id-field=value", "title;value\nlamp;" + id))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            5; {'value':'a'} {'value':'b'} null
            6; {'value':'a'} null {'value':'b'} null
            """)
    void omitsANullRowThatALaterRowOfItsVersionReplaces(int lastVersion, String expected) throws IOException {
        String content = """
                {"_id":"1","_version":5,"_source":{"value":"a"}}
                {"_id":"1","_version":5,"_source":null}
                {"_id":"2","_version":5,"_source":null}
                {"_id":"1","_version":%d,"_source":{"value":"b"}}
                """.formatted(lastVersion);

        assertThat(convertRows(List.of("'type':'keyword'"), null, content)).containsExactly(expected.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"value\":\"outdated\"}", "null"})
    void keepsANullRowDeferredAcrossOutdatedRows(String outdatedSource) throws IOException {
        String content = """
                {"_id":"1","_version":5,"_source":null}
                {"_id":"1","_version":3,"_source":%s}
                """.formatted(outdatedSource);
        String relisting = "{\"_id\":\"1\",\"_version\":5,\"_source\":{\"value\":\"b\"}}\n";

        assertThat(convertRows(List.of("'type':'keyword'"), null, content + relisting))
                .containsExactly("{'value':'b'}");
        assertThat(convertRows(List.of("'type':'keyword'"), null, content)).containsExactly("null");
    }

    private String convertRow(String mapping, String option, String content) throws IOException {
        return convertRows(List.of(mapping), option, content).getFirst();
    }

    /** Returns each row's source with single quotes, or the reason for its rejection. Each generation has one of {@code mappings}. */
    private List<String> convertRows(List<String> mappings, String option, String content) throws IOException {
        InputOptions options = new InputOptions();
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(option == null ? new String[0] : new String[] {option});
        List<JsonNode> roots = mappings.stream()
                .map(mapping -> "{'dynamic_templates':[{'counts':{'match':'*_count','mapping':{'copy_to':'count'}}}],"
                        + "'properties':{'day':{'type':'date'},'count':{'type':'integer'},"
                        + "'label':{'type':'keyword','fields':{'number':{'type':'long'}}},'value':{" + mapping + "}}}")
                .map(root -> Json.MAPPER.readTree(root.replace('\'', '"')))
                .toList();
        List<String> results = new ArrayList<>();
        Consumer<Row.Rejected> rejectionConsumer = row -> results.add(row.reason());
        try (InputFile file = new InputFile(Files.writeString(directory.resolve("input"), content), options, _ -> {})) {
            DocumentReader reader = new DocumentReader(file, roots, _ -> {});
            for (Document document = reader.readDocument(rejectionConsumer);
                    document != null;
                    document = reader.readDocument(rejectionConsumer)) {
                results.add(document.source().toString().replace('"', '\''));
            }
        }
        return results;
    }
}
