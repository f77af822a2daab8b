package dev.tidemark.protocol.home;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What the requests of one flow have in common. A batch job can have any number of connections and keys, and can share them with other writers. */
public record WriteShape(String firstIndexName, Set<WriteOperation.Type> types, SizeClass sizeClass) {
    /** The number of operations: 1, up to 16, up to 128, or more. */
    public enum SizeClass {
        SINGLE,
        SMALL,
        MEDIUM,
        LARGE;

        static SizeClass classifyCount(int operationCount) {
            return operationCount == 1 ? SINGLE : operationCount <= 16 ? SMALL : operationCount <= 128 ? MEDIUM : LARGE;
        }
    }

    public static WriteShape ofOperations(List<WriteOperation> operations) {
        Set<WriteOperation.Type> types = EnumSet.noneOf(WriteOperation.Type.class);
        for (WriteOperation operation : operations) {
            types.add(operation.type());
        }
        return new WriteShape(
                operations.isEmpty() ? "" : operations.getFirst().indexName(),
                types,
                SizeClass.classifyCount(operations.size()));
    }
}
