package dev.tidemark.index.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Opens the files of a {@link MappedFieldsConsumer}. It keeps only the field headers on the heap. Thread-safe. */
final class MappedFieldsProducer extends FieldsProducer {
    private final List<IndexInput> inputs = new ArrayList<>();
    private final Map<String, MappedTerms> termsByField = new TreeMap<>();

    MappedFieldsProducer(SegmentReadState state) throws IOException {
        try {
            IndexInput dictionary = openInput(state, MappedPostingsFormat.DICTIONARY_EXTENSION);
            IndexInput positions = openInput(state, MappedPostingsFormat.POSITIONS_EXTENSION);
            IndexInput lists = openInput(state, MappedPostingsFormat.LISTS_EXTENSION);
            MappedFile dictionaryFile = MappedFile.fromInput(dictionary);
            long checksumSeed = FieldHeader.computeChecksumSeed(state.segmentInfo);
            String dictionaryName = dictionary.toString();
            MappedTerms.SegmentFiles files = new MappedTerms.SegmentFiles(
                    MappedFile.fromInput(lists),
                    lists.toString(),
                    MappedFile.fromInput(positions),
                    state.segmentInfo.maxDoc());
            dictionary.seek(dictionary.length() - CodecUtil.footerLength() - Long.BYTES);
            dictionary.seek(dictionary.readLong());
            for (int remainingCount = dictionary.readVInt(); remainingCount > 0; remainingCount--) {
                FieldHeader header = FieldHeader.readHeader(dictionary);
                FieldInfo field = state.fieldInfos.fieldInfo(header.fieldNumber());
                // A rebuild may have dropped the field, and linked these files for the others.
                if (field != null && header.termCount() > 0) {
                    TermDictionary terms = new TermDictionary(dictionaryFile, dictionaryName, header, checksumSeed);
                    termsByField.put(field.name, new MappedTerms(files, terms, header, field.getIndexOptions()));
                }
            }
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeWhileHandlingException(inputs);
            throw failure;
        }
    }

    private IndexInput openInput(SegmentReadState state, String extension) throws IOException {
        IndexInput input = state.directory.openInput(
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, extension), state.context);
        inputs.add(input);
        CodecUtil.checkIndexHeader(
                input,
                MappedPostingsFormat.NAME + extension,
                MappedPostingsFormat.VERSION,
                MappedPostingsFormat.VERSION,
                state.segmentInfo.getId(),
                state.segmentSuffix);
        CodecUtil.retrieveChecksum(input);
        return input;
    }

    @Override
    public Iterator<String> iterator() {
        return Collections.unmodifiableSet(termsByField.keySet()).iterator();
    }

    @Override
    public @Nullable MappedTerms terms(String fieldName) {
        return termsByField.get(fieldName);
    }

    @Override
    public int size() {
        return termsByField.size();
    }

    @Override
    public void checkIntegrity() throws IOException {
        for (IndexInput input : inputs) {
            CodecUtil.checksumEntireFile(input);
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(inputs);
    }
}
