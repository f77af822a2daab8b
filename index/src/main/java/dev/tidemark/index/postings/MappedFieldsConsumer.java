package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/** Writes a segment's three files. The dictionary file ends with the field headers, and then their file offset. */
final class MappedFieldsConsumer extends FieldsConsumer {
    /** Lucene scores a field without norms with this one. */
    private static final byte DEFAULT_NORM = 1;

    private final SegmentWriteState state;

    MappedFieldsConsumer(SegmentWriteState state) {
        this.state = state;
    }

    @Override
    public void write(Fields fields, NormsProducer norms) throws IOException {
        try (IndexOutput dictionary = createOutput(MappedPostingsFormat.DICTIONARY_EXTENSION);
                IndexOutput lists = createOutput(MappedPostingsFormat.LISTS_EXTENSION);
                IndexOutput positions = createOutput(MappedPostingsFormat.POSITIONS_EXTENSION)) {
            writeFileHeader(dictionary, MappedPostingsFormat.DICTIONARY_EXTENSION);
            writeFileHeader(lists, MappedPostingsFormat.LISTS_EXTENSION);
            writeFileHeader(positions, MappedPostingsFormat.POSITIONS_EXTENSION);
            BitWriter listOutput = new BitWriter(lists);
            BitWriter positionOutput = new BitWriter(positions);
            List<FieldHeader> headers = new ArrayList<>();
            for (String fieldName : fields) {
                Terms terms = fields.terms(fieldName);
                if (terms == null) {
                    continue;
                }
                FieldInfo field = state.fieldInfos.fieldInfo(fieldName);
                checkField(field);
                try (Arena arena = Arena.ofConfined()) {
                    PostingListWriter listWriter = new PostingListWriter(
                            listOutput, positionOutput, field.getIndexOptions(), readNorms(field, norms), arena);
                    TermDictionaryWriter dictionaryWriter =
                            new TermDictionaryWriter(dictionary, FieldHeader.computeChecksumSeed(state.segmentInfo));
                    writeTerms(terms.iterator(), selectFlags(field.getIndexOptions()), listWriter, dictionaryWriter);
                    headers.add(dictionaryWriter.finishField(field.number, listWriter.countDocuments(), arena));
                }
            }
            writeFieldHeaders(headers, dictionary);
            listOutput.finishOutput();
            positionOutput.finishOutput();
            for (IndexOutput output : List.of(dictionary, lists, positions)) {
                CodecUtil.writeFooter(output);
            }
        }
    }

    @Override
    public void close() {}

    private static void checkField(FieldInfo field) {
        if (field.hasPayloads() || field.getIndexOptions() == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS_AND_OFFSETS) {
            throw new IllegalArgumentException("field [" + field.name + "] has offsets or payloads, which the format ["
                    + MappedPostingsFormat.NAME + "] does not store");
        }
    }

    private static int selectFlags(IndexOptions options) {
        if (MappedPostingsFormat.hasPositions(options)) {
            return PostingsEnum.POSITIONS;
        }
        return MappedPostingsFormat.hasFrequencies(options) ? PostingsEnum.FREQS : PostingsEnum.NONE;
    }

    private static void writeTerms(
            TermsEnum terms, int flags, PostingListWriter listWriter, TermDictionaryWriter dictionaryWriter)
            throws IOException {
        PostingsEnum postings = null;
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            postings = terms.postings(postings, flags);
            TermHeader header = listWriter.writeList(postings);
            if (header != null) {
                dictionaryWriter.addTerm(term, header);
            }
        }
    }

    private static void writeFieldHeaders(List<FieldHeader> headers, IndexOutput dictionary) throws IOException {
        long offset = dictionary.getFilePointer();
        dictionary.writeVInt(headers.size());
        for (FieldHeader header : headers) {
            header.writeHeader(dictionary);
        }
        dictionary.writeLong(offset);
    }

    private byte[] readNorms(FieldInfo field, NormsProducer producer) throws IOException {
        byte[] norms = new byte[state.segmentInfo.maxDoc()];
        Arrays.fill(norms, DEFAULT_NORM);
        if (field.hasNorms()) {
            NumericDocValues values = producer.getNorms(field);
            while (values.nextDoc() != NumericDocValues.NO_MORE_DOCS) {
                long norm = values.longValue();
                if (norm != (byte) norm) {
                    throw new IllegalArgumentException(
                            "norm " + norm + " of field [" + field.name + "] does not fit a byte");
                }
                norms[values.docID()] = (byte) norm;
            }
        }
        return norms;
    }

    private IndexOutput createOutput(String extension) throws IOException {
        return state.directory.createOutput(
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, extension), state.context);
    }

    private void writeFileHeader(IndexOutput output, String extension) throws IOException {
        CodecUtil.writeIndexHeader(
                output,
                MappedPostingsFormat.NAME + extension,
                MappedPostingsFormat.VERSION,
                state.segmentInfo.getId(),
                state.segmentSuffix);
    }
}
