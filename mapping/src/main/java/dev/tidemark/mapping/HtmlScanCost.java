package dev.tidemark.mapping;

/**
 * Bounds the work of Lucene's {@code HTMLStripCharFilter}. At each {@code <} its scanner looks for the longest tag, and returns if it
 * finds none, so it can read the rest of the text each time. This class follows all of those scans in one pass. A scan's state is the set
 * of constructs that it may be in.
 */
final class HtmlScanCost {
    private static final long STEPS_PER_READ = 16;

    private static final int TAG = 1;
    private static final int SINGLE_QUOTED = 2;
    private static final int DOUBLE_QUOTED = 4;
    private static final int PROCESSING_INSTRUCTION = 8;

    /** It may extend to the last {@code -->} of the text. */
    private static final int SERVER_SIDE_INCLUDE = 16;

    private static final int STATE_COUNT = 32;

    private HtmlScanCost() {}

    /** Returns an upper bound on the steps of the scanner. */
    static long countSteps(String text) {
        int[] scanCounts = new int[STATE_COUNT];
        int activeCount = 0;
        long stepCount = text.length();
        boolean afterEquals = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            stepCount += STEPS_PER_READ * activeCount;
            if (character == '<' || (activeCount > 0 && ">'\"".indexOf(character) >= 0)) {
                int[] nextCounts = new int[STATE_COUNT];
                for (int state = 1; state < STATE_COUNT; state++) {
                    if (scanCounts[state] > 0) {
                        nextCounts[advanceState(state, text, index, afterEquals)] += scanCounts[state];
                    }
                }
                activeCount -= nextCounts[0];
                if (character == '<') {
                    nextCounts[text.startsWith("<?", index) ? PROCESSING_INSTRUCTION : TAG]++;
                    activeCount++;
                }
                scanCounts = nextCounts;
            }
            // The scanner's white space includes characters beyond ASCII.
            afterEquals = character == '=' || (afterEquals && (character <= ' ' || character > '~'));
        }
        return stepCount;
    }

    private static int advanceState(int state, String text, int index, boolean afterEquals) {
        char character = text.charAt(index);
        boolean inTag = (state & TAG) != 0;
        if (character == '<') {
            return (state & ~TAG) | (inTag && text.startsWith("<!--#", index) ? SERVER_SIDE_INCLUDE : 0);
        }
        if (character == '>') {
            return state & ~(TAG | PROCESSING_INSTRUCTION);
        }
        int quoted = character == '"' ? DOUBLE_QUOTED : SINGLE_QUOTED;
        boolean inQuotes = (state & quoted) != 0;
        boolean staysQuoted = (inTag && afterEquals) || (inQuotes && text.charAt(index - 1) == '\\');
        return (state & ~quoted) | (inQuotes ? TAG : 0) | (staysQuoted ? quoted : 0);
    }
}
