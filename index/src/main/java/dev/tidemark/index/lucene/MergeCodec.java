package dev.tidemark.index.lucene;

import dev.tidemark.index.merge.LengthCountingFields;
import dev.tidemark.index.postings.MappedPostingsFormat;
import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.index.source.SourceFormat;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene104.Lucene104PostingsFormat;
import org.apache.lucene.codecs.perfield.PerFieldPostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/**
 * Lucene's default codec, with {@link MappedPostingsFormat}, a {@link FieldLengthFile}, and a cheaper merge of the
 * postings of sorted segments. Each field names its formats, so reading does not need this class. See
 * journal/write-cost.md.
 */
final class MergeCodec extends Lucene104Codec {
    /** A merge takes about 5 bytes of heap per document. A larger one is left to Lucene, which takes about 1. */
    private static final long MAX_MERGED_DOC_COUNT = 12_000_000;

    private static final PostingsFormat OLD_FORMAT = new MergingFormat(new Lucene104PostingsFormat(), true);
    private static final PostingsFormat MAPPED_FORMAT = new MergingFormat(new MappedPostingsFormat(), true);

    /** Lucene's format stores unique terms in far fewer bytes. */
    private static final PostingsFormat ID_FORMAT = new MergingFormat(new Lucene104PostingsFormat(), false);

    private final DocValuesFormat newSourceFormat = new SourceFormat();
    private final BooleanSupplier writesNewFormats;

    /** {@code writesNewFormats} is false only in tests that need segments in the formats of release 0.3.0. */
    MergeCodec(BooleanSupplier writesNewFormats) {
        this.writesNewFormats = writesNewFormats;
    }

    /** Returns whether a merge would make the segment's text searches faster. */
    static boolean hasOldPostings(FieldInfos fields) {
        for (FieldInfo field : fields) {
            if (!field.name.equals(StoredDocuments.ID_FIELD)
                    && OLD_FORMAT.getName().equals(field.getAttribute(PerFieldPostingsFormat.PER_FIELD_FORMAT_KEY))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public DocValuesFormat getDocValuesFormatForField(String field) {
        if (field.equals(StoredDocuments.SOURCE_FIELD) && writesNewFormats.getAsBoolean()) {
            return newSourceFormat;
        }
        return super.getDocValuesFormatForField(field);
    }

    @Override
    public PostingsFormat getPostingsFormatForField(String field) {
        if (!writesNewFormats.getAsBoolean()) {
            return OLD_FORMAT;
        }
        return field.equals(StoredDocuments.ID_FIELD) ? ID_FORMAT : MAPPED_FORMAT;
    }

    /** Returns the format of {@link #getPostingsFormatForField} for a writer that stores the field lengths itself. */
    PostingsFormat getPlainPostingsFormat(String field) {
        return ((MergingFormat) getPostingsFormatForField(field)).delegate;
    }

    private static final class MergingFormat extends PostingsFormat {
        private final PostingsFormat delegate;
        private final boolean writesLengths;

        MergingFormat(PostingsFormat delegate, boolean writesLengths) {
            super(delegate.getName());
            this.delegate = delegate;
            this.writesLengths = writesLengths;
        }

        @Override
        public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
            return new MergingConsumer(delegate.fieldsConsumer(state), state, writesLengths);
        }

        @Override
        public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
            return delegate.fieldsProducer(state);
        }
    }

    private static final class MergingConsumer extends FieldsConsumer {
        private final FieldsConsumer delegate;
        private final SegmentWriteState writeState;
        private final boolean writesLengths;

        MergingConsumer(FieldsConsumer delegate, SegmentWriteState writeState, boolean writesLengths) {
            this.writesLengths = writesLengths;
            this.writeState = writeState;
            this.delegate = delegate;
        }

        @Override
        public void write(Fields fields, NormsProducer norms) throws IOException {
            writeFields(fields, norms, (_, _) -> false);
        }

        private void writeFields(Fields fields, NormsProducer norms, LengthCountingFields.KnownLengths knownLengths)
                throws IOException {
            // If the cluster version rises between two fields, the second format's lengths are counted on first use.
            if (!writesLengths || FieldLengthFile.hasFile(writeState)) {
                delegate.write(fields, norms);
                return;
            }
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
            // Each format is given the inputs of all formats, so one check is enough.
            for (FieldsProducer input : state.fieldsProducers) {
                if (input != null && writesLengths) {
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
