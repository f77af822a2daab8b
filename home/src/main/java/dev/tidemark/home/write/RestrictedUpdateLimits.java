package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonStrings;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.mapping.SourceMappings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * The limits on an update whose client may not see the hidden fields of its index. Such a client could pad a document up to
 * {@code limits.max_document_bytes}, and so measure the concealed values. These limits do not depend on those values, and keep a quarter
 * of that setting out of its reach: the visible members get half, and the concealed paths that the definition names share a quarter.
 * Lengths omit white space, which such an update cannot store. Immutable.
 */
final class RestrictedUpdateLimits {
    private final List<SourceMappings> generations;
    private final Set<String> namedPaths = new HashSet<>();
    private final long maxVisibleBytes;
    private final long maxBytesPerPath;

    RestrictedUpdateLimits(List<SourceMappings> generations, long maxDocumentBytes) {
        this.generations = generations;
        generations.stream().flatMap(SourceMappings::streamNamedPaths).forEach(path -> {
            for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
                namedPaths.add(path.substring(0, end));
            }
        });
        namedPaths.removeIf(path -> !isConcealed(path));
        maxVisibleBytes = maxDocumentBytes / 2;
        maxBytesPerPath = maxDocumentBytes / 4 / Math.max(1, namedPaths.size());
    }

    /** Throws status 403 unless each concealed value of {@code patch} has a named path, and fits the share of that path. */
    void checkSuppliedValues(byte[] patch) {
        Map<String, Integer> byteCountsByPath = new HashMap<>();
        countVisibleBytes(patch, (path, byteCount) -> {
            if (!namedPaths.contains(path)) {
                throw createRefusal(path, "that field is mapped, or is in [_source.excludes] without a wildcard");
            }
            if (byteCountsByPath.merge(path, byteCount, Integer::sum) > maxBytesPerPath) {
                throw createRefusal(path, "that field has at most " + maxBytesPerPath + " bytes");
            }
        });
    }

    /** Returns false if {@link #checkVisibleLength} passes for every source of at most {@code byteCount} bytes. */
    boolean mayExceedVisibleLimit(long byteCount) {
        return byteCount > maxVisibleBytes;
    }

    /** Throws status 400 if the visible members of {@code source} and {@code addedByteCount} exceed their limit. */
    void checkVisibleLength(byte[] source, long addedByteCount) {
        if (mayExceedVisibleLimit(source.length + addedByteCount)
                && countVisibleBytes(source, (_, _) -> {}) + addedByteCount > maxVisibleBytes) {
            throw ApiException.illegalArgument("an update in an index that hides fields needs an API key with the role"
                    + " [admin] if the visible fields exceed " + maxVisibleBytes
                    + " bytes, half of the setting [limits.max_document_bytes]; or send the whole document");
        }
    }

    /** Never exceeds the length of {@code source}. Passes the path and length of each concealed member to {@code concealedSink}. */
    private int countVisibleBytes(byte[] source, ObjIntConsumer<String> concealedSink) {
        return JsonMembers.splitObject(source, 0).stream()
                .mapToInt(member -> countVisibleBytes(member.name(), member, concealedSink))
                .sum();
    }

    private int countVisibleBytes(String path, Member value, ObjIntConsumer<String> concealedSink) {
        if (path.length() > HiddenValueGuard.MAX_PATH_LENGTH) {
            concealedSink.accept(path, value.end() - value.start());
            return 0;
        }
        int childBytes = 0;
        for (Member child : value.listChildren()) {
            childBytes += countVisibleBytes(value.isObject() ? path + "." + child.name() : path, child, concealedSink);
        }
        // Each value counts the comma or bracket after it. A container without visible children counts as an empty one.
        int containerBytes = childBytes == 0 ? 2 : 1;
        int valueBytes = value.isObject() || value.isArray() ? containerBytes : value.end() - value.valueStart();
        int ownBytes = countKeyBytes(value) + valueBytes + 1;
        if (childBytes == 0 && isConcealed(path)) {
            concealedSink.accept(path, ownBytes);
            return 0;
        }
        return ownBytes + childBytes;
    }

    /** Includes the colon. An element of an array has no key. */
    private static int countKeyBytes(Member value) {
        return value.start() == value.valueStart()
                ? 0
                : JsonStrings.skipString(value.json(), value.start()) - value.start() + 1;
    }

    private boolean isConcealed(String path) {
        return generations.stream().anyMatch(generation -> generation.concealsPath(path));
    }

    private static ApiException createRefusal(String path, String exception) {
        return new ApiException(
                403,
                "security_exception",
                "an update of the hidden field [" + path + "] needs an API key with the role [admin], unless "
                        + exception + "; or send the whole document");
    }
}
