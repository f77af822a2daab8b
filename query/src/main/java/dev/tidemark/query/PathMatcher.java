package dev.tidemark.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches patterns, in which {@code *} stands for any text, against a path that grows key by key. It examines only the new key, so
 * the cost does not depend on the length of the path. A key with dots stands for nested objects. Immutable.
 *
 * @param cursors of the patterns that can match a path below this one
 * @param matched whether a pattern matches this path or one of its ancestors
 */
record PathMatcher(List<Cursor> cursors, boolean matched) {
    static final PathMatcher MATCHED = new PathMatcher(List.of(), true);

    /** The literal parts of a pattern before {@code partIndex} have their first occurrences, which end at {@code position}. */
    record Cursor(List<String> parts, int partIndex, int position) {
        /** Returns null if the path does not begin like the pattern. */
        private @Nullable Cursor advanceOverKey(StringBuilder path, int keyStart) {
            int index = partIndex;
            int end = position;
            if (index == 0) {
                end = parts.getFirst().length();
                for (int i = keyStart; i < Math.min(end, path.length()); i++) {
                    if (path.charAt(i) != parts.getFirst().charAt(i)) {
                        return null;
                    }
                }
                if (end > path.length()) {
                    return this;
                }
                index++;
            }
            for (; index < parts.size() - 1; index++) {
                String part = parts.get(index);
                int start = path.indexOf(part, Math.max(end, keyStart - part.length()));
                if (start < 0) {
                    break;
                }
                end = start + part.length();
            }
            return new Cursor(parts, index, end);
        }

        private boolean matchesAtDot(StringBuilder path, int keyStart) {
            if (partIndex == 0 || partIndex < parts.size() - 1) {
                return false;
            }
            if (parts.size() == 1) {
                return position > 0 && position < path.length() && path.charAt(position) == '.';
            }
            String suffix = parts.getLast();
            for (int end = Math.max(Math.max(1, keyStart), position + suffix.length()); end < path.length(); end++) {
                if (path.charAt(end) == '.' && suffix.equals(path.substring(end - suffix.length(), end))) {
                    return true;
                }
            }
            return false;
        }
    }

    static PathMatcher compilePatterns(List<String> patterns) {
        return new PathMatcher(
                patterns.stream()
                        .map(pattern -> new Cursor(List.of(pattern.split("\\*", -1)), 0, 0))
                        .toList(),
                false);
    }

    /** {@code path} is this matcher's path up to {@code keyStart}, then a key and a dot. */
    PathMatcher enterKey(StringBuilder path, int keyStart, Runnable stepCounter) {
        if (cursors.isEmpty()) {
            return this;
        }
        List<Cursor> remaining = new ArrayList<>();
        for (Cursor cursor : cursors) {
            stepCounter.run();
            Cursor next = cursor.advanceOverKey(path, keyStart);
            if (next != null && next.matchesAtDot(path, keyStart)) {
                return MATCHED;
            }
            if (next != null && (next.parts.size() > 1 || next.parts.getFirst().length() >= path.length())) {
                remaining.add(next);
            }
        }
        return new PathMatcher(remaining, false);
    }

    boolean canMatchBelow() {
        return !cursors.isEmpty();
    }
}
