package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.util.ByteArrayBuilder;

/** The statements of an update's script, with their parameters resolved. No error quotes a stored value, which may be hidden. */
record UpdateScript(List<Statement> statements) implements SourceEdit {
    private static final byte[] NULL_LITERAL = "null".getBytes(UTF_8);

    enum Operator {
        ASSIGN,
        ADD,
        SUBTRACT
    }

    /**
     * One change of one field.
     *
     * @param keys the literal keys from the root of the source to the field
     * @param operand a JSON value, which is a number unless {@code operator} is {@link Operator#ASSIGN}
     */
    record Statement(List<String> keys, Operator operator, byte[] operand) {
        String getFieldName() {
            return keys.size() == 1 ? keys.getFirst() : String.join(".", keys);
        }

        /** Returns whether {@code prefix}, which is a prefix of the field name, ends with a key other than the last. */
        boolean hasParent(String prefix) {
            int end = -1;
            for (int depth = 0; depth < keys.size() - 1 && end < prefix.length(); depth++) {
                end += 1 + keys.get(depth).length();
            }
            return end == prefix.length();
        }

        /** Returns the field's next value, or throws status 400. {@code stored} is null if the field is missing. */
        byte[] computeLiteral(@Nullable Member stored, IndexRules index) {
            return operator == Operator.ASSIGN
                    ? operand
                    : computeValue(stored, this, index).getBytes(UTF_8);
        }

        /** Returns a JSON object that has only this field, with {@code value}. */
        byte[] createPatch(byte[] value) {
            ByteArrayBuilder patch = new ByteArrayBuilder(value.length + 32 * keys.size());
            for (String key : keys) {
                patch.write('{');
                patch.write('"');
                patch.write(JsonStringEncoder.getInstance().quoteAsUTF8(key));
                patch.write('"');
                patch.write(':');
            }
            patch.write(value);
            keys.forEach(_ -> patch.write('}'));
            return patch.toByteArray();
        }
    }

    boolean hasAssignment() {
        for (Statement statement : statements) {
            if (statement.operator() == Operator.ASSIGN) {
                return true;
            }
        }
        return false;
    }

    /** As in OpenSearch, the result always counts as changed. */
    @Override
    public SourceMerger.Merged applyTo(byte[] source, IndexRules index, int maxMemberCount) {
        byte[] result = source;
        for (Statement statement : statements) {
            byte[] value = statement.computeLiteral(findMember(result, statement, index), index);
            if (value[0] == '{') {
                // An assignment replaces a stored object, into which a partial document would merge.
                result = index.clearBeforeAssignment(result, statement.createPatch(NULL_LITERAL), maxMemberCount)
                        .source();
            }
            result = index.mergeSource(result, statement.createPatch(value), maxMemberCount)
                    .source();
            if (index.exceedsMaxLength(result)) {
                // Validation rejects this result, and further statements could multiply its size.
                break;
            }
        }
        return new SourceMerger.Merged(result, true, true);
    }

    @Override
    public List<byte[]> listPatches() {
        return statements.stream()
                .map(statement -> statement.createPatch(statement.operand()))
                .toList();
    }

    @Override
    public SourceEdit removeWhitespace() {
        return new UpdateScript(statements.stream()
                .map(statement -> new Statement(
                        statement.keys(), statement.operator(), JsonMembers.removeWhitespace(statement.operand())))
                .toList());
    }

    @Override
    public long countRepeatedBytes(int sourceLength) {
        long byteCount = 0;
        long resultLength = sourceLength;
        for (Statement statement : statements) {
            byteCount += statement.operand()[0] == '{' ? 2 * resultLength : resultLength;
            resultLength += statement.operand().length;
        }
        return byteCount - sourceLength;
    }

    @Override
    public @Nullable AttributeEdit toAttributeEdit() {
        return AttributeEdit.ofStatements(statements, false);
    }

    @Override
    public byte[] buildSuppliedValues() {
        byte[] values = {'{', '}'};
        for (Statement statement : statements) {
            if (statement.operator() == Operator.ASSIGN) {
                values = SourceMerger.mergeLiteralKeys(values, statement.createPatch(statement.operand()));
            }
        }
        return values;
    }

    /**
     * Returns the statement's field, or null if it is missing. Throws status 400 if a parent is no object, unless an assignment can create
     * that parent without replacing a value. A replay may find the parent cleared by a later update.
     */
    private static @Nullable Member findMember(byte[] source, Statement statement, IndexRules index) {
        Member member = JsonMembers.wrapRoot(source);
        boolean mayHaveOtherSpelling = false;
        for (int depth = 0; depth < statement.keys().size(); depth++) {
            if (member == null || !member.isObject()) {
                String parentName = String.join(".", statement.keys().subList(0, depth));
                if (statement.operator() == Operator.ASSIGN
                        && (member == null || isReplaceable(member, parentName, index))) {
                    member = null;
                    break;
                }
                throw createFailure(
                        statement, "[" + parentName + "] is " + (member == null ? "missing" : "not an object"));
            }
            String key = statement.keys().get(depth);
            List<Member> siblings = member.listChildren();
            String path = String.join(
                    ".", statement.keys().subList(depth, statement.keys().size()));
            member = null;
            for (Member sibling : siblings) {
                if (sibling.name().equals(key)) {
                    member = sibling;
                } else {
                    mayHaveOtherSpelling |= path.startsWith(sibling.name() + ".");
                }
            }
        }
        if (mayHaveOtherSpelling && statement.keys().size() > 1) {
            checkParentsAreObjects(JsonMembers.wrapRoot(source), statement.getFieldName(), 0, statement, index);
        }
        return member;
    }

    /**
     * Throws status 400 if {@code container} has a value other than an object under any spelling of a parent's path, because the merge
     * would replace that value. The keys of {@code container} continue {@code fieldName} at {@code offset}.
     */
    private static void checkParentsAreObjects(
            Member container, String fieldName, int offset, Statement statement, IndexRules index) {
        for (Member child : container.listChildren()) {
            int end = offset + child.name().length();
            if (container.isArray()) {
                checkParentsAreObjects(child, fieldName, offset, statement, index);
            } else if (fieldName.startsWith(child.name(), offset) && fieldName.startsWith(".", end)) {
                String path = fieldName.substring(0, end);
                if (!child.isObject() && statement.hasParent(path) && !isReplaceable(child, path, index)) {
                    throw createFailure(statement, "[" + path + "] is not an object");
                }
                checkParentsAreObjects(child, fieldName, end + 1, statement, index);
            }
        }
    }

    /** An array of hidden elements reads as an empty one, so both must have the same status. */
    private static boolean isReplaceable(Member parent, String path, IndexRules index) {
        return UnmappedPrefixes.isCleared(parent) && !(parent.isArray() && index.mayExcludeDescendant(path));
    }

    private static String computeValue(@Nullable Member stored, Statement statement, IndexRules index) {
        if (stored == null || !stored.isNumber()) {
            throw createFailure(statement, stored == null ? "the field is missing" : "its value is not a number");
        }
        try {
            String result = computeResult(
                    new String(stored.copyValue(), UTF_8),
                    statement.operator(),
                    new String(statement.operand(), UTF_8));
            index.checkIncrement(statement, stored.copyValue(), result);
            return result;
        } catch (ArithmeticException | IllegalArgumentException _) {
            throw createFailure(statement, "the result overflows the field's type");
        }
    }

    /** Two integers yield a 64-bit integer. Other numbers are added in decimal, so that a price gets no binary rounding error. */
    private static String computeResult(String left, Operator operator, String right) {
        if (isInteger(left) && isInteger(right)) {
            return Long.toString(
                    operator == Operator.ADD
                            ? Math.addExact(Long.parseLong(left), Long.parseLong(right))
                            : Math.subtractExact(Long.parseLong(left), Long.parseLong(right)));
        }
        BigDecimal operand = new BigDecimal(right);
        BigDecimal result =
                new BigDecimal(left).add(operator == Operator.ADD ? operand : operand.negate(), MathContext.DECIMAL128);
        if (!Double.isFinite(result.doubleValue())) {
            throw new ArithmeticException("double overflow");
        }
        return result.toString();
    }

    static boolean isInteger(String number) {
        return number.indexOf('.') < 0 && number.indexOf('e') < 0 && number.indexOf('E') < 0;
    }

    private static ApiException createFailure(Statement statement, String problem) {
        return ApiException.illegalArgument(
                "failed to execute script on field [" + statement.getFieldName() + "]: " + problem);
    }
}
