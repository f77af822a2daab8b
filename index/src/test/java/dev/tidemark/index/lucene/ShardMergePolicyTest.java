package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

/** The shard has one segment of 1,000 MB and {@code segmentCount} of 100 MB, each with {@code deletedPercent} of its documents deleted. */
class ShardMergePolicyTest implements MergePolicy.MergeContext {
    private int deletedPercent = 35;
    private int segmentCount = 20;

    @Test
    void reclaimsDeletionsSoonerAsTheDiskFills() throws IOException {
        deletedPercent = 14;
        segmentCount = 3;
        assertThat(listMergeMegabytes(4_500, true)).isEmpty();
        assertThat(listMergeMegabytes(2_500, true)).isNotEmpty();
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

    private List<Integer> listMergeMegabytes(long freeMegabytes, boolean backfilling) throws IOException {
        SegmentInfos segments = new SegmentInfos(Version.LATEST.major);
        for (int index = 0; index <= segmentCount; index++) {
            segments.add(createSegment("_" + index, index == 0 ? 1_000 : 100));
        }
        ShardMergePolicy policy =
                new ShardMergePolicy(new DiskBudget(1, () -> freeMegabytes << 20, () -> 24L << 30), () -> false);

        policy.setBackfilling(backfilling);
        MergePolicy.MergeSpecification specification = policy.findMerges(MergeTrigger.EXPLICIT, segments, this);
        return specification == null
                ? List.of()
                : specification.merges.stream()
                        .map(merge -> merge.segments.stream()
                                .mapToInt(segment -> segment.info.maxDoc() - segment.getDelCount())
                                .sum())
                        .toList();
    }

    /** Each document takes 1 MB. */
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
                return (long) docCount << 20;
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
        return Set.of();
    }
}
