package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.InfoStream;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;
import org.junit.jupiter.api.Test;

/** By default, the shard has one segment of 1,000 MB and {@code segmentCount} of 100 MB, each with {@code deletedPercent} of its documents deleted. */
class ShardMergePolicyTest implements MergePolicy.MergeContext {
    private int deletedPercent = 35;
    private int segmentCount = 20;
    private long bytesPerDocument = 1 << 20;
    private long memoryBytes = 4L << 30;
    private boolean needsUpgrade;
    private boolean isExempt;
    private int searchCount;
    private final Set<SegmentCommitInfo> mergingSegments = new HashSet<>();

    @Test
    void reclaimsDeletionsSoonerAsTheDiskFills() throws IOException {
        deletedPercent = 14;
        segmentCount = 3;
        assertThat(listMergeMegabytes(4_500, true)).isEmpty();
        assertThat(listMergeMegabytes(2_500, true)).isNotEmpty();
    }

    @Test
    void leavesExemptSegmentsAlone() throws IOException {
        assertThat(listMergeMegabytes(20_000, false)).isNotEmpty();
        isExempt = true;
        assertThat(listMergeMegabytes(20_000, false)).isEmpty();
    }

    @Test
    void backfillKeepsMoreSegments() throws IOException {
        deletedPercent = 0;
        segmentCount = 15;
        assertThat(listMergeMegabytes(20_000, true)).isEmpty();
        assertThat(listMergeMegabytes(20_000, false)).isNotEmpty();
    }

    @Test
    void mergesAreLargerOnALargeDisk() throws IOException {

        assertThat(listMergeMegabytes(20_000, false)).anyMatch(megabytes -> megabytes > 512);
    }

    @Test
    void reclaimsDeletionsWithSmallMergesOnANearlyFullDisk() throws IOException {
        for (boolean backfilling : List.of(true, false)) {
            assertThat(listMergeMegabytes(1_000, backfilling)).isNotEmpty().allMatch(megabytes -> megabytes <= 256);
        }
    }

    @Test
    void selectsOnlyMergesThatFitInTheFreeSpace() throws IOException {
        assertThat(listMergeMegabytes(200, false)).isNotEmpty().allMatch(megabytes -> megabytes <= 150);
    }

    @Test
    void mergesOnceTheResultIsFourTimesItsLargestInput() throws IOException {
        deletedPercent = 0;
        assertThat(listMergedCounts(500, 100, 100, 100, 60, 39)).isEmpty();
        assertThat(listMergedCounts(500, 100, 100, 100, 60, 40)).containsExactly(400);
    }

    @Test
    void moreSearchesMergeLargerSegments() throws IOException {
        deletedPercent = 0;
        bytesPerDocument = 1000;
        memoryBytes = 32L << 30;
        searchCount = 10_000;
        assertThat(listMergedCounts(800_000, 20_000, 10_000)).isEmpty();
        searchCount = 200_000;
        assertThat(listMergedCounts(800_000, 20_000, 10_000)).containsExactly(30_000);
        assertThat(listMergedCounts(800_000, 700_000, 600_000)).containsExactly(2_100_000);
        searchCount = 2_000_000;
        assertThat(listMergedCounts(800_000, 20_000, 10_000)).containsExactly(830_000);
        assertThat(listMergedCounts(830_000)).isEmpty();
    }

    @Test
    void mergesTinySegmentsByTheirNumber() throws IOException {
        deletedPercent = 0;
        bytesPerDocument = 1000;
        assertThat(listMergedCounts(100_000, 1, 1, 1, 1, 1, 1, 1)).isEmpty();
        assertThat(listMergedCounts(100_000, 1000, 1, 1, 1, 1, 1, 1, 1)).containsExactly(1007);
    }

    @Test
    void limitsAResultByDocumentsAndByMemory() throws IOException {
        deletedPercent = 0;
        bytesPerDocument = 1000;
        memoryBytes = 256L << 30;
        assertThat(listMergedCounts(3_000_000, 3_000_000, 3_000_000, 3_000_000, 3_000_000))
                .containsExactly(6_000_000);
        memoryBytes = 16L << 30;
        assertThat(listMergedCounts(3_000_000, 3_000_000, 3_000_000, 3_000_000, 3_000_000))
                .isEmpty();
    }

    @Test
    void upgradesTheLargestSegmentFirstAndOneAtATime() throws IOException {
        deletedPercent = 0;
        needsUpgrade = true;
        assertThat(listMergedCounts(700, 900, 800, 10)).containsExactly(910);
        mergingSegments.add(createSegment("_merging", 900));
        assertThat(listMergedCounts(700, 800)).isEmpty();
    }

    private List<Integer> listMergedCounts(int... docCounts) throws IOException {
        return listMergedCounts(1 << 20, false, IntStream.of(docCounts));
    }

    private List<Integer> listMergeMegabytes(long freeMegabytes, boolean backfilling) throws IOException {
        return listMergedCounts(
                freeMegabytes,
                backfilling,
                IntStream.rangeClosed(0, segmentCount).map(index -> index == 0 ? 1_000 : 100));
    }

    /** Returns the number of live documents in each selected merge. */
    private List<Integer> listMergedCounts(long freeMegabytes, boolean backfilling, IntStream docCounts)
            throws IOException {
        SegmentInfos segments = new SegmentInfos(Version.LATEST.major);
        docCounts.forEach(docCount -> segments.add(createSegment("_" + segments.size(), docCount)));
        ShardMergePolicy policy = new ShardMergePolicy(
                new DiskBudget(1, () -> freeMegabytes << 20, () -> 24L << 30),
                memoryBytes,
                () -> false,
                _ -> needsUpgrade,
                _ -> isExempt);

        policy.setBackfilling(backfilling);
        policy.findMerges(MergeTrigger.EXPLICIT, segments, this);
        IntStream.range(0, searchCount).forEach(_ -> policy.recordSearch());
        MergePolicy.MergeSpecification specification = policy.findMerges(MergeTrigger.EXPLICIT, segments, this);
        return specification == null
                ? List.of()
                : specification.merges.stream()
                        .map(merge -> merge.segments.stream()
                                .mapToInt(segment -> segment.info.maxDoc() - segment.getDelCount())
                                .sum())
                        .toList();
    }

    private SegmentCommitInfo createSegment(String name, int docCount) {
        SegmentInfo info = new SegmentInfo(
                new ByteBuffersDirectory(),
                Version.LATEST,
                Version.LATEST,
                name,
                docCount,
                false,
                false,
                Codec.getDefault(),
                Map.of(),
                StringHelper.randomId(),
                Map.of(),
                null);
        return new SegmentCommitInfo(info, docCount * deletedPercent / 100, 0, -1, -1, -1, StringHelper.randomId()) {
            @Override
            public long sizeInBytes() {
                return docCount * bytesPerDocument;
            }
        };
    }

    @Override
    public int numDeletesToMerge(SegmentCommitInfo segment) {
        return segment.getDelCount();
    }

    @Override
    public int numDeletedDocs(SegmentCommitInfo segment) {
        return segment.getDelCount();
    }

    @Override
    public InfoStream getInfoStream() {
        return InfoStream.NO_OUTPUT;
    }

    @Override
    public Set<SegmentCommitInfo> getMergingSegments() {
        return mergingSegments;
    }
}
