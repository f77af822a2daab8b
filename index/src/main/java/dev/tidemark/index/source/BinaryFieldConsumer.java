package dev.tidemark.index.source;

import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.FieldInfo;

/** The consumer of a format that has only binary fields. */
public abstract class BinaryFieldConsumer extends DocValuesConsumer {
    @Override
    public void addNumericField(FieldInfo field, DocValuesProducer values) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addSortedField(FieldInfo field, DocValuesProducer values) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addSortedNumericField(FieldInfo field, DocValuesProducer values) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addSortedSetField(FieldInfo field, DocValuesProducer values) {
        throw new UnsupportedOperationException();
    }
}
