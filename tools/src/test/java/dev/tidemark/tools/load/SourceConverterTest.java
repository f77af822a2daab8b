package dev.tidemark.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.tools.load.DocumentReader.Document;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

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

    /** An expected failure: the number is sent as epoch milliseconds. Once it passes, keep only the inner assertion. */
    @Test
    void rejectsAJsonNumberThatTheServerWouldReadAs1970() throws IOException {
        String result = convertRow("'type':'date'", null, "{\"_id\":1,\"value\":20240131}");

        assertThatThrownBy(() -> assertThat(result).isNotEqualTo("{'value':20240131}"))
                .isInstanceOf(AssertionError.class);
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

    /** Returns the source with single quotes, or the reason for its rejection. */
    private String convertRow(String mapping, String option, String content) throws IOException {
        InputOptions options = new InputOptions();
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .parseArgs(option == null ? new String[0] : new String[] {option});
        String mappings = "{'properties':{'day':{'type':'date'},'value':{" + mapping + "}}}";
        List<String> reasons = new ArrayList<>();
        try (InputFile file = new InputFile(Files.writeString(directory.resolve("input"), content), options, _ -> {})) {
            Document document = new DocumentReader(
                            file, List.of(Json.MAPPER.readTree(mappings.replace('\'', '"'))), _ -> {})
                    .readDocument(row -> reasons.add(row.reason()));
            return document == null
                    ? reasons.getFirst()
                    : document.source().toString().replace('"', '\'');
        }
    }
}
