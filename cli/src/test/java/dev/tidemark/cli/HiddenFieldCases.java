package dev.tidemark.cli;

import static dev.tidemark.cli.TestIndex.createIndex;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cases of {@link ApiRegressionIT} in which a key without the role {@code admin} must not get a hidden value. */
abstract class HiddenFieldCases {
    private static final String EMAIL = "seller@example.com";
    private static final String SOURCE = "{'title': 'wool coat', 'seller_email': '" + EMAIL + "'}";
    private static final String EXCLUDED_EMAIL = "'_source': {'excludes': ['seller_email']}";
    private static final String TITLE_PROPERTY = "'properties': {'title': {'type': 'text'}}";

    private final RestTarget admin;
    private final RestTarget writer;
    private final RestTarget reader;

    HiddenFieldCases(RestTarget admin, RestTarget writer, RestTarget reader) {
        this.admin = admin;
        this.writer = writer;
        this.reader = reader;
    }

    /** Bug 114. */
    @Test
    void highlightsNoHiddenField() throws IOException {
        TestIndex index = createIndex(admin, "hidden-highlight", """
                {'_source': {'excludes': ['note', 'email', 'iban', 'phone']}, 'properties': {'title': {'type': 'text'},
                  'seller': {'type': 'keyword'}, 'note': {'type': 'text'}, 'email': {'type': 'keyword', 'index': false, 'doc_values': false},
                  'iban': {'type': 'text', 'index': false}, 'phone': {'type': 'text', 'copy_to': 'all_text'}, 'all_text': {'type': 'text'}}}""");
        String[] hiddenValues = {"lowest price 40", EMAIL, "DE89 3704", "555 0199"};
        index.writeDocument(
                "1",
                "{'title': 'wool coat', 'seller': 'ann', 'note': '%s', 'email': '%s', 'iban': '%s', 'phone': '%s'}"
                        .formatted((Object[]) hiddenValues));
        String highlight =
                "'highlight': {'no_match_size': 1000, 'fields': {'note': {}, 'email': {}, 'iban': {}, 'all_text': {}}}";

        for (String search : List.of(
                "{" + highlight + "}",
                "{'size': 0, 'aggs': {'best': {'top_hits': {" + highlight + "}}}}",
                "{'collapse': {'field': 'seller', 'inner_hits': {'name': 'best', " + highlight + "}}}")) {
            assertThat(index.withTarget(reader).search(search).toString())
                    .contains("wool coat")
                    .doesNotContain(hiddenValues);
        }
    }

    /** Bug 148. */
    @Test
    void hidesANewlyHiddenFieldInAPreviewOfTheRetainedGeneration() throws IOException {
        TestIndex index = createIndex(admin, "hidden-preview", "{" + TITLE_PROPERTY + "}");
        rebuildIndex(index, "'mappings': {" + EXCLUDED_EMAIL + ", " + TITLE_PROPERTY + "}, 'keep_previous': '1h'");
        index.writeDocument("1", SOURCE);

        assertThat(readText(index, "POST", "/_search?generation=1", "{}")).doesNotContain(EMAIL);
    }

    /** Bug 155. */
    @Test
    void hidesTheValuesThatOnlyTheRetainedGenerationIndexes() throws IOException {
        TestIndex index = createIndex(
                admin,
                "hidden-values",
                "{" + EXCLUDED_EMAIL + ", 'properties': {'seller_email': {'type': 'keyword'}}}");
        rebuildIndex(
                index,
                "'mappings': {" + EXCLUDED_EMAIL
                        + "}, 'confirm_field_changes': ['seller_email'], 'keep_previous': '1h'");
        index.writeDocument("1", SOURCE);

        for (String search : List.of(
                "{'docvalue_fields': ['seller_email']}",
                "{'sort': ['seller_email']}",
                "{'aggs': {'emails': {'terms': {'field': 'seller_email'}}}}")) {
            assertThat(readText(index, "POST", "/_search?generation=1", search)).doesNotContain(EMAIL);
        }
    }

    /** Bug 154. */
    @Test
    void quotesNoHiddenValueInTheErrorOfARebuild() throws IOException {
        TestIndex index = createIndex(admin, "hidden-error", "{" + EXCLUDED_EMAIL + "}");
        index.withTarget(writer).send("PUT", "/_doc/1?refresh=true", SOURCE).requireJson();

        index.send(
                        "POST",
                        "/_rebuild",
                        "{'mappings': {" + EXCLUDED_EMAIL
                                + ", 'properties': {'seller_email': {'type': 'long', 'doc_values': false}}}, 'confirm_field_changes': ['_source']}")
                .requireJson();

        TestCluster.waitFor("the rebuild to fail")
                .until(() -> index.read("GET", "/_rebuild", "")
                        .requireJson()
                        .path("state")
                        .asString()
                        .equals("failed"));
        assertThat(readText(index, "GET", "/_rebuild", "")).contains("failed").doesNotContain(EMAIL);
    }

    /** Bug 185. */
    @Test
    void exposesAHiddenFieldOnlyAfterAConfirmedRebuild() throws IOException {
        TestIndex index = createIndex(admin, "hidden-exposed", "{" + EXCLUDED_EMAIL + ", " + TITLE_PROPERTY + "}");
        index.writeDocument("1", SOURCE);
        String mappings = "'mappings': {" + TITLE_PROPERTY + "}";

        assertThat(index.send("POST", "/_rebuild", "{" + mappings + "}").status())
                .isEqualTo(400);
        assertThat(readText(index, "GET", "/_doc/1", "")).contains("wool coat").doesNotContain(EMAIL);

        rebuildIndex(index, mappings + ", 'confirm_field_changes': ['_source']");
        assertThat(readText(index, "GET", "/_doc/1", "")).contains(EMAIL);
    }

    /** Bug 198. */
    @Test
    void quotesNoKeyOfAHiddenObjectInTheErrorOfAFieldPattern() throws IOException {
        TestIndex index = createIndex(
                admin,
                "hidden-keys",
                "{'_source': {'excludes': ['offers']}, 'properties': {'title': {'type': 'text'}, 'offers': {'type': 'object'}}}");
        index.writeDocument("1", "{'title': 'wool coat', 'offers': {'15550100': 40, '447700900123': 40}}");

        for (String field : List.of("offers", "offers.*", "offers.4*")) {
            assertThat(readText(
                            index,
                            "POST",
                            "/_search?filter_path=-_replication",
                            "{'query': {'exists': {'field': '" + field + "'}}}"))
                    .doesNotContain("15550100", "447700900123");
        }
    }

    private static void rebuildIndex(TestIndex index, String members) throws IOException {
        index.send("POST", "/_rebuild", "{" + members + "}").requireJson();
        index.waitForGeneration(2);
    }

    /** Returns the body that the role {@code read} gets, whatever the status. */
    private String readText(TestIndex index, String method, String path, String body) throws IOException {
        return new String(index.withTarget(reader).read(method, path, body).body(), UTF_8);
    }
}
