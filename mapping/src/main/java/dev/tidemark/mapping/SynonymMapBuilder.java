package dev.tidemark.mapping;

import java.io.IOException;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.fst.ByteSequenceOutputs;
import org.apache.lucene.util.fst.FST;
import org.apache.lucene.util.fst.FSTCompiler;

/**
 * Builds the map that a deduplicating {@link SynonymMap.Builder} builds. It is faster because it shares no suffixes in the FST; see
 * journal/definition-updates.md. It keeps no object per input, because no pool bounds a compilation. A <em>run</em> is a sequence of
 * consecutive pairs with one input. Not thread-safe.
 */
final class SynonymMapBuilder {
    private static final int MAX_VINT_BYTES = 5;

    /** Big-endian, so that bytes sort as code points do. Unlike UTF-8, this keeps an unpaired surrogate. */
    private static final int BYTES_PER_CODE_POINT = 3;

    private interface InputVisitor {
        /** {@code inputPairs} are the elements of {@code pairs} that have {@code input}, in the order of the rules. */
        void visitInput(BytesRef input, IntsRef inputPairs) throws IOException;
    }

    private final BytesRefArray inputsByRun = new BytesRefArray(Counter.newCounter());
    private final IntsRefBuilder firstPairIndexesByRun = new IntsRefBuilder();

    /** Twice the ordinal of each pair's output, plus 1 if the pair includes the original. */
    private final IntsRefBuilder pairs = new IntsRefBuilder();

    private final BytesRefHash outputs = new BytesRefHash();
    private final IntsRefBuilder outputLengthsByOrdinal = new IntsRefBuilder();
    private final CharsRefBuilder lastInput = new CharsRefBuilder();
    private final BytesRefBuilder scratchBytes = new BytesRefBuilder();
    private int maxWordCount;

    void addPair(CharsRef input, CharsRef output, boolean includesOriginal) {
        scratchBytes.copyChars(output.chars, output.offset, output.length);
        int ordinal = outputs.add(scratchBytes.get());
        if (ordinal >= 0) {
            outputLengthsByOrdinal.append(output.length);
        }
        if (isEmpty() || !input.equals(lastInput.get())) {
            lastInput.copyChars(input);
            inputsByRun.append(encodeInput(input));
            firstPairIndexesByRun.append(pairs.length());
        }
        pairs.append((ordinal < 0 ? -ordinal - 1 : ordinal) << 1 | (includesOriginal ? 1 : 0));
        maxWordCount = Math.max(maxWordCount, Math.max(countWords(input), countWords(output)));
    }

    /** Returns the most characters, and so at least the most tokens, that replace one input. */
    long computeMaxOutputLength() throws IOException {
        long[] maxLength = {0};
        visitInputs((_, inputPairs) -> {
            long length = 0;
            for (int i = 0; i < inputPairs.length; i++) {
                length += outputLengthsByOrdinal.intAt(inputPairs.ints[i] >> 1);
            }
            maxLength[0] = Math.max(maxLength[0], length);
        });
        return maxLength[0];
    }

    int getMaxWordCount() {
        return maxWordCount;
    }

    boolean isEmpty() {
        return pairs.length() == 0;
    }

    SynonymMap buildMap() throws IOException {
        FSTCompiler<BytesRef> compiler = new FSTCompiler.Builder<>(
                        FST.INPUT_TYPE.BYTE4, ByteSequenceOutputs.getSingleton())
                .suffixRAMLimitMB(0)
                .build();
        FixedBitSet writtenOrdinals = new FixedBitSet(outputs.size());
        visitInputs(
                (input, inputPairs) -> compiler.add(decodeInput(input), encodeOutputs(inputPairs, writtenOrdinals)));
        return new SynonymMap(FST.fromFSTReader(compiler.compile(), compiler.getFSTReader()), outputs, maxWordCount);
    }

    /** Visits each distinct input in the order of code points. */
    private void visitInputs(InputVisitor visitor) throws IOException {
        var runs = inputsByRun.iterator(inputsByRun.sort(BytesRefComparator.NATURAL, true));
        BytesRefBuilder input = new BytesRefBuilder();
        IntsRefBuilder inputPairs = new IntsRefBuilder();
        BytesRef runInput = runs.next();
        while (runInput != null) {
            input.copyBytes(runInput);
            inputPairs.clear();
            for (; runInput != null && runInput.bytesEquals(input.get()); runInput = runs.next()) {
                int run = runs.ord();
                int endIndex = run + 1 < inputsByRun.size() ? firstPairIndexesByRun.intAt(run + 1) : pairs.length();
                for (int i = firstPairIndexesByRun.intAt(run); i < endIndex; i++) {
                    inputPairs.append(pairs.intAt(i));
                }
            }
            visitor.visitInput(input.get(), inputPairs.get());
        }
    }

    private BytesRef encodeInput(CharsRef input) {
        scratchBytes.clear();
        input.codePoints().forEach(codePoint -> {
            for (int i = BYTES_PER_CODE_POINT - 1; i >= 0; i--) {
                scratchBytes.append((byte) (codePoint >> (Byte.SIZE * i)));
            }
        });
        return scratchBytes.get();
    }

    private static IntsRef decodeInput(BytesRef input) {
        int[] codePoints = new int[input.length / BYTES_PER_CODE_POINT];
        for (int i = 0; i < input.length; i++) {
            int index = i / BYTES_PER_CODE_POINT;
            codePoints[index] = codePoints[index] << Byte.SIZE | Byte.toUnsignedInt(input.bytes[input.offset + i]);
        }
        return new IntsRef(codePoints, 0, codePoints.length);
    }

    /** Writes the count and the flag, then the distinct ordinals in the order of the rules. It leaves {@code writtenOrdinals} empty. */
    private static BytesRef encodeOutputs(IntsRef inputPairs, FixedBitSet writtenOrdinals) throws IOException {
        int[] distinctOrdinals = new int[inputPairs.length];
        int distinctCount = 0;
        boolean includesOriginal = false;
        for (int i = 0; i < inputPairs.length; i++) {
            int ordinal = inputPairs.ints[i] >> 1;
            includesOriginal |= (inputPairs.ints[i] & 1) != 0;
            if (!writtenOrdinals.getAndSet(ordinal)) {
                distinctOrdinals[distinctCount++] = ordinal;
            }
        }
        byte[] bytes = new byte[MAX_VINT_BYTES * (1 + distinctCount)];
        ByteArrayDataOutput output = new ByteArrayDataOutput(bytes);
        output.writeVInt(distinctCount << 1 | (includesOriginal ? 0 : 1));
        for (int i = 0; i < distinctCount; i++) {
            output.writeVInt(distinctOrdinals[i]);
            writtenOrdinals.clear(distinctOrdinals[i]);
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
