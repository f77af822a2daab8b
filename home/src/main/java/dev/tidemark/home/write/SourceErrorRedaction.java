package dev.tidemark.home.write;

import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.mapping.Schema;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps the errors about a stored source from quoting what the mapping's {@code _source} omits. */
public final class SourceErrorRedaction {
    /** The beginnings of such errors that name only the document and a mapped field. */
    private static final Pattern PUBLIC_PREFIX = Pattern.compile(
            "(document \\[.*?] cannot be indexed: )?(failed to parse field \\[.*?] of type \\[\\w+] )?",
            Pattern.DOTALL);

    private SourceErrorRedaction() {}

    public static boolean isRequired(IndexMetadata index) {
        return index.generations().stream()
                .map(generation -> Schema.of(generation.layout()))
                .anyMatch(Schema::hidesFields);
    }

    public static String redactReason(String reason) {
        Matcher matcher = PUBLIC_PREFIX.matcher(reason);
        return (matcher.lookingAt() ? matcher.group() : "")
                + "(a mapping rejects the source; details are omitted because [_source] hides fields of this index, and "
                + "POST /{index}/_rebuild/_dry_run reports those of a stored source)";
    }
}
