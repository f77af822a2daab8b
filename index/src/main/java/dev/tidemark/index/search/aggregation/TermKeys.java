package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.segment.ContentCache;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.query.aggregation.TermList;
import dev.tidemark.query.aggregation.TermPool;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Converts the ordinals of a keyword field to bucket keys, for one search. A key is the term's number in the node's
 * {@link TermNumbering}; a term without one gets a negative key that only this search knows. Not thread-safe.
 */
final class TermKeys implements KeySource {
    /** A lookup decompresses a block of 64 terms, which costs about as much as decoding this many in order. */
    private static final int TERMS_PER_LOOKUP = 16;

    private static final long MAX_CACHED_BYTES = FixedPool.TERM_KEYS.getBytes();

    private static final int MAX_COUNTED_TERM_COUNT = 1 << 14;
    private static final long MISSING_ORDINAL = -1;

    /** By ordinal, one more than the term's number, or 0. Racing threads fill an array on demand, with equal values. */
    private static final ContentCache<Long, int[]> NUMBERS = new ContentCache<>(
            MAX_CACHED_BYTES, Duration.ofMinutes(1), (_, numbers) -> (long) numbers.length * Integer.BYTES);

    final TermNumbering numbering;
    private final String fieldName;
    private final LongConsumer onBytesAdded;
    private final TermPool privateTerms = new TermPool();
    private final @Nullable Long missingKey;

    /** {@code onBytesAdded} receives the length of each term that this search must hold itself, and may throw. */
    TermKeys(TermNumbering numbering, String fieldName, @Nullable String missingTerm, LongConsumer onBytesAdded) {
        this.numbering = numbering;
        this.fieldName = fieldName;
        this.onBytesAdded = onBytesAdded;
        missingKey = missingTerm == null ? null : Long.valueOf(assignKey(new BytesRef(missingTerm)));
    }

    private int assignKey(BytesRef term) {
        int number = numbering.assignNumber(term);
        if (number != TermPool.NO_NUMBER) {
            return number;
        }
        if (privateTerms.findNumber(term) == TermPool.NO_NUMBER) {
            onBytesAdded.accept(term.length);
        }
        return ~privateTerms.assignNumber(term);
    }

    /** Returns the function from the keys so far to their terms. */
    LongFunction<BytesRef> createTermLookup() {
        TermList shared = numbering.getTerms();
        TermList own = privateTerms.getTerms();
        return key -> key >= 0 ? shared.getTerm((int) key) : own.getTerm((int) ~key);
    }

    boolean hasPrivateKeys() {
        return privateTerms.getTermCount() > 0;
    }

    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        ValueReader reader = new ValueReader(segment, fieldName, true, missingKey == null ? null : MISSING_ORDINAL);
        Dictionary dictionary = new Dictionary(segment.getState().getContent());
        if (reader.isSingleValued()) {
            Column column = reader.getColumn();
            return new KeyReader() {
                @Override
                public void readKeys(int[] docIds, int count, RowBlock keys) throws IOException {
                    reader.readBlock(docIds, count, keys);
                    dictionary.convertOrdinals(keys.values, keys.count);
                }

                @Override
                public @Nullable KeyCounter createCounter(long matchCount) {
                    int termCount = dictionary.numbers.length;
                    return column != null
                                    && column.getCodec().getBase() == -1
                                    && missingKey == null
                                    && termCount > 0
                                    && termCount <= Math.min(MAX_COUNTED_TERM_COUNT, 2 * matchCount)
                            ? new OrdinalCounter(
                                    new OrdinalCounter.ColumnSource(column), termCount, dictionary::convertOrdinals)
                            : null;
                }
            };
        }
        long termCount = dictionary.getDocValues().getValueCount();
        TermBitsReader bits = TermBitsReader.findReader(segment, fieldName, termCount);
        if (bits != null) {
            return createBitsKeyReader(bits, (int) termCount, dictionary);
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                dictionary.convertOrdinals(reader.values, valueCount);
                for (int i = 0; i < valueCount; i++) {
                    keys.addValue(row, reader.values[i]);
                }
            }
        };
    }

    private KeyReader createBitsKeyReader(TermBitsReader bits, int termCount, Dictionary dictionary) {
        return new KeyReader() {
            private final long[] values = new long[termCount];

            @Override
            public void readKeys(int[] docIds, int count, RowBlock keys) throws IOException {
                bits.readBlock(docIds, count);
                for (int row = 0; row < count; row++) {
                    int valueCount = bits.listOrdinals(row, values);
                    dictionary.convertOrdinals(values, valueCount);
                    for (int i = 0; i < valueCount; i++) {
                        keys.addValue(row, values[i]);
                    }
                    if (valueCount == 0 && missingKey != null) {
                        keys.addValue(row, missingKey);
                    }
                }
            }

            @Override
            public @Nullable KeyCounter createCounter(long matchCount) {
                return missingKey == null
                        ? new OrdinalCounter(bits::addCounts, termCount, dictionary::convertOrdinals)
                        : null;
            }
        };
    }

    /** The terms of one segment. */
    private final class Dictionary {
        private final LeafReader segment;

        /** The segment's entry of {@link #NUMBERS}; empty if it is too large for that cache. */
        private final int[] numbers;

        private final IntIntHashMap uncachedKeys = new IntIntHashMap(0);
        private @Nullable SortedSetDocValues docValues;
        private int lookupCount;

        Dictionary(SegmentContent content) throws IOException {
            segment = content.getReader();
            numbers = content.isInMemory()
                    ? new int[0]
                    : NUMBERS.loadValue(content, numbering.id, _ -> allocateNumbers());
        }

        private int[] allocateNumbers() throws IOException {
            long termCount = getDocValues().getValueCount();
            return new int[termCount * Integer.BYTES > MAX_CACHED_BYTES / 2 ? 0 : (int) termCount];
        }

        /** Replaces the first {@code count} {@code ordinals} with their keys. */
        void convertOrdinals(long[] ordinals, int count) throws IOException {
            for (int i = convertCachedOrdinals(ordinals, 0, count);
                    i < count;
                    i = convertCachedOrdinals(ordinals, i + 1, count)) {
                ordinals[i] = ordinals[i] == MISSING_ORDINAL
                        ? Objects.requireNonNull(missingKey)
                        : lookUpKey((int) ordinals[i]);
            }
        }

        /** Returns the index of the first ordinal without a cached number, or {@code end}. */
        private int convertCachedOrdinals(long[] ordinals, int start, int end) {
            for (int i = start; i < end; i++) {
                int ordinal = (int) ordinals[i];
                int number = ordinal >= 0 && ordinal < numbers.length ? numbers[ordinal] - 1 : -1;
                if (number < 0) {
                    return i;
                }
                ordinals[i] = number;
            }
            return end;
        }

        private long lookUpKey(int ordinal) throws IOException {
            if (uncachedKeys.containsKey(ordinal)) {
                return uncachedKeys.get(ordinal);
            }
            int key = assignKey(getDocValues().lookupOrd(ordinal));
            if (key < 0 || numbers.length == 0) {
                uncachedKeys.put(ordinal, key);
                return key;
            }
            numbers[ordinal] = key + 1;
            if (++lookupCount == numbers.length / TERMS_PER_LOOKUP) {
                TermsEnum terms = DocValues.getSortedSet(segment, fieldName).termsEnum();
                for (int i = 0; i < numbers.length; i++) {
                    numbers[i] = numbering.assignNumber(terms.next()) + 1;
                }
            }
            return key;
        }

        private SortedSetDocValues getDocValues() throws IOException {
            if (docValues == null) {
                docValues = DocValues.getSortedSet(segment, fieldName);
            }
            return docValues;
        }
    }
}
