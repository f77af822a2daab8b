package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.util.InfoStream;
import org.jspecify.annotations.Nullable;

/** Keeps a policy from selecting the segments that {@link DiskSegments} has not adopted, by reporting them as merging. */
final class AdoptedSegmentPolicy extends FilterMergePolicy {
    private record Context(MergeContext delegate, Set<SegmentCommitInfo> excludedSegments) implements MergeContext {
        @Override
        public int numDeletesToMerge(SegmentCommitInfo segment) throws IOException {
            return delegate.numDeletesToMerge(segment);
        }

        @Override
        public int numDeletedDocs(SegmentCommitInfo segment) {
            return delegate.numDeletedDocs(segment);
        }

        @Override
        public InfoStream getInfoStream() {
            return delegate.getInfoStream();
        }

        @Override
        public Set<SegmentCommitInfo> getMergingSegments() {
            return excludedSegments;
        }
    }

    private final DiskSegments diskSegments;

    AdoptedSegmentPolicy(MergePolicy delegate, DiskSegments diskSegments) {
        super(delegate);
        this.diskSegments = diskSegments;
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        Set<SegmentCommitInfo> excludedSegments = new HashSet<>(segments.asList());
        excludedSegments.removeIf(diskSegments::isAdopted);
        excludedSegments.addAll(context.getMergingSegments());
        return in.findMerges(trigger, segments, new Context(context, excludedSegments));
    }
}
