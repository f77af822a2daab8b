package dev.tidemark.home.write;

import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.home.write.UpdateScript.Operator;
import dev.tidemark.home.write.UpdateScript.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an update does to a source. */
sealed interface SourceEdit permits SourceEdit.PartialDocument, UpdateScript {
    /** Returns the edited source, which is not validated yet, or throws status 400. {@code maxMemberCount} limits each {@link SourceMerger#mergeSource}. */
    SourceMerger.Merged applyTo(byte[] source, IndexRules index, int maxMemberCount);

    /** Returns a JSON object with the values that the request supplies, and with none that depends on the stored source. */
    byte[] buildSuppliedValues();

    /** Returns the JSON objects that {@link #applyTo} merges. That of an increment has its operand. */
    List<byte[]> listPatches();

    SourceEdit removeWhitespace();

    /** Returns about how many bytes {@link #applyTo} merges after its first pass over a source. */
    long countRepeatedBytes(int sourceLength);

    /** Returns null if this edit always needs the source. */
    @Nullable
    AttributeEdit toAttributeEdit();

    /** The {@code doc} of an update. */
    record PartialDocument(byte[] patch) implements SourceEdit {
        @Override
        public SourceMerger.Merged applyTo(byte[] source, IndexRules index, int maxMemberCount) {
            return index.mergeSource(source, patch, maxMemberCount);
        }

        @Override
        public byte[] buildSuppliedValues() {
            return patch;
        }

        @Override
        public List<byte[]> listPatches() {
            return List.of(patch);
        }

        @Override
        public SourceEdit removeWhitespace() {
            return new PartialDocument(JsonMembers.removeWhitespace(patch));
        }

        @Override
        public long countRepeatedBytes(int sourceLength) {
            return 0;
        }

        @Override
        public @Nullable AttributeEdit toAttributeEdit() {
            List<Statement> statements = new ArrayList<>();
            for (Member member : JsonMembers.splitObject(patch, 0)) {
                statements.add(new Statement(List.of(member.name()), Operator.ASSIGN, member.copyValue()));
            }
            return AttributeEdit.ofStatements(statements, true);
        }
    }
}
