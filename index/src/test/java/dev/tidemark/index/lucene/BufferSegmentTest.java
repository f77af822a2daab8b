package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.Test;

class BufferSegmentTest {
    private final List<RuntimeException> reportedErrors = new ArrayList<>();

    @Test
    void indexesASavedDocumentWhoseAnalysisOverflowsTheStack() throws IOException {
        String settings =
                "{'analysis': {'char_filter': {'p': {'type': 'pattern_replace', 'pattern': '\\\\R+', 'replacement': ' '}},"
                        + "'analyzer': {'default': {'tokenizer': 'standard', 'char_filter': 'p'}}}}";

        assertIndexesCoat(settings, "{'title': 'wool" + "\\r\\n\\n".repeat(100_000) + "coat'}");

        assertThat(reportedErrors).isEmpty();
    }

    @Test
    void indexesTheMappedFieldsBesideOneThatStrictForbids() throws IOException {
        assertIndexesCoat("{}", "{'color': 'red', 'title': 'coat'}");

        assertThat(reportedErrors).singleElement().asString().contains("[color]");
    }

    private void assertIndexesCoat(String settings, String source) throws IOException {
        String mappings = "{\"dynamic\": \"strict\", \"properties\": {\"title\": {\"type\": \"text\"}}}";
        Schema schema = Schema.of(new Layout(1, 0, false, settings.replace('\'', '"'), mappings, 2));
        BufferSegment segment = new BufferSegment(schema, new Vocabularies(), null);

        segment.addDocument(
                new DocumentRecord.Put(1, 1, "id", 1, source.replace('\'', '"').getBytes(UTF_8)),
                false,
                _ -> {},
                (_, error) -> reportedErrors.add(error));

        assertThat(segment.openBaseReader().docFreq(new Term("title", "coat"))).isOne();
    }
}
