package dev.tidemark.index.build;

import dev.tidemark.index.merge.LengthCountingFields;
import dev.tidemark.index.search.cache.FieldLengthFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.packed.PackedInts;

/** The field lengths that the runs and the old segments have stored. Counting them again would cost a cache miss per posting. Thread-safe. */
final class BuiltLengths implements LengthCountingFields.KnownLengths {
    private final SegmentFields fields;
    private final List<Map<String, PackedInts.Reader>> storedLengths = new ArrayList<>();

    BuiltLengths(SegmentFields fields, BuildServices services) throws IOException {
        this.fields = fields;
        for (LeafReader input : fields.getDocuments().getInputs()) {
            storedLengths.add(services.readLengths(input));
        }
    }

    /** A sparse field is left to the caller, which may not store it. */
    @Override
    public boolean tryCopyLengths(String fieldName, int[] lengths) throws IOException {
        if (fields.countOccurrences(fieldName) < lengths.length) {
            return false;
        }
        if (fields.isReindexed(fieldName)) {
            int docBase = 0;
            for (Run run : fields.getRuns()) {
                run.getPostings().readLengths(fieldName, docBase, lengths);
                docBase += run.maxDoc();
            }
            return true;
        }
        Selection documents = fields.getDocuments();
        List<PackedInts.Reader> inputs = new ArrayList<>();
        for (LeafReader input : documents.getInputs()) {
            PackedInts.Reader stored = storedLengths.get(inputs.size()).get(fieldName);
            inputs.add(stored != null ? stored : FieldLengthFile.countLengths(input, fieldName));
        }
        Arrays.setAll(lengths, docId ->
                (int) inputs.get(documents.getInputIndex(docId)).get(documents.getInputDocId(docId)));
        return true;
    }

    /** Writes the stored lengths of the fields whose postings are linked. */
    void copyLinkedLengths(FieldLengthFile file) throws IOException {
        if (fields.findLinkedFiles() == null) {
            return;
        }
        int[] lengths = new int[fields.getDocuments().getDocCount()];
        for (Map.Entry<String, PackedInts.Reader> stored :
                storedLengths.getFirst().entrySet()) {
            if (!fields.isReindexed(stored.getKey())) {
                Arrays.setAll(lengths, docId -> (int) stored.getValue().get(docId));
                file.writeField(stored.getKey(), lengths);
            }
        }
    }
}
