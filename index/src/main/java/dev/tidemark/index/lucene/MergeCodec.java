package dev.tidemark.index.lucene;

import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene104.Lucene104PostingsFormat;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's default codec, with a cheaper merge of the postings of sorted segments. It writes the same bytes under the
 * same names, so reading needs only Lucene, and adds a {@link FieldLengthFile}. See journal/write-cost.md.
 */
final class MergeCodec extends Lucene104Codec {
    /** A merge takes 5 bytes of heap per document. A larger one is left to Lucene, which takes about 1. */
    private static final long MAX_MERGED_DOC_COUNT = 8_000_000;

    private static final PostingsFormat DEFAULT_FORMAT = new Lucene104PostingsFormat();
    private static final PostingsFormat MERGING_FORMAT = new PostingsFormat(DEFAULT_FORMAT.getName()) {
        @Override
        public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
            return new MergingConsumer(DEFAULT_FORMAT.fieldsConsumer(state), state);
        }

        @Override
        public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
            return DEFAULT_FORMAT.fieldsProducer(state);
        }
    };

    private final @Nullable DocValuesFormat sourceFormat;

    MergeCodec() {
        this(null);
    }

    /** {@code sourceFormat}, if not null, replaces Lucene's format for the sources. */
    MergeCodec(@Nullable DocValuesFormat sourceFormat) {
        this.sourceFormat = sourceFormat;
    }

    @Override
    public DocValuesFormat getDocValuesFormatForField(String field) {
        return sourceFormat != null && field.equals(StoredDocuments.SOURCE_FIELD)
                ? sourceFormat
                : super.getDocValuesFormatForField(field);
    }

    @Override
    public PostingsFormat getPostingsFormatForField(String field) {
        return MERGING_FORMAT;
    }

    private static final class MergingConsumer extends FieldsConsumer {
        private final FieldsConsumer delegate;
        private final SegmentWriteState writeState;

        MergingConsumer(FieldsConsumer delegate, SegmentWriteState writeState) {
            this.writeState = writeState;
            this.delegate = delegate;
        }

        @Override
        public void write(Fields fields, NormsProducer norms) throws IOException {
            writeFields(fields, norms, (_, _) -> false);
        }

        private void writeFields(Fields fields, NormsProducer norms, LengthCountingFields.KnownLengths knownLengths)
                throws IOException {
            try (FieldLengthFile file = FieldLengthFile.createFile(writeState)) {
                LengthCountingFields countingFields = new LengthCountingFields(fields, writeState, file, knownLengths);
                delegate.write(countingFields, norms);
                countingFields.finishField();
                file.finishFile();
            }
        }

        @Override
        public void merge(MergeState state, NormsProducer norms) throws IOException {
            MergeScope.recordState(state);
            long inputDocCount = Arrays.stream(state.maxDocs).asLongStream().sum();
            if (inputDocCount > MAX_MERGED_DOC_COUNT) {
                super.merge(state, norms);
                return;
            }
            for (FieldsProducer input : state.fieldsProducers) {
                if (input != null) {
                    input.checkIntegrity();
                }
            }
            int docCount = state.segmentInfo.maxDoc();
            // A single input without deletions, such as that of a flush, keeps its doc ids.
            boolean unchanged = state.maxDocs.length == 1 && inputDocCount == docCount;
            writeFields(
                    unchanged ? state.fieldsProducers[0] : new MergedFields(state),
                    new HeapNorms(norms, docCount),
                    new MergedLengths(state));
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
