package dev.tidemark.home.write;

import dev.tidemark.home.write.JsonMembers.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * An editable member, or array element, of a source that was merged by literal keys. It knows which side it came from. Its value
 * is split on demand, and keeps its bytes unless it is edited.
 */
final class MergedMember {
    /** Shared by the members of one tree. */
    private static final class Budget {
        int remainingMemberCount;

        Budget(int memberCount) {
            remainingMemberCount = memberCount;
        }
    }

    private final Budget budget;
    private final @Nullable MergedMember parent;
    private final Member member;
    private final @Nullable Member stored;
    private final @Nullable Member patched;
    private final boolean inArray;
    private @Nullable List<MergedMember> children;
    private Member value;
    private boolean removed;

    /** {@code stored} and {@code patched} are the members that the same keys select in the old source and in the patch. */
    private MergedMember(
            @Nullable MergedMember parent,
            Member member,
            @Nullable Member stored,
            @Nullable Member patched,
            boolean inArray,
            Budget budget) {
        if (--budget.remainingMemberCount < 0) {
            throw new SourceChecks.DeferredException();
        }
        this.budget = budget;
        this.parent = parent;
        this.member = member;
        this.stored = stored;
        this.patched = patched;
        this.inArray = inArray;
        value = member;
    }

    static MergedMember createRoot(byte[] merged, byte[] source, byte[] patch, int maxMemberCount) {
        return new MergedMember(
                null,
                JsonMembers.wrapRoot(merged),
                JsonMembers.wrapRoot(source),
                JsonMembers.wrapRoot(patch),
                false,
                new Budget(maxMemberCount));
    }

    String getName() {
        return member.name();
    }

    /** Returns the dotted path from the root, or null if it has more than {@code maxLength} characters. */
    @Nullable
    String findPath(int maxLength) {
        if (parent == null) {
            return "";
        }
        String parentPath = parent.findPath(maxLength);
        if (parentPath == null || parent.isArray()) {
            return parentPath;
        }
        String prefix = parent.parent == null ? "" : parentPath + ".";
        return prefix.length() + getName().length() > maxLength ? null : prefix + getName();
    }

    boolean isInSource() {
        return stored != null;
    }

    boolean isInPatch() {
        return patched != null;
    }

    boolean isInArray() {
        return inArray;
    }

    /** Returns whether a visible scalar of the source, other than null, remains at or below this member, which is not in the patch. */
    boolean keepsStoredScalar(Predicate<MergedMember> isHidden) {
        if (removed || !value.equals(member)) {
            return false;
        }
        return (isObject() || isArray())
                ? listChildren().stream().anyMatch(child -> child.keepsStoredScalar(isHidden))
                : !value.isNull() && !isHidden.test(this);
    }

    /** Returns whether this member of the patch may leave its key for a stored one. */
    boolean isMovable() {
        return stored == null && !inArray;
    }

    boolean isObject() {
        return value.isObject();
    }

    boolean isArray() {
        return value.isArray();
    }

    /** Requires {@link #isInSource}. */
    Member getStoredValue() {
        return Objects.requireNonNull(stored);
    }

    /** Requires {@link #isInPatch}. */
    Member getPatchValue() {
        return Objects.requireNonNull(patched);
    }

    /** Returns the members of an object, the elements of an array, or nothing for a scalar. */
    List<MergedMember> listChildren() {
        if (children == null && isObject()) {
            Map<String, Member> storedMembers = indexMembers(stored);
            Map<String, Member> patchedMembers = indexMembers(patched);
            children = JsonMembers.splitObject(value.json(), value.valueStart()).stream()
                    .map(child -> new MergedMember(
                            this,
                            child,
                            storedMembers.get(child.name()),
                            patchedMembers.get(child.name()),
                            inArray,
                            budget))
                    .toList();
        } else if (children == null && isArray()) {
            children = JsonMembers.splitArray(value.json(), value.valueStart()).stream()
                    .map(element -> isInPatch()
                            ? new MergedMember(this, element, null, element, true, budget)
                            : new MergedMember(this, element, element, null, true, budget))
                    .toList();
        }
        return children == null ? List.of() : children;
    }

    private static Map<String, Member> indexMembers(@Nullable Member parent) {
        return parent != null && parent.isObject()
                ? JsonMembers.indexObject(parent.json(), parent.valueStart())
                : Map.of();
    }

    void removeMember() {
        removed = true;
    }

    /** Replaces this member's value by that of {@code origin}, and removes {@code origin}. */
    void moveValueFrom(MergedMember origin) {
        value = origin.value;
        children = null;
        origin.removeMember();
    }

    /** An object that has lost all its members is omitted too. */
    private boolean isOmitted() {
        return removed
                || (isObject()
                        && children != null
                        && !children.isEmpty()
                        && children.stream().allMatch(MergedMember::isOmitted));
    }

    private boolean hasEditedDescendant() {
        if (children != null) {
            for (MergedMember child : children) {
                if (child.removed || !child.value.equals(child.member) || child.hasEditedDescendant()) {
                    return true;
                }
            }
        }
        return false;
    }

    void writeValue(ByteArrayBuilder output) {
        if (!hasEditedDescendant()) {
            value.writeValue(output);
            return;
        }
        output.write(isArray() ? '[' : '{');
        int emptySize = output.size();
        for (MergedMember child : listChildren()) {
            // The elements of an array keep their indexes.
            if (isArray() || !child.isOmitted()) {
                child.member.writeName(output, emptySize);
                child.writeValue(output);
            }
        }
        output.write(isArray() ? ']' : '}');
    }
}
