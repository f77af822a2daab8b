package dev.tidemark.query.dsl;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.BytesRef;
import tools.jackson.databind.JsonNode;

/** A {@code knn} query whose neighbors an earlier search of the same read point has found, in all shards. */
record ListedNeighbors(SortedMap<BytesRef, Float> scoresByIdTerm) implements ShardDependentQuery.Expansion {
    static ListedNeighbors parseNeighbors(JsonNode scoresById) {
        SortedMap<BytesRef, Float> scores = new TreeMap<>();
        scoresById.forEachEntry((id, json) -> {
            float score = json.isNumber() ? (float) json.asDouble(Double.NaN) : Float.NaN;
            if (!Float.isFinite(score) || score < 0) {
                throw new IllegalArgumentException(
                        "[" + NeighborRequest.NEIGHBORS_KEY + "] has an invalid score for [" + id + "]");
            }
            scores.put(StoredDocuments.createIdTerm(id).bytes(), score);
        });
        return new ListedNeighbors(scores);
    }

    @Override
    public Query expandQuery(ShardSearcher searcher) throws IOException {
        HashRange range = searcher.getHashRange();
        List<Map.Entry<BytesRef, Float>> neighbors =
                scoresByIdTerm.tailMap(StoredDocuments.encodeHash(range.start())).entrySet().stream()
                        .takeWhile(neighbor -> range.contains(StoredDocuments.decodeHash(neighbor.getKey())))
                        .toList();
        List<ScoreDoc> hits = new ArrayList<>();
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            StoredDocuments documents = new StoredDocuments(leaf.reader());
            for (Map.Entry<BytesRef, Float> neighbor : neighbors) {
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
}
