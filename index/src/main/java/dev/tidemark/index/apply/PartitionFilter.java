package dev.tidemark.index.apply;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.store.RangeMark;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Passes the records that a shard's partitions lack: those after the position of the partition with their id. Immutable. */
final class PartitionFilter implements Predicate<DocumentRecord> {
    private final NavigableMap<Long, Long> seqNosByRangeStart = new TreeMap<>();

    /** The ranges of {@code marks} cover the shard. */
    PartitionFilter(List<RangeMark> marks) {
        marks.forEach(mark -> seqNosByRangeStart.put(mark.range().start(), mark.getSeqNo()));
    }

    @Override
    public boolean test(DocumentRecord record) {
        return record.seqNo()
                > seqNosByRangeStart.floorEntry(HashRange.hashId(record.id())).getValue();
    }
}
