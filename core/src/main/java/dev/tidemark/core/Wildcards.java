package dev.tidemark.core;

/** Patterns in which {@code *} stands for any text. */
public final class Wildcards {
    private Wildcards() {}

    /** Matches without backtracking: each literal part takes its first occurrence, and the last part the suffix. */
    public static boolean matchesWildcard(String pattern, String text) {
        if (pattern.indexOf('*') < 0) {
            return pattern.equals(text);
        }
        String[] parts = pattern.split("\\*", -1);
        int position = text.startsWith(parts[0]) ? parts[0].length() : -1;
        for (int i = 1; i < parts.length - 1 && position >= 0; i++) {
            int start = text.indexOf(parts[i], position);
            position = start < 0 ? -1 : start + parts[i].length();
        }
        String suffix = parts[parts.length - 1];
        return position >= 0 && text.length() - position >= suffix.length() && text.endsWith(suffix);
    }
}
