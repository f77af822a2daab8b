package dev.tidemark.core;

import java.util.List;
import java.util.regex.Pattern;

/** Patterns in which {@code *} stands for any text. */
public final class Wildcards {
    private static final Pattern ASTERISKS = Pattern.compile("\\*++");

    /** The literal parts of a pattern. Only the first and last can be empty, so the text alone bounds the cost of a match. */
    public record CompiledPattern(List<String> parts) {
        /** Matches without backtracking: each literal part takes its first occurrence, and the last part the suffix. */
        public boolean matchesText(String text) {
            if (parts.size() == 1) {
                return parts.getFirst().equals(text);
            }
            int position = text.startsWith(parts.getFirst()) ? parts.getFirst().length() : -1;
            for (int i = 1; i < parts.size() - 1 && position >= 0; i++) {
                int start = text.indexOf(parts.get(i), position);
                position = start < 0 ? -1 : start + parts.get(i).length();
            }
            String suffix = parts.getLast();
            return position >= 0 && text.length() - position >= suffix.length() && text.endsWith(suffix);
        }
    }

    private Wildcards() {}

    public static CompiledPattern compilePattern(String pattern) {
        return new CompiledPattern(List.of(ASTERISKS.split(pattern, -1)));
    }

    /** Takes time in proportion to the length of {@code pattern}. For many texts, use {@link #compilePattern}. */
    public static boolean matchesWildcard(String pattern, String text) {
        return pattern.indexOf('*') < 0
                ? pattern.equals(text)
                : compilePattern(pattern).matchesText(text);
    }
}
