package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.SimulatedHome.encodeJson;

import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;

/** Creates operations on the index {@code items}. */
final class Writes {
    static final String INDEX_NAME = "items";

    private Writes() {}

    static WriteOperation createIndexWrite(String id, String json) {
        return new WriteOperation(WriteOperation.Type.INDEX, INDEX_NAME, id, encodeJson(json), null);
    }

    static WriteOperation createUpdate(String id, String json) {
        return new WriteOperation(WriteOperation.Type.UPDATE, INDEX_NAME, id, encodeJson(json), null);
    }

    static WriteOperation withCondition(WriteOperation operation, WriteCondition condition) {
        return new WriteOperation(operation.type(), operation.indexName(), operation.id(), operation.body(), condition);
    }
}
