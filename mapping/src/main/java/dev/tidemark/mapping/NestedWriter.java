package dev.tidemark.mapping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.SmallFloat;

/**
 * Receives the values of the objects of one {@code nested} field in one source, and adds their Lucene fields to the document. A term's frequency there is the
 * number of objects that have it. Not thread-safe.
 */
final class NestedWriter implements Consumer<IndexableField> {
    private static final FieldType TERM_TYPE = new FieldType(StringField.TYPE_NOT_STORED);

    static {
        TERM_TYPE.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
        TERM_TYPE.freeze();
    }

    private final NestedMapping nested;
    private final Consumer<IndexableField> document;
    private final LongConsumer heapMeter = DocumentHeap.getMeter();
    private final Output valueBytes = new Output();
    private final Output objectBytes = new Output();
    private final Output fieldBytes = new Output();
    private final Map<Integer, List<IndexableField>> valuesByOrdinal = new TreeMap<>();

    /** Has each field that some object has a value in. */
    private final Map<String, CountTerms> countTermsByField = new HashMap<>();

    private boolean hasUnindexedValue;

    private record CountTerms(IndexableField object, IndexableField extraToken) {}

    NestedWriter(NestedMapping nested, Consumer<IndexableField> document) {
        this.nested = nested;
        this.document = document;
    }

    @Override
    public void accept(IndexableField value) {
        int ordinal = nested.findOrdinal(value.name());
        if (ordinal >= 0) {
            heapMeter.accept(DocumentHeap.FIELD_BYTES);
            valuesByOrdinal.computeIfAbsent(ordinal, _ -> new ArrayList<>(1)).add(value);
        }
    }

    /** Notes a value of the current object that OpenSearch would index, so that {@code exists} finds the object. */
    void addUnindexedValue() {
        hasUnindexedValue = true;
    }

    void finishObject() {
        try {
            for (Map.Entry<Integer, List<IndexableField>> entry : valuesByOrdinal.entrySet()) {
                writeField(nested.getFields().get(entry.getKey()), entry.getValue());
                objectBytes.writeVInt(entry.getKey());
                fieldBytes.moveTo(objectBytes);
            }
            if (hasUnindexedValue) {
                objectBytes.writeVInt(nested.getFields().size());
                objectBytes.writeVInt(0);
            }
            objectBytes.moveTo(valueBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        valuesByOrdinal.clear();
        hasUnindexedValue = false;
    }

    /** Follows the last of one or more objects. */
    void finishDocument() {
        document.accept(new BinaryDocValuesField(nested.getPath(), valueBytes.bytes.get()));
        addExistsTerm(nested.getPath());
        countTermsByField.keySet().forEach(this::addExistsTerm);
    }

    private void addExistsTerm(String name) {
        Term term = NestedMapping.createExistsTerm(name);
        document.accept(new StringField(term.field(), term.bytes(), Field.Store.NO));
    }

    private void writeField(FieldMapping field, List<IndexableField> values) throws IOException {
        CountTerms countTerms = countTermsByField.computeIfAbsent(
                field.getName(),
                name -> new CountTerms(
                        createTermField(NestedMapping.createObjectCountTerm(name)),
                        createTermField(NestedMapping.createExtraTokenTerm(name))));
        if (!field.hasDocValues()) {
            writeTerms(field, values, countTerms);
            return;
        }
        for (IndexableField value : values) {
            document.accept(value);
            if (value.fieldType().docValuesType() != DocValuesType.NONE) {
                fieldBytes.writeLong(value.numericValue().longValue());
            }
        }
    }

    private void writeTerms(FieldMapping field, List<IndexableField> values, CountTerms countTerms) throws IOException {
        IndexableFieldType type = values.getFirst().fieldType();
        TermList terms = new TermList(field.getName(), type.indexOptions() != IndexOptions.DOCS, countTerms);
        fieldBytes.writeByte((byte) 1);
        for (IndexableField value : values) {
            if (field instanceof TextMapping text) {
                terms.addText(text, value.stringValue());
            } else {
                terms.addToken(value.binaryValue(), 1);
            }
        }
        if (!type.omitNorms()) {
            fieldBytes.bytes.setByteAt(0, SmallFloat.intToByte4(terms.normLength));
        }
    }

    private static IndexableField createTermField(Term term) {
        return new KeywordMapping.TermField(term.field(), term.bytes(), TERM_TYPE);
    }

    /** Writes the tokens of one field of one object, and counts them as Lucene would in a document of their own. */
    private final class TermList {
        private final String fieldName;
        private final boolean hasFrequencies;
        private final CountTerms countTerms;
        private final Set<BytesRef> distinctTerms = new HashSet<>();
        private int position = -1;
        private int normLength;

        TermList(String fieldName, boolean hasFrequencies, CountTerms countTerms) {
            this.fieldName = fieldName;
            this.hasFrequencies = hasFrequencies;
            this.countTerms = countTerms;
        }

        void addText(TextMapping field, String text) throws IOException {
            try (TokenStream tokens = field.getIndexAnalyzer().tokenStream(fieldName, text)) {
                TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
                PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
                tokens.reset();
                while (tokens.incrementToken()) {
                    addToken(BytesRef.deepCopyOf(term.getBytesRef()), increment.getPositionIncrement());
                }
                tokens.end();
                position += increment.getPositionIncrement() + field.getPositionGap();
            }
        }

        void addToken(BytesRef term, int positionIncrement) throws IOException {
            // The term is in its field, in the object's bytes and in the document's.
            heapMeter.accept(3L * term.length);
            position += positionIncrement;
            boolean isFirstToken = distinctTerms.isEmpty();
            if (distinctTerms.add(term)) {
                document.accept(new KeywordMapping.TermField(fieldName, term, TERM_TYPE));
            } else if (!hasFrequencies) {
                return;
            }
            document.accept(isFirstToken ? countTerms.object() : countTerms.extraToken());
            normLength += positionIncrement > 0 || !hasFrequencies ? 1 : 0;
            fieldBytes.writeVInt(position);
            fieldBytes.writeVInt(term.length);
            fieldBytes.writeBytes(term.bytes, term.offset, term.length);
        }
    }

    private static final class Output extends DataOutput {
        private final BytesRefBuilder bytes = new BytesRefBuilder();

        @Override
        public void writeByte(byte value) {
            bytes.append(value);
        }

        @Override
        public void writeBytes(byte[] source, int offset, int length) {
            bytes.append(source, offset, length);
        }

        /** Appends the length and the bytes to {@code target}, and clears them here. */
        void moveTo(Output target) throws IOException {
            target.writeVInt(bytes.length());
            target.bytes.append(bytes);
            bytes.clear();
        }
    }
}
