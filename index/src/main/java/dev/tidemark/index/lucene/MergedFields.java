package dev.tidemark.index.lucene;

import dev.tidemark.index.merge.DocIdMap;
import dev.tidemark.index.merge.MergedTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** The {@link MergedTerms} of each field of the inputs of a merge. */
final class MergedFields extends Fields {
    private final MergeState state;
    private final NavigableSet<String> fieldNames = new TreeSet<>();
    private final List<DocIdMap> docIdMaps = new ArrayList<>();

    MergedFields(MergeState state) {
        this.state = state;
        Arrays.stream(state.fieldsProducers).filter(Objects::nonNull).forEach(input -> input.forEach(fieldNames::add));
        for (int index = 0; index < state.maxDocs.length; index++) {
            docIdMaps.add(DocIdMap.fromFunction(state.maxDocs[index], state.docMaps[index]::get));
        }
    }

    @Override
    public Iterator<String> iterator() {
        return fieldNames.iterator();
    }

    @Override
    public int size() {
        return fieldNames.size();
    }

    @Override
    public @Nullable Terms terms(String fieldName) throws IOException {
        return MergedTerms.mergeTerms(docIdMaps, index -> {
            FieldsProducer fields = state.fieldsProducers[index];
            return fields == null ? null : fields.terms(fieldName);
        });
    }
}
