package dev.tidemark.index.lucene;

import dev.tidemark.index.merge.LengthCountingFields;
import dev.tidemark.index.search.cache.FieldLengthFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.util.packed.PackedInts;

/** The field lengths that the inputs of a merge have stored. Counting them again would cost a cache miss per posting. */
final class MergedLengths implements LengthCountingFields.KnownLengths {
    private final MergeState state;
    private final List<Map<String, PackedInts.Reader>> inputs = new ArrayList<>();

    /** The instance has no lengths outside {@link MergeScope#runMerge}, and in a flush. */
    MergedLengths(MergeState state) throws IOException {
        this.state = state;
        List<SegmentCommitInfo> segments = MergeScope.getCurrent().getInputs();
        if (Arrays.equals(
                state.maxDocs,
                segments.stream().mapToInt(segment -> segment.info.maxDoc()).toArray())) {
            for (SegmentCommitInfo segment : segments) {
                inputs.add(FieldLengthFile.readFields(segment.info));
            }
        }
    }

    @Override
    public boolean tryCopyLengths(String fieldName, int[] lengths) throws IOException {
        for (int index = 0; index < state.maxDocs.length; index++) {
            FieldsProducer postings = state.fieldsProducers[index];
            if (inputs.isEmpty()
                    || (!inputs.get(index).containsKey(fieldName)
                            && postings != null
                            && postings.terms(fieldName) != null)) {
                return false;
            }
        }
        for (int index = 0; index < inputs.size(); index++) {
            PackedInts.Reader stored = inputs.get(index).get(fieldName);
            for (int docId = 0; stored != null && docId < state.maxDocs[index]; docId++) {
                int newDocId = state.docMaps[index].get(docId);
                if (newDocId >= 0) {
                    lengths[newDocId] = (int) stored.get(docId);
                }
            }
        }
        return true;
    }
}
