package dev.tidemark.protocol.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of a cluster's API keys, one {@code NAME ROLE sha256:HEX} line each. A key has 256 random bits, so its
 * hash needs neither a salt nor stretching. Immutable.
 */
public final class ApiKeys {
    private static final Pattern LINE = Pattern.compile("(\\S+)\\s+(read|write|admin)\\s+sha256:([0-9a-f]{64})");

    /** A file with the first line is whole only with the last. Both are comments to earlier releases. */
    private static final String FIRST_LINE = "# Tidemark API keys. Keep this line and the last one.";

    private static final String LAST_LINE = "# End of the API keys.";

    /** One key, without the key itself. */
    public record Entry(String name, Access role, byte[] hash) {}

    private final List<Entry> entries;

    private final List<String> lines;

    private ApiKeys(List<Entry> entries, List<String> lines) {
        this.entries = entries;
        this.lines = lines;
    }

    public static ApiKeys readFile(Path file) {
        return parseLines(file, readLines(file));
    }

    /** Unlike {@link #readFile}, rejects a file of 0 bytes, which a copy has truncated and not yet written. */
    public static ApiKeys rereadFile(Path file) {
        List<String> lines = readLines(file);
        if (lines.isEmpty()) {
            throw new IllegalArgumentException(file + " has 0 bytes; to revoke every key, write a comment line to it");
        }
        return parseLines(file, lines);
    }

    private static List<String> readLines(Path file) {
        try {
            return splitLines(Files.readString(file));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot read " + file + ", which 'tidemark init' writes: "
                            + e.getClass().getSimpleName(),
                    e);
        }
    }

    private static List<String> splitLines(String text) {
        return text.lines().map(line -> line.replace("\uFEFF", "").strip()).toList();
    }

    /** An error names the line and does not quote it, because it may hold a pasted key. */
    private static ApiKeys parseLines(Path file, List<String> lines) {
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i);
            Matcher fields = LINE.matcher(line);
            if (fields.matches()) {
                Access role = Access.valueOf(fields.group(2).toUpperCase(Locale.ROOT));
                entries.add(new Entry(fields.group(1), role, HexFormat.of().parseHex(fields.group(3))));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                throw new IllegalArgumentException(
                        file + ":" + (i + 1) + ": expected NAME read|write|admin sha256:HEX");
            }
        }
        return new ApiKeys(List.copyOf(entries), lines);
    }

    /** Returns {@code text} with the further {@code keyLines}, between the lines that show it to be whole. */
    public static String formatFile(String text, String keyLines) {
        return splitLines(text).stream()
                .filter(line -> !line.equals(FIRST_LINE) && !line.equals(LAST_LINE))
                .map(line -> line + "\n")
                .collect(Collectors.joining("", FIRST_LINE + "\n", keyLines + LAST_LINE + "\n"));
    }

    /** Returns whether the file has the last line that {@link #formatFile} writes. Any other file may be an unfinished copy. */
    public boolean hasLastLine() {
        return lines.contains(LAST_LINE);
    }

    public boolean hasSameLines(ApiKeys other) {
        return lines.equals(other.lines);
    }

    /** Returns whether the file begins as {@link #formatFile} writes it, and lacks its end, as during a copy. */
    public boolean isTruncated() {
        return lines.size() == 1
                ? lines.getFirst().length() > 2 && FIRST_LINE.startsWith(lines.getFirst())
                : lines.contains(FIRST_LINE) && !hasLastLine();
    }

    public static String generateKey() {
        byte[] bytes = new byte[32];
        new SecureRandom().nextBytes(bytes);
        return "tm_" + HexFormat.of().formatHex(bytes);
    }

    public static String formatLine(String name, Access role, String key) {
        return name + " " + role + " sha256:" + HexFormat.of().formatHex(computeHash(key)) + "\n";
    }

    public List<String> listNames() {
        return entries.stream().map(Entry::name).toList();
    }

    /** Compares with every hash in full, so the time that it takes does not depend on what matches. */
    public @Nullable Entry findEntry(String key) {
        byte[] hash = computeHash(key);
        Entry match = null;
        for (Entry entry : entries) {
            if (MessageDigest.isEqual(entry.hash(), hash)) {
                match = entry;
            }
        }
        return match;
    }

    private static byte[] computeHash(String key) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
