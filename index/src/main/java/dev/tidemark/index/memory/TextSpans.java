package dev.tidemark.index.memory;

/** Divides a text before spaces into spans of ASCII and other spans. A space stays with what follows, which may be a combining mark. */
final class TextSpans {
    /** Starting the analyzer again costs about as much as analyzing a shorter span. */
    private static final int MIN_ASCII_LENGTH = 24;

    private TextSpans() {}

    /** Returns the end of the span at {@code start}, which is 0 or the end of the previous one. */
    static int findSpanEnd(String text, int start) {
        int otherIndex = findOtherCharacter(text, start);
        int asciiEnd = otherIndex == text.length() ? otherIndex : text.lastIndexOf(' ', otherIndex);
        if (asciiEnd - start >= MIN_ASCII_LENGTH || otherIndex == text.length()) {
            return asciiEnd;
        }
        while (true) {
            int end = text.indexOf(' ', otherIndex);
            if (end < 0) {
                return text.length();
            }
            otherIndex = findOtherCharacter(text, end);
            if (otherIndex - end >= MIN_ASCII_LENGTH || otherIndex == text.length()) {
                return end;
            }
        }
    }

    private static int findOtherCharacter(String text, int start) {
        int index = start;
        while (index < text.length() && text.charAt(index) < 0x80) {
            index++;
        }
        return index;
    }
}
