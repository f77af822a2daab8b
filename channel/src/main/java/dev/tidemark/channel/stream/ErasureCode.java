package dev.tidemark.channel.stream;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A systematic Reed-Solomon code over GF(256) with a Cauchy matrix: any {@code dataCount} of up to 256 symbols restore the data. A symbol
 * is processed as a {@code long[]}, eight field elements at a time.
 */
final class ErasureCode {
    /** The field's polynomial without its term of degree 8. */
    private static final long POLYNOMIAL = 0x1d;

    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int[] INVERSES = computeInverses();

    private ErasureCode() {}

    /** Returns {@code dataCount} symbols that hold {@code data} and padding, followed by {@code parityCount} parity symbols. */
    static List<byte[]> encodeSymbols(byte[] data, int dataCount, int parityCount) {
        int symbolBytes = Math.ceilDiv(data.length, dataCount * Long.BYTES) * Long.BYTES;
        byte[] padded = Arrays.copyOf(data, dataCount * symbolBytes);
        int[] parityIndexes =
                IntStream.range(dataCount, dataCount + parityCount).toArray();
        long[][] parityRows = new long[parityCount][symbolBytes / Long.BYTES];
        List<byte[]> symbols = new ArrayList<>();
        for (int index = 0; index < dataCount; index++) {
            symbols.add(Arrays.copyOfRange(padded, index * symbolBytes, (index + 1) * symbolBytes));
            addMultiples(parityRows, computeCoefficients(parityIndexes, index), toWords(symbols.getLast()));
        }
        Arrays.stream(parityRows).map(ErasureCode::toBytes).forEach(symbols::add);
        return symbols;
    }

    /** Returns the padded data. {@code symbolsByIndex} has exactly {@code dataCount} entries. */
    static byte[] decodeSymbols(Map<Integer, byte[]> symbolsByIndex) {
        int dataCount = symbolsByIndex.size();
        List<Map.Entry<Integer, byte[]>> parity = symbolsByIndex.entrySet().stream()
                .filter(entry -> entry.getKey() >= dataCount)
                .toList();
        int[] parityIndexes = parity.stream().mapToInt(Map.Entry::getKey).toArray();
        long[][] rows = parity.stream().map(entry -> toWords(entry.getValue())).toArray(long[][]::new);
        int symbolBytes = symbolsByIndex.values().iterator().next().length;
        ByteBuffer data = ByteBuffer.allocate(dataCount * symbolBytes);
        symbolsByIndex.forEach((index, symbol) -> {
            if (index < dataCount) {
                data.put(index * symbolBytes, symbol);
                addMultiples(rows, computeCoefficients(parityIndexes, index), toWords(symbol));
            }
        });
        int[] missingIndexes = IntStream.range(0, dataCount)
                .filter(index -> !symbolsByIndex.containsKey(index))
                .toArray();
        long[][] matrix = Arrays.stream(parityIndexes)
                .mapToObj(index -> computeCoefficients(missingIndexes, index))
                .toArray(long[][]::new);
        // Gauss-Jordan elimination. No pivot is 0, since every square submatrix of a Cauchy matrix is invertible.
        for (int pivot = 0; pivot < rows.length; pivot++) {
            long[] column = new long[rows.length];
            for (int row = 0; row < rows.length; row++) {
                column[row] = matrix[row][pivot];
            }
            eliminateColumn(matrix, pivot, column);
            eliminateColumn(rows, pivot, column);
        }
        for (int row = 0; row < rows.length; row++) {
            data.put(missingIndexes[row] * symbolBytes, toBytes(rows[row]));
        }
        return data.array();
    }

    /** Applies the row operations that turn {@code column} into the unit vector of {@code pivot}. */
    private static void eliminateColumn(long[][] rows, int pivot, long[] column) {
        long[] normalized = new long[rows[pivot].length];
        addMultiples(new long[][] {normalized}, new long[] {INVERSES[(int) column[pivot]]}, rows[pivot]);
        addMultiples(rows, column, normalized);
        rows[pivot] = normalized;
    }

    private static long[] computeCoefficients(int[] indexes, int otherIndex) {
        return Arrays.stream(indexes)
                .mapToLong(index -> INVERSES[index ^ otherIndex])
                .toArray();
    }

    /** Adds {@code factors[i]} times {@code source} to each {@code rows[i]}. */
    private static void addMultiples(long[][] rows, long[] factors, long[] source) {
        long[] multiple = source.clone();
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            for (int row = 0; row < rows.length; row++) {
                if (((factors[row] >> bit) & 1) != 0) {
                    addWords(rows[row], multiple);
                }
            }
            for (int i = 0; i < multiple.length; i++) {
                multiple[i] = doubleElements(multiple[i]);
            }
        }
    }

    private static void addWords(long[] target, long[] source) {
        for (int i = 0; i < target.length; i++) {
            target[i] ^= source[i];
        }
    }

    private static long doubleElements(long word) {
        return ((word & ~HIGH_BITS) << 1) ^ (((word & HIGH_BITS) >>> 7) * POLYNOMIAL);
    }

    private static int[] computeInverses() {
        int[] powers = IntStream.iterate(1, power -> (int) doubleElements(power))
                .limit(256)
                .toArray();
        int[] inverses = new int[256];
        for (int exponent = 0; exponent < 255; exponent++) {
            inverses[powers[exponent]] = powers[255 - exponent];
        }
        return inverses;
    }

    private static long[] toWords(byte[] bytes) {
        long[] words = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(words);
        return words;
    }

    private static byte[] toBytes(long[] words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        bytes.asLongBuffer().put(words);
        return bytes.array();
    }
}
