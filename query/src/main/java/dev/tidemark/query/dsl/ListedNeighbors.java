package dev.tidemark.query.dsl;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.BytesRef;

/**
 * A {@code knn} query whose neighbors an earlier search of the same read point has found, in all shards. Many searches repeat the list, so
 * it is one text, of which a shard decodes only its own ids.
 *
 * @param entries for each neighbor, the length of its id term, that term, and its score
 */
public record ListedNeighbors(BytesRef entries) implements ShardDependentQuery.Expansion {
    private static final int ENTRY_OVERHEAD_BYTES = Integer.BYTES + Float.BYTES;

    /** Returns the value of {@link NeighborRequest#NEIGHBORS_KEY}. */
    public static String encodeNeighbors(Map<String, Float> scoresById) {
        SortedMap<BytesRef, Float> scores = new TreeMap<>();
        scoresById.forEach(
                (id, score) -> scores.put(StoredDocuments.createIdTerm(id).bytes(), score));
        ByteBuffer output = ByteBuffer.allocate(scores.keySet().stream()
                .mapToInt(term -> ENTRY_OVERHEAD_BYTES + term.length)
                .sum());
        scores.forEach((term, score) -> output.putInt(term.length)
                .put(term.bytes, term.offset, term.length)
                .putFloat(score));
        return Base64.getEncoder().encodeToString(output.array());
    }

    static ListedNeighbors parseNeighbors(String text) {
        ByteBuffer input = ByteBuffer.wrap(Base64.getDecoder().decode(text));
        while (input.hasRemaining()) {
            int length = input.remaining() < ENTRY_OVERHEAD_BYTES ? 0 : input.getInt();
            float score = length < Integer.BYTES || length > input.remaining() - Float.BYTES
                    ? Float.NaN
                    : input.position(input.position() + length).getFloat();
            if (!Float.isFinite(score) || score < 0) {
                throw new IllegalArgumentException("[" + NeighborRequest.NEIGHBORS_KEY + "] has an invalid entry");
            }
        }
        return new ListedNeighbors(new BytesRef(input.array()));
    }

    private SortedMap<BytesRef, Float> decodeScores(HashRange range) {
        SortedMap<BytesRef, Float> scores = new TreeMap<>();
        for (ByteBuffer input = ByteBuffer.wrap(entries.bytes); input.hasRemaining(); ) {
            int length = input.getInt();
            BytesRef term = new BytesRef(entries.bytes, input.position(), length);
            float score = input.position(term.offset + length).getFloat();
            if (range.contains(StoredDocuments.decodeHash(term))) {
                scores.put(term, score);
            }
        }
        return scores;
    }

    @Override
    public Query expandQuery(ShardSearcher searcher) throws IOException {
        SortedMap<BytesRef, Float> scores = decodeScores(searcher.getHashRange());
        List<ScoreDoc> hits = new ArrayList<>();
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            StoredDocuments documents = new StoredDocuments(leaf.reader());
            for (Map.Entry<BytesRef, Float> neighbor : scores.entrySet()) {
                searcher.checkDeadline();
                int docId = documents.findDocId(neighbor.getKey());
                if (docId >= 0) {
                    hits.add(new ScoreDoc(leaf.docBase + docId, neighbor.getValue()));
                }
            }
        }
        return new ScoredDocsQuery(hits);
    }

    @Override
    public Stream<Query> streamUnexpandedQueries() {
        return Stream.empty();
    }

    @Override
    public String toString() {
        return "listed neighbors";
    }
}
