package dev.tidemark.mapping;

import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Yields the terms of the standard analyzer for ASCII text, without its scanner, filters and conversions. It implements
 * the word boundary rules WB5 to WB13b of Unicode Standard Annex 29, and AsciiTokenizerTest compares it with Lucene.
 */
public final class AsciiTokenizer {
    /** Text with more characters between two spaces is left to Lucene, which splits a token at 255. */
    private static final int MAX_WORD_LENGTH = 250;

    private static final long LOW_BITS = 0x0101010101010101L;

    private static final int LETTER = 1;
    private static final int DIGIT = 2;
    private static final int UNDERSCORE = 4;

    private static final byte[] CLASSES = new byte[128];

    /** For punctuation, the classes of which two characters stay in one token with it between them. */
    private static final byte[] JOINED_CLASSES = new byte[128];

    static {
        for (char character = 0; character < CLASSES.length; character++) {
            CLASSES[character] =
                    (byte) (Character.isLetter(character) ? LETTER : Character.isDigit(character) ? DIGIT : 0);
        }
        CLASSES['_'] = UNDERSCORE;
        JOINED_CLASSES[':'] = LETTER;
        JOINED_CLASSES[','] = DIGIT;
        JOINED_CLASSES[';'] = DIGIT;
        JOINED_CLASSES['.'] = LETTER | DIGIT;
        JOINED_CLASSES['\''] = LETTER | DIGIT;
    }

    private final byte[] text;
    private final BytesRef term;
    private int nextIndex;

    private AsciiTokenizer(byte[] text) {
        this.text = text;
        term = new BytesRef(text);
    }

    /** Returns null if {@code text} is not ASCII or has a very long word. */
    public static @Nullable AsciiTokenizer tryCreate(String text) {
        if (!hasOnlyShortWords(text)) {
            return null;
        }
        // Any other character takes several bytes, except an unpaired surrogate. That becomes '?', and both end a
        // token.
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (bytes.length != text.length()) {
            return null;
        }
        convertToLowerCase(bytes);
        return new AsciiTokenizer(bytes);
    }

    /** Returns whether no word of {@code text} is so long that Lucene would split it. */
    public static boolean hasOnlyShortWords(String text) {
        for (int start = 0; text.length() - start > MAX_WORD_LENGTH; ) {
            int spaceIndex = text.lastIndexOf(' ', start + MAX_WORD_LENGTH);
            if (spaceIndex < start) {
                return false;
            }
            start = spaceIndex + 1;
        }
        return true;
    }

    private static void convertToLowerCase(byte[] ascii) {
        int index = 0;
        for (; index + Long.BYTES <= ascii.length; index += Long.BYTES) {
            BitUtil.VH_LE_LONG.set(ascii, index, convertToLowerCase((long) BitUtil.VH_LE_LONG.get(ascii, index)));
        }
        for (; index < ascii.length; index++) {
            ascii[index] = (byte) convertToLowerCase(ascii[index]);
        }
    }

    /** Converts eight characters. The sums set a byte's high bit from 'A' on and after 'Z', and never carry. */
    private static long convertToLowerCase(long ascii) {
        long upperCase = (ascii + LOW_BITS * (0x80 - 'A')) & ~(ascii + LOW_BITS * (0x7F - 'Z')) & (LOW_BITS << 7);
        return ascii | upperCase >>> 2;
    }

    /** Returns the array in which every term lies. */
    public byte[] getText() {
        return text;
    }

    /** Returns a reference that the next call overwrites, or null after the last term. */
    public @Nullable BytesRef readTerm() {
        for (int index = nextIndex; index < text.length; index++) {
            int start = index;
            int termClasses = 0;
            for (; index < text.length; index++) {
                int characterClass = CLASSES[text[index]];
                if (characterClass == 0 && (index == start || !joinsNeighbours(index))) {
                    break;
                }
                termClasses |= characterClass;
            }
            if ((termClasses & (LETTER | DIGIT)) != 0) {
                nextIndex = index + 1;
                term.offset = start;
                term.length = index - start;
                return term;
            }
        }
        return null;
    }

    private boolean joinsNeighbours(int index) {
        int joinedClasses = JOINED_CLASSES[text[index]];
        return joinedClasses != 0
                && index + 1 < text.length
                && (joinedClasses & CLASSES[text[index - 1]] & CLASSES[text[index + 1]]) != 0;
    }
}
