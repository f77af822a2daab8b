package dev.tidemark.query.fetch;

import java.text.BreakIterator;
import java.text.StringCharacterIterator;
import java.util.Locale;
import org.apache.lucene.search.uhighlight.Passage;

/**
 * Chooses the passages around the matches of one text, in ascending order. A passage is as many whole sentences as fit
 * the fragment size. Of a longer sentence, it is about that many characters, mostly before the match, cut between words.
 */
final class PassageBoundaries {
    /** Lucene's highlighter splits a text into values at this character. */
    static final char SEPARATOR = 0;

    private final String text;
    private final boolean wholeValues;
    private final int fragmentSize;
    private final BreakIterator sentences = BreakIterator.getSentenceInstance(Locale.ROOT);
    private final BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
    private int valueStart;
    private int valueEnd;
    private int sentenceEnd;
    private int passageEnd;

    PassageBoundaries(String text, boolean wholeValues, int fragmentSize) {
        this.text = text;
        this.wholeValues = wholeValues;
        this.fragmentSize = Math.min(fragmentSize, text.length());
    }

    Passage createPassage(int matchStart) {
        if (matchStart >= valueEnd) {
            selectValue(matchStart);
        }
        if (wholeValues || matchStart >= valueEnd) {
            return finishPassage(valueStart, valueEnd);
        }
        int anchor = matchStart + 1;
        int start = passageEnd;
        if (anchor >= sentenceEnd) {
            start = sentences.preceding(anchor);
            sentenceEnd = sentences.following(anchor - 1);
            while (sentenceEnd < valueEnd && sentences.following(sentenceEnd) - start <= fragmentSize) {
                sentenceEnd = sentences.current();
            }
        }
        int end = sentenceEnd;
        if (fragmentSize > 0 && end - start > fragmentSize) {
            start = anchor - start > fragmentSize ? Math.max(start, words.preceding(anchor - fragmentSize)) : start;
            int limit = Math.max(anchor, start + fragmentSize);
            end = limit < end ? Math.min(end, words.following(limit)) : end;
        }
        return finishPassage(Math.min(matchStart, Math.max(start, passageEnd)), end);
    }

    /** Returns the start of the first value that is not empty, up to the end of the word at {@code length}. */
    Passage createLeadingPassage(int length) {
        int start = 0;
        while (start < text.length() && text.charAt(start) == SEPARATOR) {
            start++;
        }
        selectValue(start);
        return finishPassage(start, length < valueEnd - start ? words.following(start + length) : valueEnd);
    }

    private void selectValue(int offset) {
        valueStart = text.lastIndexOf(SEPARATOR, offset - 1) + 1;
        int separator = text.indexOf(SEPARATOR, offset);
        valueEnd = separator < 0 ? text.length() : separator;
        sentences.setText(new StringCharacterIterator(text, valueStart, valueEnd, valueStart));
        words.setText(new StringCharacterIterator(text, valueStart, valueEnd, valueStart));
    }

    private Passage finishPassage(int start, int end) {
        passageEnd = end;
        Passage passage = new Passage();
        passage.setStartOffset(start);
        passage.setEndOffset(end);
        return passage;
    }
}
