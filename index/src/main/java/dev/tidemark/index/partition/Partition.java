package dev.tidemark.index.partition;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage.CommitFile;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * A commit with the documents of one hash range of a shard, at the tick of the snapshot from which it was built.
 *
 * @param buildMillis 0 unless the process that stores the partition has built it
 */
public record Partition(Commit commit, List<CommitFile> files, long buildMillis) {
    public HashRange getRange() {
        return getProgress().rangeMarks().getFirst().range();
    }

    public long getSeqNo() {
        return commit.getSeqNo();
    }

    public long getDocumentCount() {
        return getProgress().documentsDone();
    }

    /** Returns the state of the commit that consists of {@code partitions}. It replays from the oldest one. */
    static ShardState combineStates(List<Partition> partitions) {
        ShardState oldest = partitions.stream()
                .min(Comparator.comparingLong(Partition::getSeqNo))
                .orElseThrow()
                .commit()
                .state();
        BackfillProgress progress = BackfillProgress.createForPartitions(
                partitions.stream()
                        .flatMap(partition -> partition.getProgress().rangeMarks().stream())
                        .toList(),
                partitions.stream().mapToLong(Partition::getDocumentCount).sum());
        String error = partitions.stream()
                .map(partition -> partition.commit().state().unindexedDocumentError())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return new ShardState(oldest.tick(), oldest.history(), 0, progress, error, oldest.definitionSeqNo());
    }

    private BackfillProgress getProgress() {
        return Objects.requireNonNull(commit.state().backfill());
    }
}
