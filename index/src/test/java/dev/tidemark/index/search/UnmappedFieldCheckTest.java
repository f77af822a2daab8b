package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Field patterns under a mapping that omits {@code dynamic}, in the indexing versions without and with terms for unmapped paths. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class UnmappedFieldCheckTest {
    private static final String MAPPINGS = """
            {"properties": {"title": {"type": "text"}, "raw": {"enabled": false}, "extra": {"dynamic": "false"},
              "seller": {"properties": {"name": {"type": "keyword"}}}}}""";
    private static final String ALL_FIELDS_SEARCH = "{'query': {'multi_match': {'query': 'lamp'}}}";

    private final ThreadEventLoop loop = new ThreadEventLoop("unmapped-fields");
    private Layout layout;
    private final MemorySegment memory;
    private int seqNo;

    private record View(ShardId getShard, Layout getLayout, IndexSearcher getSearcher) implements ShardView {
        @Override
        public void close() {}
    }

    UnmappedFieldCheckTest(int indexingVersion) {
        layout = new Layout(1, 0, false, "{}", MAPPINGS, indexingVersion);
        memory = new MemorySegment(Schema.of(layout).getAnalyzer());
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ALL_FIELDS_SEARCH,
                "{'query': {'bool': {'must_not': {'exists': {'field': 'seller'}}}}}",
                "{'query': {'simple_query_string': {'query': 'acme'}}}",
                "{'post_filter': {'multi_match': {'query': 'acme', 'fields': ['sel*']}}}",
                "{'aggs': {'a': {'filter': {'exists': {'field': 'seller.company.*'}}}}}",
                "{'docvalue_fields': ['seller.*']}",
                "{'highlight': {'require_field_match': false, 'fields': {'*': {}}}}"
            })
    void refusesAPatternOnceADocumentHasASelectableField(String search) throws IOException {
        memory.addDocument(createDocument("{'title': 'lamp', 'seller': {'name': 'Ann'}}"));
        IndexReader earlier = memory.openReader();
        executeSearch(search, earlier);

        memory.addDocument(createDocument("{'seller': {'company': {'name': 'Acme'}}}"));

        assertThatThrownBy(() -> executeSearch(search, memory.openReader()))
                .hasMessageContaining("field [seller.company]");
        assertThatCode(() -> executeSearch(search, earlier)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            *; 'raw': {'a': 1}, 'extra': {'a': 1}, 'raw.b': 1
            *; 'color': null, 'seller': [{'phones': [], 'company': {'name': null}}]
            tit*; 'images': ['a'], 'seller.company': 'Acme'
            """)
    void answersAPatternThatMissesNoValue(String pattern, String properties) throws IOException {
        memory.addDocument(createDocument("{'title': 'lamp', " + properties + "}"));
        String search = "{'query': {'multi_match': {'query': 'lamp', 'fields': ['" + pattern
                + "']}}, 'highlight': {'fields': {'*': {}}}}";

        assertThat(executeSearch(search, memory.openReader()).hitKeys()).hasSize(1);
    }

    @Test
    void ignoresDeletedDocumentsOnlyInLaterViews() throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig(Schema.of(layout).getAnalyzer()).setMergePolicy(NoMergePolicy.INSTANCE);
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int i = 0; i < 5000; i++) {
                writer.addDocument(createDocument("{'title': 'lamp'}"));
            }
            writer.addDocument(createDocument("{'seller.company': 'Acme'}"));
            try (DirectoryReader earlier = DirectoryReader.open(writer)) {
                writer.deleteDocuments(StoredDocuments.createIdTerm("id" + seqNo));
                try (DirectoryReader later = DirectoryReader.open(writer)) {
                    assertThat(executeSearch(ALL_FIELDS_SEARCH, later).hitKeys())
                            .hasSize(10);
                }
                assertThatThrownBy(() -> executeSearch(ALL_FIELDS_SEARCH, earlier))
                        .hasMessageContaining("field [seller.company]");
            }
        }
    }

    @Test
    void refusesEveryPatternBeyondTheLimitOnPaths() throws IOException {
        String properties =
                IntStream.range(0, 1000).mapToObj(i -> "'f" + i + "': 1").collect(Collectors.joining(","));
        memory.addDocument(createDocument("{" + properties + ", 'seller': {'" + "x".repeat(40_000) + "': 1}}"));

        assertThatThrownBy(() -> executeSearch("{'query': {'exists': {'field': 'seller'}}}", memory.openReader()))
                .hasMessageContaining("field [*]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seller", "seller.1*", "seller.2*"})
    void revealsNoKeyOfAHiddenObject(String pattern) throws IOException {
        layout = new Layout(
                1,
                0,
                false,
                "{}",
                "{\"_source\": {\"excludes\": [\"seller\"]}, " + MAPPINGS.substring(1),
                layout.indexingVersion());
        memory.addDocument(createDocument("{'seller': {'15550100': 1}}"));

        assertThatThrownBy(
                        () -> executeSearch("{'query': {'exists': {'field': '" + pattern + "'}}}", memory.openReader()))
                .hasMessageContaining("a field [seller.*]")
                .hasMessageNotContaining("15550100");
    }

    private List<IndexableField> createDocument(String source) {
        seqNo++;
        return Schema.of(layout)
                .createDocument(new Put(
                        seqNo, 1, "id" + seqNo, 1, source.replace('\'', '"').getBytes(UTF_8)));
    }

    private ShardSearchResponse executeSearch(String search, IndexReader reader) {
        return RandomShards.executeSearch(
                search,
                List.of(new View(new ShardId(1, 1, 0), layout, new IndexSearcher(reader))),
                new SegmentCache(ForcedPaths.createDisabledManager()),
                new SearchDeadline(loop, RandomShards.LIMITS.timeout()));
    }
}
