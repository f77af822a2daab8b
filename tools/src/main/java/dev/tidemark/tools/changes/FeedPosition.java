package dev.tidemark.tools.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer has handled. It is the content of a cursor file.
 *
 * @param remainingDocuments the part of the initial listing that the consumer still lacks, if any
 */
public record FeedPosition(String cursor, @Nullable DocumentRange remainingDocuments) {
    /** The documents whose {@code _doc} sort value is above {@code afterSeqNo}, and at most {@code lastSeqNo}. */
    public record DocumentRange(long afterSeqNo, long lastSeqNo) {}

    private static final Pattern FILE_FORMAT = Pattern.compile("([\\w-]+)(?:\ndocuments (\\d{1,18}) (\\d{1,18}))?");

    /** Returns nothing if {@code file} is absent or empty. */
    public static Optional<FeedPosition> readFile(Path file) throws IOException {
        if (!Files.exists(file) || Files.size(file) == 0) {
            return Optional.empty();
        }
        Matcher matcher = FILE_FORMAT.matcher(new String(Files.readAllBytes(file), UTF_8).strip());
        if (!matcher.matches()) {
            throw new IOException(file + " does not contain a [cursor] of the change feed");
        }
        return Optional.of(new FeedPosition(
                matcher.group(1),
                matcher.group(2) == null
                        ? null
                        : new DocumentRange(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)))));
    }

    /** Replaces {@code file} atomically and durably. */
    public void writeFile(Path file) throws IOException {
        String rangeLine = remainingDocuments == null
                ? ""
                : "documents " + remainingDocuments.afterSeqNo() + " " + remainingDocuments.lastSeqNo() + "\n";
        new FileDisk(file.toAbsolutePath().resolveSibling(""))
                .replaceFile(file.getFileName().toString(), (cursor + "\n" + rangeLine).getBytes(UTF_8));
    }
}
