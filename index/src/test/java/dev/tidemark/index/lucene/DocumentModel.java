package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;

/** Seeded puts, attribute updates and deletes, and the documents that they yield. It renders each source anew, without patches. */
final class DocumentModel {
    static final ShardId SHARD = new ShardId(1, 1, 0);

    /** {@code rank} and {@code sold} are indexed, but are no attributes. {@code note} is not indexed. */
    static final Layout LAYOUT = Layouts.parseLayout(Json.MAPPER.readTree("""
            {"settings": {"number_of_shards": 1, "sort.field": "rank"},
             "mappings": {"properties": {
               "rank": {"type": "long"}, "price": {"type": "long"}, "views": {"type": "long"},
               "likes": {"type": "long", "ignore_malformed": true}, "sold": {"type": "boolean"}}}}"""), null, Settings.DEFAULTS);

    private static final List<String> NUMERIC_FIELDS = List.of("rank", "price", "views", "likes");
    private static final String MALFORMED_LITERAL = "\"many\"";

    /** {@code literals} is in the order of the source. */
    record Document(long seqNo, long contentSeqNo, Map<String, String> literals, Set<String> updatedFields) {
        String renderSource() {
            return literals.entrySet().stream()
                    .map(field -> "\"" + field.getKey() + "\": " + field.getValue())
                    .collect(Collectors.joining(", ", "{", "}"));
        }
    }

    private final Random random;
    private final int idCount;
    private Map<String, Document> documents = new HashMap<>();
    private long seqNo;

    DocumentModel(long seed, int idCount) {
        random = new Random(seed);
        this.idCount = idCount;
    }

    Map<String, Document> copyDocuments() {
        return Map.copyOf(documents);
    }

    void resetDocuments(Map<String, Document> newDocuments) {
        documents = new HashMap<>(newDocuments);
    }

    DocumentRecord createRandomRecord() {
        String id = "id-" + random.nextInt(1 + random.nextInt(idCount));
        int choice = random.nextInt(20);
        if (choice < 2 || !documents.containsKey(id)) {
            return createPut(id);
        }
        return choice == 2
                ? createDelete(id)
                : createUpdate(id, choice == 3 ? List.of("rank", "sold") : List.of("price", "views", "likes", "note"));
    }

    DocumentRecord createPut(String id) {
        List<String> fieldNames = new ArrayList<>(List.of("rank", "price", "likes", "sold", "note"));
        fieldNames.removeIf(_ -> random.nextInt(5) == 0);
        fieldNames.add("views");
        Collections.shuffle(fieldNames, random);
        Map<String, String> literals = new LinkedHashMap<>();
        fieldNames.forEach(name -> literals.put(name, createLiteral(name)));
        Document document = new Document(++seqNo, seqNo, literals, Set.of());
        documents.put(id, document);
        return new DocumentRecord.Put(
                seqNo,
                SHARD.indexId(),
                id,
                seqNo + 1,
                computeExternalVersion(seqNo),
                document.renderSource().getBytes(UTF_8));
    }

    DocumentRecord createDelete(String id) {
        documents.remove(id);
        return new DocumentRecord.Delete(++seqNo, SHARD.indexId(), id, seqNo);
    }

    /** Changes one of {@code fieldNames}, if the document has it. */
    DocumentRecord.Update createUpdate(String id, List<String> fieldNames) {
        Document previous = Objects.requireNonNull(documents.get(id));
        Map<String, String> literals = new LinkedHashMap<>(previous.literals());
        Set<String> updatedFields = new HashSet<>(previous.updatedFields());
        String fieldName = fieldNames.get(random.nextInt(fieldNames.size()));
        literals.replace(fieldName, createLiteral(fieldName));
        updatedFields.add(fieldName);
        documents.put(id, new Document(++seqNo, previous.contentSeqNo(), literals, updatedFields));
        List<AttributeValue> values = new ArrayList<>();
        literals.forEach(
                (name, literal) -> values.add(new AttributeValue(name, values.size(), literal.getBytes(UTF_8))));
        values.removeIf(value -> !updatedFields.contains(value.fieldName()));
        return new DocumentRecord.Update(
                seqNo,
                SHARD.indexId(),
                id,
                seqNo + 1,
                computeExternalVersion(seqNo),
                previous.contentSeqNo(),
                new AttributePatch(values));
    }

    private String createLiteral(String fieldName) {
        if (fieldName.equals("sold")) {
            return String.valueOf(random.nextBoolean());
        }
        return fieldName.equals("likes") && random.nextInt(10) == 0
                ? MALFORMED_LITERAL
                : String.valueOf(random.nextLong() >> random.nextInt(Long.SIZE));
    }

    private static ExternalVersion computeExternalVersion(long position) {
        return position % 2 == 0
                ? ExternalVersion.NONE
                : new ExternalVersion(position / 2, ExternalVersion.Origin.EARLIER_PUT);
    }

    /** Compares the positions, versions, sources and doc values of all documents. */
    static void assertDocuments(Snapshot snapshot, Map<String, Document> expectedDocuments) throws IOException {
        Set<String> ids = new HashSet<>();
        for (LeafReader leaf : ((LuceneSnapshot) snapshot).getLeaves()) {
            StoredDocuments stored = new StoredDocuments(leaf);
            DocIdSetIterator updatedDocIds = SegmentState.resolveState(leaf).iterateUpdatedDocuments();
            Map<String, SortedNumericDocValues> docValues = new HashMap<>();
            for (String name : NUMERIC_FIELDS) {
                docValues.put(name, DocValues.getSortedNumeric(leaf, name));
            }
            for (int docId = 0; docId < leaf.maxDoc(); docId++) {
                if (leaf.getLiveDocs() == null || leaf.getLiveDocs().get(docId)) {
                    DocumentRecord.Put put = stored.readPut(docId, SHARD.indexId());
                    Document expected = Objects.requireNonNull(expectedDocuments.get(put.id()), put.id());
                    assertThat(ids.add(put.id())).isTrue();
                    assertPut(put, expected);
                    assertDocValues(docValues, docId, expected);
                    if (put.seqNo() != put.contentSeqNo()) {
                        assertThat(updatedDocIds.advance(docId)).isEqualTo(docId);
                    }
                }
            }
        }
        assertThat(ids).isEqualTo(expectedDocuments.keySet());
    }

    private static void assertPut(DocumentRecord.Put put, Document expected) {
        assertThat(List.of(
                        put.seqNo(),
                        put.contentSeqNo(),
                        put.version(),
                        put.externalVersion(),
                        new String(put.source(), UTF_8)))
                .isEqualTo(List.of(
                        expected.seqNo(),
                        expected.contentSeqNo(),
                        expected.seqNo() + 1,
                        computeExternalVersion(expected.seqNo()),
                        expected.renderSource()));
    }

    private static void assertDocValues(Map<String, SortedNumericDocValues> docValues, int docId, Document expected)
            throws IOException {
        for (Map.Entry<String, SortedNumericDocValues> field : docValues.entrySet()) {
            SortedNumericDocValues values = field.getValue();
            assertThat(values.advanceExact(docId) ? String.valueOf(values.nextValue()) : MALFORMED_LITERAL)
                    .isEqualTo(expected.literals().getOrDefault(field.getKey(), MALFORMED_LITERAL));
        }
    }
}
