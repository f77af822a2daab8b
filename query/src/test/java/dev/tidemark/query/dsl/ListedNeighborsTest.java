package dev.tidemark.query.dsl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class ListedNeighborsTest {
    private static final int SHARD_COUNT = 12;
    private static final int NEIGHBOR_COUNT = 600;

    @Test
    void looksUpEachNeighborInOneShardOnly() throws IOException {
        ListedNeighbors neighbors =
                ListedNeighbors.parseNeighbors(ListedNeighbors.encodeNeighbors(IntStream.range(0, NEIGHBOR_COUNT)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.toMap(Function.identity(), _ -> 1f))));
        int lookupCount = 0;
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            writer.addDocument(List.of());
            try (IndexReader segment = DirectoryReader.open(writer)) {
                for (int shard = 0; shard < SHARD_COUNT; shard++) {
                    CountingSearcher searcher = new CountingSearcher(segment, HashRange.ofShard(shard, SHARD_COUNT));
                    var _ = neighbors.expandQuery(searcher);
                    lookupCount += searcher.deadlineCheckCount;
                }
            }
        }

        assertThat(lookupCount).isEqualTo(NEIGHBOR_COUNT);
    }

    /** Counts the checks of the deadline, of which one precedes each lookup. */
    private static final class CountingSearcher extends ShardSearcher {
        private final HashRange range;
        private int deadlineCheckCount;

        CountingSearcher(IndexReader reader, HashRange range) {
            super(reader.getContext(), null);
            this.range = range;
        }

        @Override
        public HashRange getHashRange() {
            return range;
        }

        @Override
        public void checkDeadline() {
            deadlineCheckCount++;
        }

        @Override
        public long countTokens(String fieldName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int[] countLiveDocuments(List<Term> terms) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long countOccurrences(Term term) {
            throw new UnsupportedOperationException();
        }

        @Override
        public float computeFeaturePivot(String fieldName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Term> listCompletions(Term prefix, int maxCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<SimilarTerm> listSimilarTerms(Term term, int editCount, int prefixLength, boolean transpositions) {
            throw new UnsupportedOperationException();
        }
    }
}
