package dev.tidemark.index.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the table of each new segment of one shard. It reuses a table while that compresses a sample well, so that merges
 * copy encoded values, and searches share one table. Thread-safe.
 */
final class TableSelector {
    private static final int TEST_SAMPLE_COUNT = 256;
    private static final int TRAINING_BYTES = 8 << 20;
    private static final int MAX_SAMPLE_BYTES = 8 << 10;
    private static final double MAX_RATIO_GROWTH = 1.15;

    /** {@code initialRatio} is the encoded size over the raw size, on the documents that {@code table} was trained for. */
    record Selection(TokenTable table, float initialRatio) {}

    private final long minCompressedBytes;
    private volatile @Nullable Selection lastSelection;

    TableSelector(long minCompressedBytes) {
        this.minCompressedBytes = minCompressedBytes;
    }

    /** Returns null if the {@code valueCount} values of {@code inputs} are too small to compress. */
    @Nullable
    Selection selectTable(List<IOSupplier<BinaryDocValues>> inputs, long valueCount, @Nullable Selection preferred)
            throws IOException {
        if (valueCount * MAX_SAMPLE_BYTES < minCompressedBytes) {
            return null;
        }
        List<BytesRef> samples = readSamples(inputs, (double) TEST_SAMPLE_COUNT / valueCount);
        double totalBytes = valueCount
                * samples.stream().mapToInt(sample -> sample.length).average().orElse(0);
        if (totalBytes < minCompressedBytes) {
            return null;
        }
        for (Selection candidate : Arrays.asList(preferred, lastSelection)) {
            if (candidate != null
                    && measureRatio(candidate.table(), samples) <= candidate.initialRatio() * MAX_RATIO_GROWTH) {
                lastSelection = candidate;
                return candidate;
            }
        }
        TokenTable table = TokenTrainer.trainTable(readSamples(inputs, TRAINING_BYTES / totalBytes));
        Selection trained = new Selection(table, measureRatio(table, samples));
        lastSelection = trained;
        return trained;
    }

    /** Returns each value with {@code probability}, in random order. */
    private static List<BytesRef> readSamples(List<IOSupplier<BinaryDocValues>> inputs, double probability)
            throws IOException {
        Random random = new Random(Double.hashCode(probability));
        List<BytesRef> samples = new ArrayList<>();
        for (IOSupplier<BinaryDocValues> input : inputs) {
            BinaryDocValues values = input.get();
            while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (random.nextFloat() < probability) {
                    BytesRef value = values.binaryValue();
                    samples.add(BytesRef.deepCopyOf(
                            new BytesRef(value.bytes, value.offset, Math.min(value.length, MAX_SAMPLE_BYTES))));
                }
            }
        }
        Collections.shuffle(samples, random);
        return samples;
    }

    private static float measureRatio(TokenTable table, List<BytesRef> samples) {
        TokenEncoder encoder = new TokenEncoder(table);
        return (float) samples.stream()
                        .mapToInt(sample -> encoder.encodeValue(sample).length)
                        .sum()
                / samples.stream().mapToInt(sample -> sample.length).sum();
    }
}
