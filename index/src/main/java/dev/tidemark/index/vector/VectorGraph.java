package dev.tidemark.index.vector;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tidemark.index.paths.HugePages;
import dev.tidemark.index.runtime.CpuScheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TopKnnCollector;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.hnsw.HnswGraph;
import org.apache.lucene.util.hnsw.HnswGraphBuilder;
import org.apache.lucene.util.hnsw.HnswGraphSearcher;
import org.apache.lucene.util.hnsw.NeighborArray;
import org.apache.lucene.util.hnsw.OnHeapHnswGraph;
import org.apache.lucene.util.hnsw.RandomVectorScorerSupplier;
import org.apache.lucene.util.hnsw.UpdateableRandomVectorScorer;

/** An HNSW graph over some {@link QuantizedVectors}. Lucene builds and searches it, and this class keeps it outside the heap. Immutable. */
public final class VectorGraph {
    private static final int MAX_CONNECTION_COUNT = HnswGraphBuilder.DEFAULT_MAX_CONN;

    /** A list has its length and the neighbors, of which the lowest level has twice as many. */
    private static final int INTS_PER_LIST = 1 + 2 * MAX_CONNECTION_COUNT;

    /** A doc id and a list, and a tenth more for the upper levels. */
    static final int BYTES_PER_NODE = (1 + INTS_PER_LIST) * Integer.BYTES * 11 / 10;

    /** The heap that Lucene's builder takes. */
    static final int BUILD_BYTES_PER_NODE = 450;

    private static final long LEVEL_SEED = 42;

    private final int nodeCount;
    private final int entryNode;
    private final MemorySegment docIds;

    /** The ascending nodes of each level; empty for level 0, which has all. */
    private final int[][] nodesByLevel;

    private final MemorySegment[] listsByLevel;

    /** Builds the graph of {@code nodeDocIds}, which all have a vector. */
    VectorGraph(QuantizedVectors vectors, int[] nodeDocIds, Arena arena) throws IOException {
        nodeCount = nodeDocIds.length;
        docIds = HugePages.allocateMemory(arena, (long) nodeCount * Integer.BYTES)
                .copyFrom(MemorySegment.ofArray(nodeDocIds));
        OnHeapHnswGraph graph = buildGraph(vectors);
        entryNode = graph.entryNode();
        nodesByLevel = new int[graph.numLevels()][0];
        listsByLevel = new MemorySegment[graph.numLevels()];
        for (int level = 0; level < graph.numLevels(); level++) {
            copyLevel(graph, level, arena);
        }
    }

    private OnHeapHnswGraph buildGraph(QuantizedVectors vectors) throws IOException {
        RandomVectorScorerSupplier scorers = new RandomVectorScorerSupplier() {
            @Override
            public UpdateableRandomVectorScorer scorer() {
                return new NodeScorer(vectors.new Scorer(), () -> {});
            }

            @Override
            public RandomVectorScorerSupplier copy() {
                return this;
            }
        };
        HnswGraphBuilder builder = HnswGraphBuilder.create(
                scorers, MAX_CONNECTION_COUNT, HnswGraphBuilder.DEFAULT_BEAM_WIDTH, LEVEL_SEED, nodeCount);
        for (int node = 0; node < nodeCount; node++) {
            CpuScheduler.yieldCpu();
            builder.addGraphNode(node);
        }
        return builder.getCompletedGraph();
    }

    private void copyLevel(OnHeapHnswGraph graph, int level, Arena arena) {
        int[] nodes = IntStream.range(0, nodeCount)
                .filter(node -> graph.nodeExistAtLevel(level, node))
                .toArray();
        MemorySegment lists = HugePages.allocateMemory(arena, (long) nodes.length * INTS_PER_LIST * Integer.BYTES);
        for (int i = 0; i < nodes.length; i++) {
            NeighborArray neighbors = graph.getNeighbors(level, nodes[i]);
            long offset = (long) i * INTS_PER_LIST * Integer.BYTES;
            lists.set(JAVA_INT, offset, neighbors.size());
            MemorySegment.copy(neighbors.nodes(), 0, lists, JAVA_INT, offset + Integer.BYTES, neighbors.size());
        }
        listsByLevel[level] = lists;
        if (level > 0) {
            nodesByLevel[level] = nodes;
        }
    }

    public int getNodeCount() {
        return nodeCount;
    }

    /** Returns about the {@code beamWidth} documents that are nearest to the target of {@code scorer}, also deleted ones, by ascending doc id. */
    public ScoreDoc[] searchGraph(QuantizedVectors.Scorer scorer, int beamWidth, Runnable deadlineCheck)
            throws IOException {
        TopKnnCollector collector = new TopKnnCollector(beamWidth, Integer.MAX_VALUE);
        HnswGraphSearcher.search(new NodeScorer(scorer, deadlineCheck), collector, new Cursor(), null);
        ScoreDoc[] hits = collector.topDocs().scoreDocs;
        for (ScoreDoc hit : hits) {
            hit.doc = docIds.getAtIndex(JAVA_INT, hit.doc);
        }
        Arrays.sort(hits, Comparator.comparingInt(hit -> hit.doc));
        return hits;
    }

    private final class NodeScorer implements UpdateableRandomVectorScorer {
        private final QuantizedVectors.Scorer scorer;
        private final Runnable deadlineCheck;
        private int[] batch = new int[INTS_PER_LIST];

        NodeScorer(QuantizedVectors.Scorer scorer, Runnable deadlineCheck) {
            this.scorer = scorer;
            this.deadlineCheck = deadlineCheck;
        }

        @Override
        public void setScoringOrdinal(int node) {
            scorer.loadTarget(docIds.getAtIndex(JAVA_INT, node));
        }

        @Override
        public float score(int node) {
            return scorer.estimateSimilarity(docIds.getAtIndex(JAVA_INT, node));
        }

        @Override
        public float bulkScore(int[] nodes, float[] scores, int count) {
            deadlineCheck.run();
            batch = ArrayUtil.growNoCopy(batch, count);
            for (int i = 0; i < count; i++) {
                batch[i] = docIds.getAtIndex(JAVA_INT, nodes[i]);
            }
            scorer.estimateSimilarities(batch, count, scores);
            float maxScore = Float.NEGATIVE_INFINITY;
            for (int i = 0; i < count; i++) {
                maxScore = Math.max(maxScore, scores[i]);
            }
            return maxScore;
        }

        @Override
        public int maxOrd() {
            return nodeCount;
        }
    }

    /** The position of one search. */
    private final class Cursor extends HnswGraph {
        private final int[] list = new int[INTS_PER_LIST];
        private int readCount;

        @Override
        public void seek(int level, int node) {
            long index = level == 0 ? node : Arrays.binarySearch(nodesByLevel[level], node);
            MemorySegment.copy(
                    listsByLevel[level], JAVA_INT, index * INTS_PER_LIST * Integer.BYTES, list, 0, INTS_PER_LIST);
            readCount = 0;
        }

        @Override
        public int nextNeighbor() {
            return readCount < list[0] ? list[++readCount] : DocIdSetIterator.NO_MORE_DOCS;
        }

        @Override
        public int neighborCount() {
            return list[0];
        }

        @Override
        public int size() {
            return nodeCount;
        }

        @Override
        public int numLevels() {
            return listsByLevel.length;
        }

        @Override
        public int maxConn() {
            return MAX_CONNECTION_COUNT;
        }

        @Override
        public int entryNode() {
            return entryNode;
        }

        @Override
        public NodesIterator getNodesOnLevel(int level) {
            throw new UnsupportedOperationException("a search does not list the nodes of a level");
        }
    }
}
