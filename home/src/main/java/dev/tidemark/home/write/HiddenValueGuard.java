package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.home.write.UpdateScript.Operator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps the result of an update from comparing a value of the request with a stored one that the mapping's {@code _source} omits. */
final class HiddenValueGuard {
    /** A patch beyond either limit counts as having a hidden path, so that the patterns take a bounded time. */
    private static final int MAX_PATH_COUNT = 1024;

    private static final int MAX_PATH_LENGTH = 512;

    private HiddenValueGuard() {}

    /** Returns whether {@code edit} supplies a hidden value, of which the result {@code noop} would confirm a guess. */
    static boolean suppliesHiddenValue(SourceEdit edit, IndexRules index) {
        return index.hidesFields() && hasHiddenValue(edit.buildSuppliedValues(), _ -> true, index);
    }

    /** Returns whether {@code patch} clears a hidden path, at which a refusal would confirm a guess of a stored key. */
    static boolean clearsHiddenPath(byte[] patch, IndexRules index) {
        return index.hidesFields() && hasHiddenValue(patch, UnmappedPrefixes::isCleared, index);
    }

    private static boolean hasHiddenValue(byte[] patch, Predicate<Member> valueFilter, IndexRules index) {
        Set<String> paths = new HashSet<>();
        return JsonMembers.splitObject(patch, 0).stream()
                .anyMatch(member -> hasHiddenPath(member.name(), member, valueFilter, paths, index));
    }

    private static boolean hasHiddenPath(
            String path, Member value, Predicate<Member> valueFilter, Set<String> checkedPaths, IndexRules index) {
        if (path.length() > MAX_PATH_LENGTH || checkedPaths.size() > MAX_PATH_COUNT) {
            return true;
        }
        List<Member> children = value.listChildren();
        return children.isEmpty()
                ? valueFilter.test(value) && checkedPaths.add(path) && index.hidesPath(path)
                : children.stream()
                        .anyMatch(child -> hasHiddenPath(
                                value.isObject() ? path + "." + child.name() : path,
                                child,
                                valueFilter,
                                checkedPaths,
                                index));
    }

    /** Returns one error for every {@code failure} of status 400 of a script that reads a hidden path. Even its type would tell which statement failed. */
    static ApiException redactFailure(ApiException failure, SourceEdit edit, IndexRules index) {
        boolean readsHiddenPath = edit instanceof UpdateScript script
                && script.statements().stream()
                        .filter(statement -> statement.operator() != Operator.ASSIGN
                                || statement.keys().size() > 1)
                        .anyMatch(statement -> index.hidesPath(statement.getFieldName()));
        return failure.getStatus() == 400 && readsHiddenPath
                ? ApiException.illegalArgument(
                        "failed to execute script: a field is missing, is not a number or overflows,"
                                + " or the result is invalid; details are omitted because the script reads a field that [_source] hides")
                : failure;
    }
}
