package dev.tidemark.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class BulkParserTest {
    private static final WriteItemBuilder.Limits LIMITS = new WriteItemBuilder.Limits(64, 256);

    /** The options of an action line, and the text that its error must contain. */
    private static final List<List<String>> DEFECTS = List.of(
            List.of("{\"_id\":\"a\",\"routing\":\"r\"}}", "[routing]"),
            List.of("{\"_id\":\"" + "é".repeat(33) + "\"}}", "limits.max_id_bytes"),
            List.of("{\"_id\":\"\"}}", "must not be empty"),
            List.of("{\"_id\":\"\\ud800\"}}", "surrogate"),
            List.of("{\"_id\":\"a\",\"_index\":\"\\ud800\"}}", "[_index]"),
            List.of("{\"_id\":\"a\",\"version\":1.5}}", "[version]"),
            List.of("{\"_id\":[1]}}", "[_id]"),
            List.of("{\"_id\":\"a\",\"_id\":\"b\"}}", "Duplicate"),
            List.of("{\"_id\":\"a\"}}{}", "exactly one action"),
            List.of("{\"_id\":", "Malformed"),
            List.of("7}", "expected an object"));

    record Item(WriteOperation.Type type, String id, String text, int defect, int blankLineCount) {
        boolean isDefective() {
            return defect < DEFECTS.size();
        }

        String getSource() {
            return type == WriteOperation.Type.DELETE ? "" : "{\"text\":" + Json.MAPPER.writeValueAsString(text) + "}";
        }

        String formatLines(String newline) {
            String options = isDefective()
                    ? DEFECTS.get(defect).getFirst()
                    : "{\"_id\":" + Json.MAPPER.writeValueAsString(id) + "}}";
            String separator = newline + (" " + newline).repeat(blankLineCount);
            return "{\"" + type.name().toLowerCase(Locale.ROOT) + "\":" + options + separator
                    + (getSource().isEmpty() ? "" : getSource() + separator);
        }
    }

    @Provide
    Arbitrary<List<Item>> provideItems() {
        return Combinators.combine(
                        Arbitraries.of(WriteOperation.Type.class),
                        Arbitraries.strings().ofMinLength(1).ofMaxLength(16),
                        Arbitraries.strings().ofMaxLength(30),
                        Arbitraries.integers().between(0, 3 * DEFECTS.size()),
                        Arbitraries.integers().between(0, 2))
                .as(Item::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(20);
    }

    private static List<WriteItem> parseBulk(byte[] body) {
        return BulkParser.parseItems(body, "default", LIMITS, _ -> {});
    }

    private static List<WriteItem> parseBulk(String body) {
        return parseBulk(body.getBytes(StandardCharsets.UTF_8));
    }

    @Property(seed = "1")
    void aDefectAffectsOnlyItsOwnItem(
            @ForAll("provideItems") List<Item> items, @ForAll boolean crlf, @ForAll boolean marked) {
        StringBuilder text = new StringBuilder(marked ? "\uFEFF" : "");
        items.forEach(item -> text.append(item.formatLines(crlf ? "\r\n" : "\n")));
        byte[] body = text.toString().getBytes(StandardCharsets.UTF_8);

        List<WriteItem> parsed = parseBulk(body);

        assertThat(parsed).hasSameSizeAs(items);
        for (int i = 0; i < items.size(); i++) {
            Item expected = items.get(i);
            assertThat(parsed.get(i).type()).isEqualTo(expected.type());
            if (expected.isDefective()) {
                assertThat(parsed.get(i).error().status()).isEqualTo(400);
                assertThat(parsed.get(i).error().reason())
                        .contains(DEFECTS.get(expected.defect()).getLast());
            } else {
                assertThat(parsed.get(i).error()).isNull();
                assertThat(parsed.get(i).id()).isEqualTo(expected.id());
                assertThat(parsed.get(i).toOperation(body).body())
                        .asString(StandardCharsets.UTF_8)
                        .isEqualTo(expected.getSource());
            }
        }
        assertSerializable(parsed, body);
    }

    @Property(seed = "2", tries = 5_000)
    void aCorruptedBodyGivesItemsOrStatus400(
            @ForAll("provideItems") List<Item> items, @ForAll int position, @ForAll byte value) {
        StringBuilder text = new StringBuilder();
        items.forEach(item -> text.append(item.formatLines("\n")));
        byte[] body = text.toString().getBytes(StandardCharsets.UTF_8);
        body[Math.floorMod(position, body.length)] = value;
        try {
            assertSerializable(parseBulk(body), body);
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
        }
    }

    private static void assertSerializable(List<WriteItem> items, byte[] body) {
        WriteResult created = new WriteResult(WriteResult.Outcome.CREATED, 1, 1, null);
        List<WriteResult> results = items.stream()
                .map(item -> item.error() == null ? created : WriteResult.ofFailure(item.error()))
                .toList();
        byte[] response =
                WriteResponses.formatBulkResults(items, results, false, 0).body();
        assertThat(Json.MAPPER.readTree(response).required("items")).hasSameSizeAs(items);
        items.stream()
                .filter(item -> item.error() == null)
                .forEach(item -> Json.BINARY_MAPPER.writeValueAsBytes(item.toOperation(body)));
    }

    @Example
    void anEmptySourceDoesNotConsumeTheNextAction() {
        List<WriteItem> items = parseBulk("{\"index\":{}}\n\n{\"delete\":{\"_id\":7}}\n{\"create\":{}}\n");
        assertThat(items).extracting(item -> item.error() == null).containsExactly(false, true, false);
        assertThat(items.get(1).id()).isEqualTo("7");
    }

    @Example
    void readsConditionsAndLimitsSources() {
        List<WriteItem> items = parseBulk("""
                {"index":{"_index":"other","_id":"a","version":"9","version_type":"external","routing":null}}
                %s
                {"index":{"_id":"b"}}
                %s
                """.formatted("1".repeat(256), "1".repeat(257)));
        assertThat(items.getFirst().indexName()).isEqualTo("other");
        assertThat(items.getFirst().error()).isNull();
        assertThat(items.getFirst().condition())
                .isEqualTo(new WriteCondition(WriteCondition.VersionType.EXTERNAL, 9L, null, null));
        assertThat(items.getLast().error().reason()).contains("limits.max_document_bytes");
    }

    @Example
    void acceptsAnExportedRowOfTwiceTheLimit() {
        String action = "{\"index\":{\"_id\":\"a\",\"allow_recreate\":true,\"if_max_seq_no\":1}}\n";
        List<WriteItem> items = parseBulk(action + "1".repeat(512) + "\n" + action + "1".repeat(513) + "\n");
        assertThat(items).extracting(item -> item.error() == null).containsExactly(true, false);
    }

    @Example
    void generatesDistinctIds() {
        assertThat(parseBulk("{\"index\":{}}\n{}\n".repeat(1_000)))
                .extracting(WriteItem::id)
                .doesNotHaveDuplicates()
                .allMatch(id -> id.matches("[\\w-]{20}"));
    }

    @Example
    void refusesABodyWhoseItemsCannotBeDelimited() {
        for (String body : List.of("{\"upsert\":{}}\n{}\n", "garbage\n", "{\"index\":{}}\n{}", "\n")) {
            assertThatThrownBy(() -> parseBulk(body)).isInstanceOf(ApiException.class);
        }
    }
}
