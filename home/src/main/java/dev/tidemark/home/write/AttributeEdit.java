package dev.tidemark.home.write;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.home.write.UpdateScript.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update that changes only top-level scalar fields. A document whose patch already has those fields needs no source for it. See
 * journal/leader-cost.md.
 *
 * @param detectsEqualValues whether assigning the stored values counts as no change
 */
record AttributeEdit(List<Statement> statements, boolean detectsEqualValues) {
    /** A longer literal needs the source, for a check of its length. */
    static final int MAX_LITERAL_BYTES = 32;

    record Result(AttributePatch patch, boolean changed) {}

    /** Returns null unless every statement can replace one literal of a patch. */
    static @Nullable AttributeEdit ofStatements(List<Statement> statements, boolean detectsEqualValues) {
        for (Statement statement : statements) {
            // A dotted name has several spellings, of which a patch does not record the stored one.
            if (statement.keys().size() > 1
                    || statement.keys().getFirst().indexOf('.') >= 0
                    || !isShortAsciiScalar(statement.operand())) {
                return null;
            }
        }
        return statements.isEmpty() ? null : new AttributeEdit(statements, detectsEqualValues);
    }

    private static boolean isShortAsciiScalar(byte[] literal) {
        if (literal.length > MAX_LITERAL_BYTES || literal[0] == '{' || literal[0] == '[' || literal[0] == 'n') {
            return false;
        }
        return IndexRules.isAscii(literal);
    }

    boolean hasAllFields(AttributePatch patch) {
        for (Statement statement : statements) {
            if (findFieldIndex(patch.values(), statement) < 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns null if a result exceeds {@link #MAX_LITERAL_BYTES}, or throws status 400. {@link #hasAllFields} must hold for {@code patch}. */
    @Nullable
    Result applyTo(AttributePatch patch, IndexRules index) {
        List<AttributeValue> values = new ArrayList<>(patch.values());
        boolean changed = !detectsEqualValues;
        for (Statement statement : statements) {
            int fieldIndex = findFieldIndex(values, statement);
            AttributeValue stored = values.get(fieldIndex);
            Member storedValue = JsonMembers.wrapRoot(stored.literal());
            byte[] literal = statement.computeLiteral(storedValue, index);
            if (literal.length > MAX_LITERAL_BYTES) {
                return null;
            }
            changed = changed || !SourceMerger.haveEqualValues(storedValue, JsonMembers.wrapRoot(literal));
            values.set(fieldIndex, new AttributeValue(stored.fieldName(), stored.valueIndex(), literal));
        }
        return new Result(new AttributePatch(values), changed);
    }

    private static int findFieldIndex(List<AttributeValue> values, Statement statement) {
        for (int index = 0; index < values.size(); index++) {
            if (values.get(index).fieldName().equals(statement.getFieldName())) {
                return index;
            }
        }
        return -1;
    }
}
