package dev.tidemark.index.source;

import static dev.tidemark.index.source.TokenTable.MAX_TOKEN_COUNT;
import static dev.tidemark.index.source.TokenTable.SLOT_BYTES;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/** Builds a {@link TokenTable} in one pass of byte pair encoding: adjacent tokens that recur are joined into a new one. */
final class TokenTrainer {
    private static final int MIN_PAIR_COUNT = 4;
    private static final int COUNTER_BITS = 23;

    private TokenTrainer() {}

    static TokenTable trainTable(List<BytesRef> samples) {
        TokenEncoder encoder = new TokenEncoder();
        // Pairs that share a counter are only joined too early.
        byte[] pairCounts = new byte[1 << COUNTER_BITS];
        samples.forEach(sample -> joinPairs(sample, encoder, pairCounts));
        return sortByFrequency(encoder, samples);
    }

    private static void joinPairs(BytesRef sample, TokenEncoder encoder, byte[] pairCounts) {
        encoder.setInput(sample);
        int previousCode = 0;
        int previousOffset = 0;
        for (int offset = 0; offset < sample.length && encoder.getTokenCount() < MAX_TOKEN_COUNT; ) {
            int code = (char) encoder.findLongestMatch(offset);
            int endOffset = offset + encoder.getTokenLength(code);
            int counterIndex = (int) (TokenEncoder.hashWords(previousCode, code) >>> (Long.SIZE - COUNTER_BITS));
            if (offset > 0
                    && endOffset - previousOffset <= encoder.computeMaxLength(previousOffset)
                    && ++pairCounts[counterIndex] == MIN_PAIR_COUNT) {
                pairCounts[counterIndex] = 0;
                previousCode =
                        encoder.addToken(sample.bytes, sample.offset + previousOffset, endOffset - previousOffset);
            } else {
                previousCode = code;
                previousOffset = offset;
            }
            offset = endOffset;
        }
    }

    /** Drops the unused tokens, and makes the frequent ones share cache lines. */
    private static TokenTable sortByFrequency(TokenEncoder encoder, List<BytesRef> samples) {
        int[] counts = new int[encoder.getTokenCount()];
        for (BytesRef sample : samples) {
            encoder.setInput(sample);
            for (int offset = 0; offset < sample.length; ) {
                int code = (char) encoder.findLongestMatch(offset);
                counts[code]++;
                offset += encoder.getTokenLength(code);
            }
        }
        byte[] slots = encoder.createTable().getSlots();
        TokenEncoder sorted = new TokenEncoder();
        IntStream.range(sorted.getTokenCount(), counts.length)
                .filter(code -> counts[code] > 0)
                .boxed()
                .sorted(Comparator.comparingInt(code -> -counts[code]))
                .forEachOrdered(code -> sorted.addToken(slots, code * SLOT_BYTES, encoder.getTokenLength(code)));
        return sorted.createTable();
    }
}
