package dev.tidemark.protocol.verify;

import dev.tidemark.core.record.HashRange;
import java.util.List;
import java.util.stream.IntStream;

/** The sums of the document checksums in each of 64 equal parts of {@code range}. */
public record RangeChecksums(HashRange range, long[] sums) {
    private static final int PART_COUNT = 64;

    public static RangeChecksums createEmpty(HashRange range) {
        return new RangeChecksums(range, new long[PART_COUNT]);
    }

    public void addDocument(DocumentDigest document) {
        long offset = HashRange.hashId(document.id()) - range.start();
        sums[(int) (offset * PART_COUNT / range.getWidth())] += document.checksum();
    }

    /** Returns the parts in which {@code other}, over the same range, has other documents. */
    public List<HashRange> listDifferingRanges(RangeChecksums other) {
        return IntStream.range(0, PART_COUNT)
                .filter(part -> sums[part] != other.sums[part])
                .mapToObj(part -> new HashRange(getPartStart(part), getPartStart(part + 1)))
                .toList();
    }

    private long getPartStart(int part) {
        return range.start() + Math.ceilDiv(part * range.getWidth(), PART_COUNT);
    }
}
