package dev.tidemark.mapping;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.fst.ByteSequenceOutputs;
import org.apache.lucene.util.fst.FST;
import org.apache.lucene.util.fst.FSTCompiler;
import org.apache.lucene.util.fst.Util;

/**
 * Builds the map that a deduplicating {@link SynonymMap.Builder} builds. It is faster because it hashes each input once, and shares no
 * suffixes in the FST; see journal/definition-updates.md. Not thread-safe.
 */
final class SynonymMapBuilder {
    private static final int MAX_VINT_BYTES = 5;

    /** The outputs of one input. */
    private static final class Entry {
        final int[] codePoints;
        int[] outputOrdinals = new int[2];
        int outputCount;
        long outputLength;
        boolean includesOriginal;

        Entry(String input) {
            IntsRef converted = Util.toUTF32(input, new IntsRefBuilder());
            codePoints = Arrays.copyOf(converted.ints, converted.length);
        }
    }

    private final Map<String, Entry> entriesByInput = new HashMap<>();
    private final BytesRefHash outputs = new BytesRefHash();
    private final BytesRefBuilder outputBytes = new BytesRefBuilder();
    private int maxWordCount;
    private long maxOutputLength;

    void addPair(CharsRef input, CharsRef output, boolean includesOriginal) {
        outputBytes.copyChars(output.chars, output.offset, output.length);
        int ordinal = outputs.add(outputBytes.get());
        Entry entry = entriesByInput.computeIfAbsent(input.toString(), Entry::new);
        entry.outputOrdinals = ArrayUtil.grow(entry.outputOrdinals, entry.outputCount + 1);
        entry.outputOrdinals[entry.outputCount++] = ordinal < 0 ? -ordinal - 1 : ordinal;
        entry.outputLength += output.length;
        entry.includesOriginal |= includesOriginal;
        maxOutputLength = Math.max(maxOutputLength, entry.outputLength);
        maxWordCount = Math.max(maxWordCount, Math.max(countWords(input), countWords(output)));
    }

    /** Returns the most characters, and so at least the most tokens, that replace one input. */
    long getMaxOutputLength() {
        return maxOutputLength;
    }

    int getMaxWordCount() {
        return maxWordCount;
    }

    boolean isEmpty() {
        return entriesByInput.isEmpty();
    }

    SynonymMap buildMap() throws IOException {
        FSTCompiler<BytesRef> compiler = new FSTCompiler.Builder<>(
                        FST.INPUT_TYPE.BYTE4, ByteSequenceOutputs.getSingleton())
                .suffixRAMLimitMB(0)
                .build();
        Entry[] entries = entriesByInput.values().toArray(Entry[]::new);
        Arrays.sort(entries, (first, second) -> Arrays.compare(first.codePoints, second.codePoints));
        FixedBitSet writtenOrdinals = new FixedBitSet(outputs.size());
        for (Entry entry : entries) {
            compiler.add(
                    new IntsRef(entry.codePoints, 0, entry.codePoints.length), encodeOutputs(entry, writtenOrdinals));
        }
        return new SynonymMap(FST.fromFSTReader(compiler.compile(), compiler.getFSTReader()), outputs, maxWordCount);
    }

    /** Writes the count and the flag, then the distinct ordinals in the order of the rules. It leaves {@code writtenOrdinals} empty. */
    private static BytesRef encodeOutputs(Entry entry, FixedBitSet writtenOrdinals) throws IOException {
        int distinctCount = 0;
        for (int i = 0; i < entry.outputCount; i++) {
            int ordinal = entry.outputOrdinals[i];
            if (!writtenOrdinals.getAndSet(ordinal)) {
                entry.outputOrdinals[distinctCount++] = ordinal;
            }
        }
        entry.outputCount = distinctCount;
        byte[] bytes = new byte[MAX_VINT_BYTES * (1 + distinctCount)];
        ByteArrayDataOutput output = new ByteArrayDataOutput(bytes);
        output.writeVInt(distinctCount << 1 | (entry.includesOriginal ? 0 : 1));
        for (int i = 0; i < distinctCount; i++) {
            output.writeVInt(entry.outputOrdinals[i]);
            writtenOrdinals.clear(entry.outputOrdinals[i]);
        }
        return new BytesRef(bytes, 0, output.getPosition());
    }

    private static int countWords(CharsRef text) {
        int wordCount = 1;
        for (int i = text.offset; i < text.offset + text.length; i++) {
            wordCount += text.chars[i] == SynonymMap.WORD_SEPARATOR ? 1 : 0;
        }
        return wordCount;
    }
}
