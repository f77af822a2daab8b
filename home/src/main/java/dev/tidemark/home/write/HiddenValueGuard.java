package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.home.write.UpdateScript.Operator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Keeps the result of an update from comparing a value of the request with a stored one that the mapping's {@code _source} omits. */
final class HiddenValueGuard {
    /** A patch beyond any of these limits counts as having a hidden path, so that the patterns take a bounded time. */
    private static final int MAX_PATH_COUNT = 1024;

    static final int MAX_PATH_LENGTH = 512;

    private static final long BASE_PATH_CHARACTER_COUNT = 1024;

    /** The distinct paths of one patch so far. */
    private static final class VisitedPaths {
        private final Set<String> paths = new HashSet<>();
        private long remainingCharacterCount;

        VisitedPaths(int patchLength) {
            remainingCharacterCount =
                    BASE_PATH_CHARACTER_COUNT + SourceChecks.QUICK_PATH_CHARACTERS_PER_BYTE * patchLength;
        }

        /** Returns false if the patch exceeds a limit. */
        boolean tryAddPath(String path) {
            if (path.length() > MAX_PATH_LENGTH || paths.size() > MAX_PATH_COUNT) {
                return false;
            }
            remainingCharacterCount -= paths.add(path) ? path.length() : 0;
            return remainingCharacterCount >= 0;
        }
    }

    private HiddenValueGuard() {}

    /** Returns whether {@code edit} supplies a hidden value, of which the result {@code noop} would confirm a guess. */
    static boolean suppliesHiddenValue(SourceEdit edit, IndexRules index) {
        return index.hidesFields() && replacesPath(edit.buildSuppliedValues(), index::hidesPath, index);
    }

    /** Returns whether {@code edit} supplies a value that no search can read, of which an attribute update would confirm a guess. */
    static boolean suppliesConcealedValue(SourceEdit edit, IndexRules index) {
        return index.hidesFields() && replacesPath(edit.buildSuppliedValues(), index::concealsPath, index);
    }

    /** Returns whether {@code patch} clears a hidden path, at which a refusal would confirm a guess of a stored key. */
    static boolean clearsHiddenPath(byte[] patch, IndexRules index) {
        Predicate<String> isHidden = cacheResults(index::hidesPath);
        return index.hidesFields()
                && hasMatchingValue(patch, (path, value) -> UnmappedPrefixes.isCleared(value) && isHidden.test(path));
    }

    /**
     * Returns a filter of the hidden members of one merge. It throws a {@link SourceChecks.DeferredException} once their paths have over
     * {@code maxPathCharacterCount} characters.
     */
    static Predicate<MergedMember> createHiddenMemberFilter(IndexRules index, int maxPathCharacterCount) {
        if (!index.hidesFields()) {
            return _ -> false;
        }
        Predicate<String> isHidden = cacheResults(index::hidesPath);
        long[] characterCount = {0};
        return member -> {
            String path = member.findPath(MAX_PATH_LENGTH);
            characterCount[0] += path == null ? MAX_PATH_LENGTH : path.length();
            if (characterCount[0] > maxPathCharacterCount) {
                throw new SourceChecks.DeferredException();
            }
            return path == null || isHidden.test(path);
        };
    }

    /** Returns whether the stored value of {@code member} is an array that may have hidden members, and has no visible scalar. */
    static boolean hasOnlyHiddenElements(MergedMember member, IndexRules index) {
        Member stored = member.getStoredValue();
        String path = index.hidesFields() && stored.isArray() ? member.findPath(MAX_PATH_LENGTH) : null;
        Predicate<String> isHidden = cacheResults(index::hidesPath);
        return path != null
                && index.mayExcludeDescendant(path)
                && !hasMatchingValue(
                        path,
                        stored,
                        (valuePath, value) -> !value.isObject() && !value.isArray() && !isHidden.test(valuePath),
                        new VisitedPaths(stored.end() - stored.start()));
    }

    /**
     * An array of objects replaces the stored ones with their hidden members, and an empty object adds nothing beside a hidden dotted key.
     * An object at a path that {@code includes} omit may replace a hidden value.
     */
    private static boolean replacesPath(byte[] patch, Predicate<String> pathFilter, IndexRules index) {
        Predicate<String> isSelected = cacheResults(pathFilter);
        Predicate<String> mayHaveHiddenMembers = cacheResults(index::mayExcludeDescendant);
        return hasMatchingValue(patch, (path, value) -> {
            List<Member> children = value.listChildren();
            boolean dependsOnStoredMembers = children.isEmpty()
                    ? value.isArray() || value.isObject()
                    : value.isArray() && children.stream().anyMatch(Member::isObject);
            return isSelected.test(path) || (dependsOnStoredMembers && mayHaveHiddenMembers.test(path));
        });
    }

    /** The elements of an array repeat their paths. */
    private static Predicate<String> cacheResults(Predicate<String> pathFilter) {
        Map<String, Boolean> resultsByPath = new HashMap<>();
        return path -> resultsByPath.computeIfAbsent(path, pathFilter::test);
    }

    private static boolean hasMatchingValue(byte[] patch, BiPredicate<String, Member> filter) {
        VisitedPaths paths = new VisitedPaths(patch.length);
        return JsonMembers.splitObject(patch, 0).stream()
                .anyMatch(member -> hasMatchingValue(member.name(), member, filter, paths));
    }

    private static boolean hasMatchingValue(
            String path, Member value, BiPredicate<String, Member> filter, VisitedPaths visitedPaths) {
        return !visitedPaths.tryAddPath(path)
                || filter.test(path, value)
                || value.listChildren().stream()
                        .anyMatch(child -> hasMatchingValue(
                                value.isObject() ? path + "." + child.name() : path, child, filter, visitedPaths));
    }

    /** Throws status 403 if the status of {@code edit} could depend on a value that no search can read. The check does not depend on the document. */
    static void checkRestrictedEdit(SourceEdit edit, IndexRules index, long maxPathCharacterCount) {
        if (edit instanceof UpdateScript script) {
            script.statements().forEach(statement -> checkStatement(statement, index));
        }
        edit.listPatches()
                .forEach(patch -> index.getRestrictedLimits().checkSuppliedValues(patch, maxPathCharacterCount));
        edit.listPatches().forEach(patch -> checkDottedKeys(index.getRootPath(), JsonMembers.wrapRoot(patch), index));
        for (String path : index.findPartialPoints(edit).listPaths()) {
            if (index.hidesPath(path)) {
                throw new ApiException(
                        403,
                        "security_exception",
                        "an update of a part of the hidden geo point [" + path
                                + "] needs an API key with the role [admin]; send the whole point");
            }
        }
    }

    /** A dotted key that enters a {@code nested} field is valid only if it replaces a stored member. {@code object} is at {@code parent}. */
    private static void checkDottedKeys(MappedPath parent, Member object, IndexRules index) {
        for (Member member : object.listChildren()) {
            String name = member.name();
            MappedPath path = parent;
            int start = 0;
            for (int end = name.indexOf('.'); end >= 0 && path != MappedPath.UNMAPPED; end = name.indexOf('.', start)) {
                path = path.resolveChild(name.substring(start, end));
                start = end + 1;
                if (path.isNested()) {
                    checkNestedMember(path.getName(), name.substring(start), member, index);
                }
            }
            if (member.isObject() && path != MappedPath.UNMAPPED) {
                checkDottedKeys(path.resolveChild(name.substring(start)), member, index);
            }
        }
    }

    private static void checkNestedMember(String nestedPath, String memberName, Member value, IndexRules index) {
        String path = nestedPath + "." + memberName;
        if (index.hidesPath(path) || (value.isObject() && index.mayExcludeDescendant(path))) {
            throw new ApiException(
                    403,
                    "security_exception",
                    "an update of [" + path
                            + "], which is or may contain a hidden field, by a dotted key needs an API key with the role"
                            + " [admin]; send the [nested] field [" + nestedPath + "] as an object");
        }
    }

    /** Whether a sum overflows compares the stored value with a chosen one. A sum with a fraction moves its unindexed digits into the index. */
    private static void checkStatement(UpdateScript.Statement statement, IndexRules index) {
        String path = statement.getFieldName();
        List<String> parentKeys = statement.keys().subList(0, statement.keys().size() - 1);
        boolean revealsValue = statement.operator() == Operator.ASSIGN
                ? !parentKeys.isEmpty() && index.hidesPath(String.join(".", parentKeys)) && index.concealsPath(path)
                : index.hidesPath(path)
                        && !(index.isReadableInteger(path)
                                && UpdateScript.isInteger(new String(statement.operand(), UTF_8)));
        if (revealsValue) {
            throw new ApiException(
                    403,
                    "security_exception",
                    "a script that reads the hidden field [" + path
                            + "] needs an API key with the role [admin], unless it adds an integer to a searchable field of an integer type");
        }
    }

    /** Under {@code includes}, the parent of a visible field may have a hidden value. */
    private static boolean readsHiddenPath(List<String> keys, IndexRules index) {
        return IntStream.rangeClosed(1, keys.size())
                .anyMatch(depth -> index.hidesPath(String.join(".", keys.subList(0, depth))));
    }

    /** Returns one error for every {@code failure} of status 400 of a script that reads a hidden path. Even its type would tell which statement failed. */
    static ApiException redactFailure(ApiException failure, SourceEdit edit, IndexRules index) {
        boolean readsHiddenPath = edit instanceof UpdateScript script
                && script.statements().stream()
                        .filter(statement -> statement.operator() != Operator.ASSIGN
                                || statement.keys().size() > 1)
                        .anyMatch(statement -> readsHiddenPath(statement.keys(), index));
        return failure.getStatus() == 400 && readsHiddenPath
                ? ApiException.illegalArgument(
                        "failed to execute script: a field is missing, is not a number or overflows,"
                                + " or the result is invalid; details are omitted because the script reads a field that [_source] hides")
                : failure;
    }
}
