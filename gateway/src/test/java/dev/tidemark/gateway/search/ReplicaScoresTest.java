package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.postings.MappedTerms;
import dev.tidemark.protocol.verify.DocumentDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares replicas that hold different deleted documents with one that has only ever held the live ones. */
class ReplicaScoresTest {
    private static final int WRITE_COUNT = 12_000;
    private static final int ID_COUNT = 4000;
    private static final String DEFINITION = """
            {'settings': {'number_of_shards': 2, 'analysis': {
               'filter': {'synonyms': {'type': 'synonym', 'synonyms': ['w3, obsolete', 'w4, w5']}},
               'analyzer': {'synonyms': {'tokenizer': 'standard', 'filter': ['synonyms']}}}},
             'mappings': {'properties': {'title': {'type': 'text', 'search_analyzer': 'synonyms'},
               'description': {'type': 'text'}, 'note': {'type': 'text', 'analyzer': 'synonyms'},
               'sold': {'type': 'boolean'}, 'price': {'type': 'long'}}}}""";
    private static final List<String> QUERIES = List.of(
            "{'match': {'title': 'w1'}}",
            "{'match': {'description': {'query': 'w1 w2', 'operator': 'and'}}}",
            "{'match': {'title': 'w1 w3 w4'}}",
            "{'match_phrase': {'title': 'w1 w3'}}",
            "{'match_phrase': {'description': {'query': 'w1 w2', 'slop': 2}}}",
            "{'multi_match': {'query': 'w1 w4', 'fields': ['title^3', 'description', 'note']}}",
            "{'multi_match': {'query': 'w1 w3', 'type': 'cross_fields', 'fields': ['title^3', 'note']}}",
            "{'match': {'title': {'query': 'w11 obsolet', 'fuzziness': 1}}}",
            "{'match_phrase_prefix': {'description': 'w1 w2'}}",
            "{'term': {'sold': true}}");

    private static final List<SearchFixture> REPLICAS = new ArrayList<>();

    @BeforeAll
    static void buildReplicas() throws IOException {
        Random random = new Random(1);
        List<Put> puts = new ArrayList<>();
        Map<String, Put> livePuts = new HashMap<>();
        for (int seqNo = 1; seqNo <= WRITE_COUNT; seqNo++) {
            // The last writes replace every document that has the word "obsolete".
            int remainingCount = WRITE_COUNT - seqNo;
            int id = remainingCount < 50 ? remainingCount : random.nextInt(ID_COUNT);
            ObjectNode source = createSource(random, id < 50 && remainingCount >= 50 ? " obsolete" : "");
            puts.add(new Put(seqNo, 1, "id" + id, 1, Json.MAPPER.writeValueAsBytes(source)));
            livePuts.put("id" + id, puts.getLast());
        }

        REPLICAS.add(new SearchFixture(DEFINITION, sortPuts(livePuts), 1, Map.of()));
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 2, Map.of()));
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 3, Map.of("search.postings_cache_ratio", "0")));
    }

    @AfterAll
    static void closeReplicas() {
        REPLICAS.forEach(SearchFixture::close);
    }

    private static String createText(Random random, int maxWordCount) {
        return random.ints(1 + random.nextInt(maxWordCount), 0, 30)
                .mapToObj(rank -> "w" + rank)
                .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void scoresDoNotDependOnDeletedDocuments(String query) {
        String body = "{'query': %s, 'sort': ['_score', '_id'], 'size': 50, '_source': false}".formatted(query);
        JsonNode expected = REPLICAS.getFirst().executeSearch(body).required("hits");
        assertThat(expected.required("hits")).isNotEmpty();
        for (int round = 0; round < 5; round++) {
            for (SearchFixture replica : REPLICAS) {
                assertThat(replica.executeSearch(body).required("hits")).isEqualTo(expected);
            }
        }
    }

    /** Without a sort, the hits also show the order of ties. Each tick updates the live frequencies of the previous one. */
    @Test
    void streamedAndRebuiltReplicasAgreeAtNewerAndOlderTicks() throws IOException {
        Random random = new Random(2);
        Map<String, Put> livePuts = new HashMap<>();
        for (int id = 0; id < ID_COUNT; id++) {
            createWrite(random, id + 1L, "id" + id, livePuts);
        }
        try (SearchFixture streamed = new SearchFixture(DEFINITION, sortPuts(livePuts), 1, Map.of(), true)) {
            Set<Boolean> formats = new HashSet<>();
            for (LeafReader segment : streamed.listSegments()) {
                if (!(segment instanceof MemoryReader)) {
                    formats.add(segment.terms("title") instanceof MappedTerms);
                }
            }
            assertThat(formats).containsExactlyInAnyOrder(true, false);
            List<List<JsonNode>> hitsByTick = new ArrayList<>(List.of(listHits(streamed)));
            long seqNo = ID_COUNT;
            for (int writeCount : List.of(300, 10, 150, 10)) {
                List<DocumentRecord> records = new ArrayList<>();
                for (int id :
                        random.ints(0, ID_COUNT).distinct().limit(writeCount).toArray()) {
                    records.add(createWrite(random, ++seqNo, "id" + id, livePuts));
                }
                streamed.advanceWatermark(records);
                hitsByTick.add(listHits(streamed));
                assertRebuiltReplicaAgrees(streamed, livePuts, seqNo);
            }
            for (int tick : List.of(3, 1)) {
                streamed.selectTick(tick);
                assertThat(listHits(streamed)).isEqualTo(hitsByTick.get(tick));
            }
        }
    }

    /** A backfill from home writes {@code livePuts}, and a local rebuild writes the documents of {@code streamed}. */
    private static void assertRebuiltReplicaAgrees(SearchFixture streamed, Map<String, Put> livePuts, long segmentSeed)
            throws IOException {
        List<Put> storedPuts = new ArrayList<>();
        for (Put put : sortPuts(livePuts)) {
            storedPuts.add(streamed.findDocument(put.id()));
        }
        for (List<Put> puts : List.of(sortPuts(livePuts), storedPuts)) {
            try (SearchFixture rebuilt = new SearchFixture(DEFINITION, puts, segmentSeed, Map.of())) {
                assertThat(listHits(rebuilt)).isEqualTo(listHits(streamed));
                for (Put put : livePuts.values()) {
                    assertThat(DocumentDigest.ofRecord(rebuilt.findDocument(put.id())))
                            .isEqualTo(DocumentDigest.ofRecord(put));
                }
            }
        }
    }

    /** Returns a put, a delete or an attribute update, which it has applied to {@code livePuts}. */
    private static DocumentRecord createWrite(Random random, long seqNo, String id, Map<String, Put> livePuts) {
        Put previous = livePuts.remove(id);
        if (previous != null && random.nextInt(4) == 0) {
            return new DocumentRecord.Delete(seqNo, 1, id, seqNo);
        }
        if (previous != null && random.nextBoolean()) {
            byte[] source = Json.MAPPER.writeValueAsBytes(
                    ((ObjectNode) Json.MAPPER.readTree(previous.source())).put("price", seqNo));
            DocumentRecord.Update update = new DocumentRecord.Update(
                    seqNo,
                    1,
                    id,
                    seqNo,
                    previous.externalVersion(),
                    previous.contentSeqNo(),
                    AttributePatch.derivePatch(previous.source(), source));
            livePuts.put(id, update.applyTo(previous.source()));
            return update;
        }
        ObjectNode source = createSource(random, "").put("price", seqNo);
        livePuts.put(id, new Put(seqNo, 1, id, seqNo, Json.MAPPER.writeValueAsBytes(source)));
        return livePuts.get(id);
    }

    private static ObjectNode createSource(Random random, String titleSuffix) {
        return Json.MAPPER
                .createObjectNode()
                .put("title", createText(random, 8) + titleSuffix)
                .put("description", createText(random, 150))
                .put("note", random.nextInt(5) == 0 ? createText(random, 5) : null)
                .put("sold", random.nextBoolean());
    }

    private static List<Put> sortPuts(Map<String, Put> puts) {
        return puts.values().stream()
                .sorted(Comparator.comparingLong(Put::seqNo))
                .toList();
    }

    private static List<JsonNode> listHits(SearchFixture replica) {
        return QUERIES.stream()
                .map(query -> replica.executeSearch("{'query': %s, 'size': 50}".formatted(query))
                        .required("hits"))
                .toList();
    }

    /** The expected score is that of OpenSearch 3.5. */
    @Test
    void countsAKeywordWithNormsAndFrequenciesAsOneToken() throws IOException {
        try (SmallIndex index = new SmallIndex(
                "",
                "'tag': {'type': 'keyword', 'norms': true, 'index_options': 'freqs'}",
                "{'tag': 'wool'}",
                "{'tag': 'silk'}")) {
            assertThat(index.searchScores("{'fuzzy': {'tag': 'wool'}}"))
                    .containsExactly(new double[] {0.31506687}, within(1e-6));
        }
    }
}
