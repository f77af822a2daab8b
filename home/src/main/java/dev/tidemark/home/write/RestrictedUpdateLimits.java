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
 * {@code limits.max_document_bytes}, and so measure the concealed values. These limits do not depend on those values, and replace
 * that on the total length: the visible members get half of the setting, and the concealed paths that the definition names share a quarter.
 * Lengths omit white space, which such an update cannot store. Immutable.
 */
final class RestrictedUpdateLimits {
    private final List<SourceMappings> generations;
    private final Set<String> namedPaths = new HashSet<>();
    private final long maxDocumentBytes;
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
        this.maxDocumentBytes = maxDocumentBytes;
        maxVisibleBytes = maxDocumentBytes / 2;
        maxBytesPerPath = maxDocumentBytes / 4 / Math.max(1, namedPaths.size());
    }

    /**
     * Throws status 403 unless each concealed value of {@code patch} has a named path, and fits the share of that path. Throws a
     * {@link SourceChecks.DeferredException} if its distinct paths have over {@code maxPathCharacterCount} characters.
     */
    void checkSuppliedValues(byte[] patch, long maxPathCharacterCount) {
        Map<String, Integer> byteCountsByPath = new HashMap<>();
        var counter = new VisibleByteCounter(maxPathCharacterCount, (path, byteCount) -> {
            if (!namedPaths.contains(path)) {
                throw createRefusal(path, "that field is mapped, or is in [_source.excludes] without a wildcard");
            }
            if (byteCountsByPath.merge(path, byteCount, Integer::sum) > maxBytesPerPath) {
                throw createRefusal(path, "that field has at most " + maxBytesPerPath + " bytes");
            }
        });
        counter.countBytes(patch);
    }

    /** Returns false if {@link #checkVisibleLength} passes for every source of at most {@code byteCount} bytes. */
    boolean mayExceedVisibleLimit(long byteCount) {
        return byteCount > maxVisibleBytes;
    }

    /** Throws status 400 if the visible members of {@code source} and {@code addedByteCount} exceed their limit. */
    void checkVisibleLength(byte[] source, long addedByteCount) {
        if (mayExceedVisibleLimit(source.length + addedByteCount)
                && countVisibleBytes(source) + addedByteCount > maxVisibleBytes) {
            throw ApiException.illegalArgument("an update in an index that hides fields needs an API key with the role"
                    + " [admin] if the visible fields exceed " + maxVisibleBytes
                    + " bytes, half of the setting [limits.max_document_bytes]; or send the whole document");
        }
    }

    /** Throws status 400 if the hidden values grow beyond the limit on a document. A restricted update could then meet a limit on the total. */
    void checkHiddenGrowth(byte[] source, byte[] result) {
        long maxHiddenBytes = Math.max(maxDocumentBytes, source.length - countVisibleBytes(source));
        if (result.length - countVisibleBytes(result) > maxHiddenBytes) {
            throw ApiException.illegalArgument("the hidden fields of a document are over the limit of "
                    + maxDocumentBytes + " bytes (setting [limits.max_document_bytes])");
        }
    }

    private int countVisibleBytes(byte[] source) {
        return new VisibleByteCounter(Long.MAX_VALUE, (_, _) -> {}).countBytes(source);
    }

    /** Counts the visible bytes of one source, and passes the path and length of each concealed member to {@code concealedSink}. */
    private final class VisibleByteCounter {
        private final Map<String, Boolean> concealmentByPath = new HashMap<>();
        private final ObjIntConsumer<String> concealedSink;
        private long remainingPathCharacterCount;
        private String lastConcealedPath = "";

        VisibleByteCounter(long maxPathCharacterCount, ObjIntConsumer<String> concealedSink) {
            remainingPathCharacterCount = maxPathCharacterCount;
            this.concealedSink = concealedSink;
        }

        /** Never exceeds the length of {@code source}. */
        int countBytes(byte[] source) {
            return JsonMembers.splitObject(source, 0).stream()
                    .mapToInt(member -> countBytes(member.name(), member))
                    .sum();
        }

        private int countBytes(String path, Member value) {
            if (path.length() > HiddenValueGuard.MAX_PATH_LENGTH) {
                return addConcealedBytes(path, value.end() - value.start());
            }
            List<Member> children = value.listChildren();
            int childBytes = 0;
            for (Member child : children) {
                childBytes += countBytes(value.isObject() ? path + "." + child.name() : path, child);
            }
            // Each value counts the comma or bracket after it. A container without visible children counts as an empty
            // one.
            int containerBytes = childBytes == 0 ? 2 : 1;
            int valueBytes = value.isObject() || value.isArray() ? containerBytes : value.end() - value.valueStart();
            int keyBytes = countKeyBytes(value);
            int ownBytes = keyBytes + valueBytes + 1;
            if (childBytes == 0 && concealmentByPath.computeIfAbsent(path, this::matchPath)) {
                return addConcealedBytes(path, ownBytes);
            }
            // The source filter drops an element that it has emptied, so the number of such elements is hidden too.
            boolean isEmptiedElement = childBytes == 0 && keyBytes == 0 && !children.isEmpty();
            return isEmptiedElement ? addConcealedBytes(lastConcealedPath, ownBytes) : ownBytes + childBytes;
        }

        /** Returns the number of visible bytes, which is 0. */
        private int addConcealedBytes(String path, int byteCount) {
            lastConcealedPath = path;
            concealedSink.accept(path, byteCount);
            return 0;
        }

        private boolean matchPath(String path) {
            remainingPathCharacterCount -= path.length();
            if (remainingPathCharacterCount < 0) {
                throw new SourceChecks.DeferredException();
            }
            return isConcealed(path);
        }
    }

    /** Includes the colon. An element of an array has no key. */
    private static int countKeyBytes(Member value) {
        return value.start() == value.valueStart()
                ? 0
                : JsonStrings.skipString(value.json(), value.start()) - value.start() + 1;
    }

    /** Includes a hidden number that searches can read, because they do not reveal the length of its literal. */
    private boolean isConcealed(String path) {
        return generations.stream().anyMatch(generation -> generation.hidesPath(path));
    }

    private static ApiException createRefusal(String path, String exception) {
        return new ApiException(
                403,
                "security_exception",
                "an update of the hidden field [" + path + "] needs an API key with the role [admin], unless "
                        + exception + "; or send the whole document");
    }
}
