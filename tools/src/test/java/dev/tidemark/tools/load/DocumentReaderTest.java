package dev.tidemark.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.tools.load.DocumentReader.Document;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class DocumentReaderTest {
    private static final String CSV =
            "id,title,price,day\n1,\"desk, oak\",1250.5,2024-01-02\n2,café chair,20,2024-01-31\n";
    private static final String FIRST = "{\"id\":1,\"title\":\"desk, oak\",\"price\":1250.5,\"day\":\"2024-01-02\"}";
    private static final String SECOND = "{\"id\":2,\"title\":\"café chair\",\"price\":20,\"day\":\"2024-01-31\"}";

    @TempDir
    Path directory;

    private final InputOptions options = new InputOptions();
    private final List<String> messages = new ArrayList<>();
    private final List<String> ids = new ArrayList<>();
    private JsonNode mappings;

    @ParameterizedTest
    @ValueSource(
            strings = {
                CSV,
                "\uFEFFid;title;price;day\r\n1;desk, oak;1.250,50;02.01.2024\r\n;;;\r\n\r\n2;café chair;20,00;31.01.2024\r\n",
                "Export,,,\n\nid, title, price, day,\n1, \"desk, oak\",\"$1,250.50\",1/2/2024,\n2,café chair ,$20,1/31/2024",
                "sep=;\nid;title;price;day\n1;desk, oak;1 250,5 €;2/1/2024\nid;title;price;day\n2;café chair;20;31/1/2024\n",
                "id\ttitle\tprice\tday\r1\tdesk, oak\t1.2505E3\tJan 2, 2024\r2\tcafé chair\t20.0\t31-JAN-2024\r",
                "\uFEFF" + FIRST + "\r\n\r\n" + SECOND,
                " [" + FIRST + ",\n" + SECOND + "]\n"
            })
    void readsEveryFormatAsTheSameDocuments(String content) throws IOException {
        assertThat(readAll(content.getBytes(UTF_8))).containsExactly(FIRST, SECOND);
        assertThat(mappings.findValuesAsString("type")).containsExactly("long", "text", "keyword", "double", "date");
    }

    @Test
    void readsGzipAndReportsTruncation() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(CSV.getBytes(UTF_8));
        }
        assertThat(readAll(bytes.toByteArray())).containsExactly(FIRST, SECOND);
        assertThatThrownBy(() -> readAll(Arrays.copyOf(bytes.toByteArray(), 40)))
                .hasMessageContaining("truncated");

        int memberLength = bytes.size();
        bytes.writeBytes(bytes.toByteArray());
        assertThat(readAll(bytes.toByteArray())).containsExactly(FIRST, SECOND, FIRST, SECOND);
        assertThatThrownBy(() -> readAll(Arrays.copyOf(bytes.toByteArray(), memberLength + 5)))
                .hasMessageContaining("truncated");
        byte[] corrupt = bytes.toByteArray();
        corrupt[memberLength] = 'x';
        assertThatThrownBy(() -> readAll(corrupt)).hasMessageContaining(".gz");
    }

    @Test
    void requiresTheEncodingOfOtherText() throws IOException {
        assertThatThrownBy(() -> readAll(CSV.getBytes(ISO_8859_1))).hasMessageContaining("--encoding");
        options.encoding = ISO_8859_1;
        assertThat(readAll(CSV.getBytes(ISO_8859_1))).containsExactly(FIRST, SECOND);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "2024-01-02 13:04 | 2024-01-02T13:04:00Z",
                "2024-01-02T13:04:05.25+02:00 | 2024-01-02T11:04:05.250Z",
                "2024-01-02 13:04:05 -0500 | 2024-01-02T18:04:05Z",
                "1/13/2024 1:04:05 PM | 2024-01-13T13:04:05Z",
                "2 January 2024 | 2024-01-02",
                "Fri Sep 21 2018 04:12:06 GMT+0200 (Central European Summer Time) | 2018-09-21T02:12:06Z",
                "Fri, 21 Sep 2018 04:12:06 GMT | 2018-09-21T04:12:06Z",
                "Fri Sep 21 04:12:06 +0100 2018 | 2018-09-21T03:12:06Z",
                "00501 | 00501"
            })
    void convertsCell(String cell, String expected) throws IOException {
        assertThat(readAll(("a;b\nx;" + cell).getBytes(UTF_8)))
                .containsExactly("{\"a\":\"x\",\"b\":\"" + expected + "\"}");
    }

    @Test
    void stopsAtAmbiguousValuesUntilAnOptionDecides() throws IOException {
        byte[] content = "day;price\n01/02/2024;1.234\n".getBytes(UTF_8);
        assertThatThrownBy(() -> readAll(content)).hasMessageContainingAll("line 2", "01/02/2024", "--date-order");
        options.dateOrder = InputOptions.DateOrder.DMY;
        assertThatThrownBy(() -> readAll(content)).hasMessageContainingAll("line 2", "1.234", "--decimal-separator");
        options.decimalSeparator = InputOptions.DecimalSeparator.COMMA;
        assertThat(readAll(content)).containsExactly("{\"day\":\"2024-02-01\",\"price\":1234}");
    }

    @Test
    void rejectsBadRowsWithTheirLineNumbers() throws IOException {
        options.typesByPath.put("price", "long");
        String csv = "id,text,price\n1,\"two\nlines\",5\n\n2,a,free\n3,a,1,extra\n,a,1\n5,a,N/A\n6,a,2\n7,a,3\n";
        assertThat(readAll(csv.getBytes(UTF_8)).stream().filter(line -> !line.startsWith("{")))
                .containsExactly(
                        "5: field [price]: [free] is not a long in this field's format",
                        "6: expected 3 columns, got 4",
                        "7: the id field [id] is empty, or neither a string nor a number");
        options.typesByPath.clear();
        assertThat(readAll("{\"a\":1}\n\n{\"a\":\n[]\n{\"a\":1.10}".getBytes(UTF_8)))
                .map(line -> line.startsWith("{") ? line : line.substring(0, 2))
                .containsExactly("{\"a\":1}", "3:", "4:", "{\"a\":1.10}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1,desk,20 | --columns",
                "a,b,a | two columns are named [a]",
                "a,b | no records",
                "'// note\n[{}]' | comment",
                "[{\"a\":1},{ | line 1: invalid JSON",
                "{\"items\":[{},{}]} | array of objects in [items]",
                "{\"index\":{}} | _bulk"
            })
    void namesTheCauseOfAnUnusableFile(String content, String expectedMessage) {
        assertThatThrownBy(() -> readAll(content.getBytes(UTF_8))).hasMessageContainingAll("input", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"12,305,417 | 12305417", "38,40 | 38.4", "12 305 | 12305", "10.200.113 | 10200113"})
    void stopsAtANumberThatMayBeAList(String cell, String number) throws IOException {
        String csv = "a,b\nx,\"" + cell + "\"\ny,7\n";
        assertThatThrownBy(() -> readAll(csv)).hasMessageContainingAll("line 2", cell, "--type b=keyword");
        options.typesByPath.put("b", "keyword");
        assertThat(readAll(csv)).startsWith("{\"a\":\"x\",\"b\":\"" + cell + "\"}");
        options.typesByPath.put("b", "double");
        assertThat(readAll(csv)).startsWith("{\"a\":\"x\",\"b\":" + number + "}");
    }

    @ParameterizedTest
    @CsvSource({"48.1, geo_point", "-8, geo_point", "north, ''"})
    void proposesAGeoPointForQuotedCoordinates(String latitude, String expectedType) throws IOException {
        readAll("{\"location\":{\"lat\":\"" + latitude + "\",\"lon\":\"11.5\"}}");

        assertThat(mappings.at("/properties/location/type").asString("")).isEqualTo(expectedType);
    }

    @Test
    void proposesDoubleForIntegersOtherThanIds() throws IOException {
        assertThat(readAll("{\"price\":20}\n".repeat(10_000)
                        + "{\"price\":19.99,\"late\":1}\n{\"price\":9007199254740993}"))
                .endsWith(
                        "{\"price\":19.99,\"late\":1}",
                        "10002: field [price]: [9007199254740993] has more digits than the type double holds; map it as long or keyword");
        assertThat(mappings.findValuesAsString("type")).containsExactly("double");
        assertThat(messages).anyMatch(message -> message.contains("[late] is not in the mappings"));
        readAll("seller_id,price,serial\n3,400.0,9007199254740993\n");
        assertThat(mappings.findValuesAsString("type")).containsExactly("long", "double", "long");
    }

    @ParameterizedTest
    @ValueSource(strings = {"19.99", "\"19.99\"", "[1,19.99]"})
    void rejectsAJsonFractionInAnIntegerField(String value) throws IOException {
        options.typesByPath.put("offer.price", "short");
        assertThat(readAll("{\"offer\":{\"price\":" + value + "}}"))
                .containsExactly(
                        "1: field [offer.price]: [19.99] has a fraction, but the field's type is short; map it as double");
    }

    @Test
    void infersTheTypesOfJsonStrings() throws IOException {
        assertThat(readAll("""
                {"id":"7","price":"100.00","fee":"$1,250.50","day":"Fri Sep 21 2018 04:12:06 GMT+0000"}
                {"id":"8","price":"5.125","fee":"","day":"2018-09-21T04:12:06+02:00"}
                """))
                .containsExactly(
                        "{\"id\":\"7\",\"price\":\"100.00\",\"fee\":1250.5,\"day\":\"2018-09-21T04:12:06Z\"}",
                        "{\"id\":\"8\",\"price\":\"5.125\",\"fee\":null,\"day\":\"2018-09-21T04:12:06+02:00\"}");
        assertThat(mappings.findValuesAsString("type")).containsExactly("keyword", "double", "double", "date");
        assertThatThrownBy(() -> readAll("{\"day\":\"21 sept. 2018 04:12 CEST\"}"))
                .hasMessageContainingAll("line 1", "--date-format", "--type day=keyword");
    }

    @ParameterizedTest
    @CsvSource({"二手苹果手机, ''", "ขายโทรศัพท์มือสอง, thai", "ナイキスニーカー, cjk"})
    void proposesTextForScriptsWithoutSpaces(String title, String analyzer) throws IOException {
        readAll("id,title\n1," + title);
        assertThat(mappings.at("/properties/title/type").asString()).isEqualTo("text");
        assertThat(mappings.at("/properties/title/analyzer").asString("")).isEqualTo(analyzer);
    }

    @Test
    void keepsLeadingZerosBesideDecimals() throws IOException {
        assertThat(readAll("a,code\nx,007\nx,1.50\n"))
                .containsExactly("{\"a\":\"x\",\"code\":\"007\"}", "{\"a\":\"x\",\"code\":\"1.50\"}");
    }

    @Test
    void rejectsARowOfTotals() throws IOException {
        assertThat(readAll("title,city,price\nTotal,Oslo,5\nTotal,,5\n"))
                .containsExactly(
                        "{\"title\":\"Total\",\"city\":\"Oslo\",\"price\":5}",
                        "3: expected a document, got a row of totals: [Total, , 5]");
    }

    @Test
    void readsQuotedAndUnquotedTabSeparatedCells() throws IOException {
        String tsv = "id\ttitle\n1\t\"Vintage\" lamp\n2\t\"Retro desk\n3\tTV 32\"\n4\t\"a \"\"b\"\"\nc\"\n5\tx\ty\n";
        assertThat(readAll(tsv))
                .containsExactly(
                        "{\"id\":1,\"title\":\"\\\"Vintage\\\" lamp\"}",
                        "{\"id\":2,\"title\":\"\\\"Retro desk\"}",
                        "{\"id\":3,\"title\":\"TV 32\\\"\"}",
                        "{\"id\":4,\"title\":\"a \\\"b\\\"\\nc\"}",
                        "7: expected 2 columns, got 3");
    }

    @Test
    void keepsMixedValuesAsTextAndStopsAtRareExceptions() throws IOException {
        assertThat(readAll("a,size\nx,38\nx,40\nx,42\nx,44\nx,M\nx,XL\n"))
                .hasSize(6)
                .contains("{\"a\":\"x\",\"size\":\"38\"}", "{\"a\":\"x\",\"size\":\"XL\"}");
        assertThat(messages).anyMatch(message -> message.startsWith("line 6: field [size]"));
        assertThatThrownBy(() -> readAll("a,price\n" + "x,5\n".repeat(20) + "x,free\n"))
                .hasMessageContainingAll("line 22", "free", "--type price=double");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Prices, January\n"})
    void choosesTheDelimiterOfTheHeaderDespiteShortRows(String title) throws IOException {
        String rows = "1;Lamp;1,00;used\n".repeat(20) + "2;Lamp;2,00\n".repeat(3);
        assertThat(readAll(title + "id;title;price;condition\n" + rows))
                .startsWith("{\"id\":1,\"title\":\"Lamp\",\"price\":1,\"condition\":\"used\"}")
                .filteredOn(line -> line.endsWith("expected 4 columns, got 3"))
                .hasSize(3);
    }

    @Test
    void stopsAtAHeaderInAnotherOrder() {
        assertThatThrownBy(() -> readAll("id,price,stock\n1,50,3\nid,Stock,price\n2,4,70\n"))
                .hasMessageContainingAll("line 3", "another order");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,stock,price", "id,stock,cost", "Stock,ID,Price"})
    void advisesLoadingBothPartsOfAFileWithAnotherHeader(String header) {
        assertThatThrownBy(() -> readAll("id,price,stock\n1,50,3\n" + header + "\n2,4,70\n"))
                .hasMessageContainingAll("line 3", "load both parts");
    }

    @Test
    void skipsAHeaderThatIsRepeatedInAnotherCase() throws IOException {
        assertThat(readAll("id,price,stock\n1,50,3\nID,Price,Stock\n2,70,4\n")).hasSize(2);
    }

    @Test
    void readsARowOfColumnNamesThatDoesNotBeginAsTheHeader() throws IOException {
        assertThat(readAll("name,type,description\nprice,long,Cents\ntype,keyword,Description\n"))
                .hasSize(2);
    }

    @Test
    void stopsAtAReorderedHeaderWhoseNamesAreNumbers() {
        options.columnNames = List.of("id", "2023", "2024");

        assertThatThrownBy(() -> readAll("1,50,3\nid,2024,2023\n2,4,70\n"))
                .hasMessageContainingAll("line 2", "another order");
    }

    @Test
    void readsRowsInWhichFewCellsAreColumnNames() throws IOException {
        assertThat(readAll("id,name,type,label\n1,name,type,label\nb,type,type,x\nc,name,type,x\n"))
                .hasSize(3);
    }

    @Test
    void acceptsTheResponseOfAReadById() throws IOException {
        String sampledRows = "{\"id\":1,\"title\":\"coat\"}\n".repeat(10_000);

        readAll(sampledRows
                + "{\"_index\":\"items\",\"id\":7,\"found\":true,\"_source\":{\"title\":\"hat\"},\"_replication\":{}}");

        assertThat(ids).endsWith("7");
    }

    @Test
    void reportsAStrayQuoteInsteadOfChoosingAnotherDelimiter() {
        assertThatThrownBy(() -> readAll("id;title;price\n1;\"Tiffany\" lamp;1,00\n" + "2;Lamp;2,00 net\n".repeat(9)))
                .hasMessageContaining("line 2: a quoted cell is malformed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Size:\n"})
    void ignoresADelimiterInsideMultiLineCells(String firstLine) throws IOException {
        String row = "1,Lamp,\"" + firstLine + "Width\t40 cm\nHeight\t55 cm\nColour\tred\"\n";
        assertThat(readAll("id,title,description\n" + row.repeat(5)))
                .hasSize(5)
                .allMatch(line -> line.startsWith("{\"id\":1,\"title\":\"Lamp\""));
    }

    @Test
    void takesNoTableBelowManyTitlesForASingleColumn() throws IOException {
        assertThat(readAll("title\nlamp\ndesk, oak\nchair\nbed\n")).hasSize(4).contains("{\"title\":\"desk, oak\"}");
        String csv = "Export\nJanuary\nOslo\nid;title\n1;Lamp\n";
        assertThatThrownBy(() -> readAll(csv)).hasMessageContaining("may be [;]; pass --delimiter");
        options.delimiter = ";";
        assertThat(readAll(csv)).containsExactly("{\"id\":1,\"title\":\"Lamp\"}");
    }

    @Test
    void keepsIdsThatLookLikeOneNumberDistinct() throws IOException {
        readAll("id,a\n12E3,x\n12000,x\n+5,x\n0E1,x\n00E2,x\n");
        assertThat(ids).containsExactly("12E3", "12000", "+5", "0E1", "00E2");
    }

    @Test
    void takesNoListInACellForColumns() throws IOException {
        assertThatThrownBy(() -> readAll("title\nred|blue\ngreen|big\n")).hasMessageContaining("pass --delimiter");
        assertThat(readAll("id,tags\n1,a|b|c\n2,d|e|f\n")).startsWith("{\"id\":1,\"tags\":\"a|b|c\"}");
        assertThat(readAll("id\ttitle\n1\tLamp, brass, old\n2\tChair, oak, new\n"))
                .containsExactly(
                        "{\"id\":1,\"title\":\"Lamp, brass, old\"}", "{\"id\":2,\"title\":\"Chair, oak, new\"}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "size\nS|M\n38|40\n42|44\n",
                "size\nS,M\n38,40\n42,44\n",
                "variant\nred;XL\nblue;38\ngreen;40\n",
                "size\nXL\nS|M\n38|40\n"
            })
    void stopsIfATableBelowTitlesMayBeOneColumnOfLists(String csv) throws IOException {
        assertThatThrownBy(() -> readAll(csv)).hasMessageContainingAll("single column", "--delimiter");
        options.delimiter = "tab";
        assertThat(readAll(csv)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Export\nid|title\n1|Lamp\n",
                "Export\nid;title\nA1;Lamp\n",
                "Export\n\ntitle;price\nLamp;5\n",
                "Export\ntitle;price\nLamp;5,00\n",
                "Export\n\"title\";\"price\"\n\"Lamp\";5\n",
                "Export\ntitle,price\nLamp,5\n",
                "Export\ntitle\tprice\nLamp\t5\n",
                "# Export\ntitle|city\nLamp|Oslo\n"
            })
    void readsATableBelowATitle(String csv) throws IOException {
        assertThat(readAll(csv)).singleElement().asString().contains("\"title\":\"Lamp\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,title\n1,\"Retro desk\n2,Lamp\n3,TV 27\"\n",
                "id, title\r\n1, \"Retro desk\r\n2, Lamp\r\n3, TV 27\"\r\n",
                "sku;title;price\nA;\"Retro desk;5\nB;Lamp;\nC;TV 27\";7\n",
                "title,city\n\"Retro desk,Oslo\nLamp,Bergen\nTV 27\",Oslo\n",
                "title\n\"Retro desk\nLamp\nTV 27\"\n",
                "city\ttitle\nOslo\t\"Retro desk\nOslo\tLamp\nBergen\tTV 27\"\n"
            })
    void stopsIfTwoQuotesMayEncloseRows(String csv) throws IOException {
        assertThatThrownBy(() -> readAll(csv)).hasMessageContainingAll("line 2", "through 4", "--quotes");
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs("--quotes=literal");
        assertThat(readAll(csv)).hasSize(3).first().asString().contains("\"title\":\"\\\"Retro desk\"");
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs("--quotes=rfc4180");
        assertThat(readAll(csv)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,address\nAda,\"12 Main St\nSpringfield, IL\"\n",
                "id,tags\n1,\"red\nblue,green\"\n",
                "id,text\n1,\"Sizes:\n38, 40\"\n",
                "id,tags,price\n1,\"red,green\nblue,black\",7\n",
                "text,price,stock\n\"Lamp\nas new\",5,6\n",
                "id\ttext\n1\t\"Size:\nWidth\t40 cm\"\n",
                "\"title\"\n\"Lamp\nas new\"\n"
            })
    void readsAMultiLineCellWhoseLinesAreNoRows(String csv) throws IOException {
        assertThat(readAll(csv)).singleElement().asString().startsWith("{").contains("\\n");
    }

    @Test
    void readsAPossibleTimeRangeAsAnOffsetOnlyWithADateFormat() throws IOException {
        String csv = "a,pickup\nx,2024-01-31 09:00-05:00\n";
        assertThatThrownBy(() -> readAll(csv))
                .hasMessageContainingAll("line 2", "time range", "--date-format", "--type pickup=keyword");
        options.typesByPath.put("pickup", "date");
        assertThat(readAll(csv)).singleElement().asString().contains("time range", "--date-format");
        options.dateFormat = "yyyy-MM-dd HH:mmXXX";
        assertThat(readAll(csv)).containsExactly("{\"a\":\"x\",\"pickup\":\"2024-01-31T14:00:00Z\"}");
    }

    @Test
    void stopsIfTwoDelimitersArePlausible() throws IOException {
        String csv = "title;price, net\nLamp;1,50\n";
        assertThatThrownBy(() -> readAll(csv)).hasMessageContaining("may be [,] or [;]; pass --delimiter");
        options.delimiter = ";";
        options.typesByPath.put("price, net", "double");
        assertThat(readAll(csv)).containsExactly("{\"title\":\"Lamp\",\"price, net\":1.5}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5\tTV 27\"\tused", "5\tTV\t27\""})
    void keepsTheRowsBetweenStrayQuotesOfTabSeparatedText(String lastRow) throws IOException {
        assertThat(readAll("id\ttitle\tstate\n1\tLamp\t\"as new\n2\tDesk\tused\n3\tshort\n4\tBed\tused\n" + lastRow))
                .contains("4: expected 3 columns, got 2");
        assertThat(ids).containsExactly("1", "2", "4", "5");
    }

    @Test
    void namesEveryLineOfARejectedRecord() throws IOException {
        assertThat(readAll("id,title,state\n1,Lamp,\"as new\n2,Desk,used\n3,TV 27\",used\n4,Bed,used\n"))
                .startsWith("2: expected 3 columns, got 4; its quotes enclose every line through 4");
    }

    @Test
    void keepsALeadingZeroAfterTheSampledRows() throws IOException {
        assertThat(readAll("a,zip\n" + "x,10115\n".repeat(10_000) + "x,01067\n"))
                .endsWith("{\"a\":\"x\",\"zip\":\"01067\"}");
    }

    @Test
    void takesNeitherATimeRangeNorASerialNumberForAnOffset() throws IOException {
        assertThat(readAll("a,order\nx,2024-01-15-0002\n"))
                .containsExactly("{\"a\":\"x\",\"order\":\"2024-01-15-0002\"}");
        assertThatThrownBy(() -> readAll("a,pickup\nx,31.01.2024 09:00-11:00\n"))
                .hasMessageContainingAll("line 2", "--type pickup=keyword");
    }

    @Test
    void roundsNoIntegerBeyond64Bits() throws IOException {
        readAll("{\"hash\":9223372036854775809,\"mass\":1e30}");
        assertThat(mappings.findValuesAsString("type")).containsExactly("keyword", "double");
        options.typesByPath.put("hash", "double");
        assertThat(readAll("{\"hash\":9223372036854775809}").getFirst()).contains("has more digits");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "[%s]"})
    void keepsTheNotationOfJsonNumbers(String template) throws IOException {
        String row = "{\"code\":[1e3,0.0000001,-0.0,-0,1e9999999999]}";
        options.typesByPath.put("code", "keyword");
        assertThat(readAll(template.formatted(row))).containsExactly(row);
    }

    @Test
    void appliesTheDateOrderToDottedDates() throws IOException {
        options.dateOrder = InputOptions.DateOrder.MDY;
        assertThat(readAll("a,day\nx,01.02.2024\n")).containsExactly("{\"a\":\"x\",\"day\":\"2024-01-02\"}");
    }

    @ParameterizedTest
    @CsvSource({
        "MM.dd.yyyy,1.2.2024",
        "MM.dd.yyyy,01.02.2024 10:30",
        "MM.dd.yy HH:mm,01.02.2024",
        "MM/dd/yyyy,13/2/2024",
        "yyyy-dd-MM,2024-2-1",
        ",202401021030"
    })
    void rejectsADateThatOnlyAContradictingFormatReads(String dateFormat, String cell) throws IOException {
        options.typesByPath.put("day", "date");
        options.dateFormat = dateFormat;
        assertThat(readAll("a,day\nx," + cell)).singleElement().asString().contains("is not a date");
    }

    @Test
    void appliesTheDateFormatToJsonValuesThatTheServerWouldMisread() throws IOException {
        options.typesByPath.put("day", "date");
        options.dateFormat = "yyyyMMdd";
        assertThat(readAll("{\"day\":20240102}\n{\"day\":1704191400000}\n{\"day\":20241302}"))
                .containsExactly(
                        "{\"day\":\"2024-01-02\"}",
                        "{\"day\":1704191400000}",
                        "3: field [day]: [20241302] is not a date in this field's format; see --date-format");
        options.dateFormat = "yyyy-dd-MM";
        assertThat(readAll("{\"day\":\"2024-02-01\"}")).containsExactly("{\"day\":\"2024-01-02\"}");
    }

    @Test
    void stopsAtADateFormatThatLeavesTheTimeOpen() {
        options.dateFormat = "dd.MM.yy hh:mm";
        assertThatThrownBy(() -> readAll("a,day\nx,31.01.24 09:30\n")).hasMessageContaining("the hour of the day is H");
    }

    @Test
    void takesTheIdOfAnIntegerFieldFromItsValue() throws IOException {
        readAll("id,a\n1.0,x\n");
        readAll("{\"id\":2.0}");
        readAll("id,a\n3.1,x\n3.10,x\n");
        readAll("id,a\n004,x\n");
        assertThat(ids).containsExactly("1", "2", "3.1", "3.10", "004");
    }

    @Test
    void dropsTheDotsOfAnAbbreviatedColumnAndNamesOtherInvalidFields() throws IOException {
        assertThat(readAll("No.,Art.-Nr.,size.cm\n1,2,3\n")).containsExactly("{\"No\":1,\"Art-Nr\":2,\"size.cm\":3}");
        assertThatThrownBy(() -> readAll("{\"No.\":1}")).hasMessageContaining("field [No.]");
        assertThatThrownBy(() -> readAll("price,price.currency\n1,EUR\n"))
                .hasMessageContaining("field [price.currency]");
    }

    @Test
    void stopsIfTwoQuotesMayEncloseShortRows() {
        assertThatThrownBy(() -> readAll("id,title,note\n1,\"Retro desk\n2,Lamp\n3,TV 27\",used\n"))
                .hasMessageContaining("--quotes");
    }

    @Test
    void keepsCodesThatLookLikeExponents() throws IOException {
        String row = "{\"sku\":[\"1000\",\"12E3\",\"000E12\"]}";
        assertThat(readAll(row)).containsExactly(row);
        assertThat(readAll("a,sku\nx,12E3\n")).containsExactly("{\"a\":\"x\",\"sku\":\"12E3\"}");
    }

    @Test
    void prefersTheExactNameOfTheIdField() throws IOException {
        readAll("ID,id\n7,a\n7,b\n");
        assertThat(ids).containsExactly("a", "b");
        assertThatThrownBy(() -> readAll("ID,Id\n7,a\n")).hasMessageContaining("pass --id-field");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_id", "id", "_version"})
    void rejectsAnIdOrVersionThatTheSampledRowsLack(String name) throws IOException {
        assertThat(readAll("{\"a\":1}\n".repeat(10_000) + "{\"" + name + "\":7}")
                        .getLast())
                .startsWith("10001: the first rows have no field [" + name + "]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"14:00 -16:00", "09:00 -11:00", "09:00 -11", "9:00 AM -05", "14:00:00-16:00"})
    void stopsAtATimeSlot(String slot) {
        assertThatThrownBy(() -> readAll("a,pickup\nx,31.01.2024 " + slot)).hasMessageContaining("time range");
        assertThatThrownBy(() -> readAll("a,pickup\nx,2024-01-31 " + slot)).hasMessageContaining("time range");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"site\":\"partner\"}", "null"})
    void rejectsARowWithFieldsBesideItsSource(String source) throws IOException {
        String sampledRows = "{\"id\":1,\"title\":\"coat\"}\n".repeat(10_000);

        List<String> lines = readAll(sampledRows + "{\"id\":2,\"title\":\"scarf\",\"_source\":" + source + "}\n"
                + "{\"id\":3,\"_index\":\"items\",\"sort\":[1],\"_source\":{\"title\":\"hat\"}}");

        assertThat(lines.get(10_000)).startsWith("10001: ").contains("[title] beside it would be lost");
        assertThat(ids).endsWith("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fields", "sort", "found", "_price"})
    void rejectsAFieldBesideItsSourceThatOnlyResemblesMetadata(String name) throws IOException {
        String sampledRows = "{\"id\":1,\"title\":\"coat\"}\n".repeat(10_000);

        List<String> lines = readAll(sampledRows + "{\"id\":2,\"" + name + "\":7,\"_source\":{\"site\":\"a\"}}");

        assertThat(lines.getLast()).startsWith("10001: ").contains("[" + name + "] beside it would be lost");
    }

    @Test
    void acceptsOneCurrencyInAField() throws IOException {
        assertThatThrownBy(() -> readAll("a,price\nx,$10\nx,€10\n"))
                .hasMessageContainingAll("line 3", "another currency");
        assertThat(readAll("a,price\n" + "x,$10\n".repeat(10_000) + "x,€10\nx,50¢\n"))
                .map(line -> line.split(":", 2)[0])
                .endsWith("10002", "10003");
    }

    private List<String> readAll(String content) throws IOException {
        return readAll(content.getBytes(UTF_8));
    }

    private List<String> readAll(byte[] content) throws IOException {
        List<String> lines = new ArrayList<>();
        Consumer<Row.Rejected> rejections = row -> lines.add(row.lineNumber() + ": " + row.reason());
        try (InputFile file = new InputFile(Files.write(directory.resolve("input"), content), options, _ -> {})) {
            mappings = DocumentReader.proposeMappings(file, messages::add);
            DocumentReader reader = new DocumentReader(file, List.of(mappings), messages::add);
            for (Document document = reader.readDocument(rejections);
                    document != null;
                    document = reader.readDocument(rejections)) {
                lines.add(document.source().toString());
                ids.add(document.id());
            }
        }
        return lines;
    }
}
