package dev.tidemark.tools;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * A block of lines that is redrawn in place on a terminal. Any other output gets plain lines, at a limited rate.
 * Thread-safe.
 */
public final class LiveDisplay {
    private static final int BAR_WIDTH = 24;

    /** The control characters that a JSON string may have unescaped, and unpaired surrogates. */
    private static final Pattern UNPRINTABLE_JSON_CHARACTER = Pattern.compile("[\\x7f-\\x9f\\p{Cs}]");

    private static final Duration PLAIN_INTERVAL = Duration.ofSeconds(2);
    private static final String DISABLE_WRAPPING = "\033[?7l";
    private static final String ENABLE_WRAPPING = "\033[?7h";

    private final PrintWriter output;
    private final boolean terminal;
    private List<String> drawnLines = List.of();
    private long nextPlainNanos = System.nanoTime();

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null when the output is redirected.
    public LiveDisplay(PrintWriter output) {
        Console console = System.console();
        this.output = output;
        this.terminal = console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    }

    public boolean isTerminal() {
        return terminal;
    }

    public synchronized void updateLines(List<String> lines) {
        if (terminal) {
            eraseLines();
            drawLines(lines);
        } else if (System.nanoTime() - nextPlainNanos >= 0) {
            nextPlainNanos = System.nanoTime() + PLAIN_INTERVAL.toNanos();
            lines.forEach(line -> output.println(escapeControls(line)));
        }
        output.flush();
    }

    /** Prints a permanent line above the block. */
    public synchronized void printMessage(String message) {
        List<String> lines = drawnLines;
        eraseLines();
        output.println(escapeControls(message));
        drawLines(lines);
        output.flush();
    }

    /** Replaces the block by permanent lines. */
    public synchronized void finishWith(List<String> lines) {
        eraseLines();
        lines.forEach(this::printMessage);
    }

    private void eraseLines() {
        if (!drawnLines.isEmpty()) {
            output.print("\033[" + drawnLines.size() + "F\033[J");
        }
        drawnLines = List.of();
    }

    /** A wrapped line would take more rows than {@link #eraseLines} erases. */
    private void drawLines(List<String> lines) {
        lines.forEach(line -> output.println(DISABLE_WRAPPING + escapeControls(line) + ENABLE_WRAPPING));
        drawnLines = lines;
    }

    /** Keeps text from a file or a server from controlling the terminal. */
    public static String escapeControls(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    /** As {@link #escapeControls}, but the result is JSON of the same value. */
    public static String escapeJsonControls(String json) {
        return UNPRINTABLE_JSON_CHARACTER
                .matcher(json)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }

    public static String formatLag(JsonNode lagMillis) {
        return lagMillis.isNumber() ? "%,d ms".formatted(lagMillis.asLong()) : "unknown";
    }

    public static String formatBar(double ratio) {
        double clamped = Math.clamp(ratio, 0, 1);
        int filledWidth = (int) (clamped * BAR_WIDTH);
        return "[%s%s] %3d%%"
                .formatted("#".repeat(filledWidth), "-".repeat(BAR_WIDTH - filledWidth), (int) (clamped * 100));
    }
}
