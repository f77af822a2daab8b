package dev.tidemark.rig.workload;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestRequest;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns writes into HTTP requests. Thread-safe.
 *
 * @param keepsViews whether an edit is a partial update of every field but {@code views}, instead of an index operation
 */
public record WriteEncoder(ListingGenerator listings, ListingIndex index, Partition partition, boolean keepsViews) {
    public WriteEncoder(ListingGenerator listings, ListingIndex index, Partition partition) {
        this(listings, index, partition, false);
    }

    RestRequest encodeSingle(Write write) {
        long id = partition.toId(write.slot());
        return switch (write.kind()) {
            case CREATE -> RestRequest.create("PUT", index.getPath("/_create/" + id), encodeBody(write));
            case EDIT ->
                keepsViews
                        ? RestRequest.create("POST", index.getPath("/_update/" + id), encodeBody(write))
                        : RestRequest.create("PUT", index.getPath("/_doc/" + id), encodeBody(write));
            case PRICE_CHANGE -> RestRequest.create("POST", index.getPath("/_update/" + id), encodeBody(write));
            case DELETE -> RestRequest.create("DELETE", index.getPath("/_doc/" + id));
        };
    }

    public RestRequest encodeBulk(List<Write> writes) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream(writes.size() * 512);
        for (Write write : writes) {
            String action = switch (write.kind()) {
                case CREATE -> "create";
                case EDIT -> keepsViews ? "update" : "index";
                case PRICE_CHANGE -> "update";
                case DELETE -> "delete";
            };
            String header = "{\"" + action + "\":{\"_id\":\"" + partition.toId(write.slot()) + "\"}}\n";
            lines.writeBytes(header.getBytes(StandardCharsets.UTF_8));
            if (write.kind() != Write.Kind.DELETE) {
                lines.writeBytes(encodeBody(write));
                lines.write('\n');
            }
        }
        return RestRequest.createBulk(index.getPath("/_bulk"), lines.toByteArray());
    }

    private byte[] encodeBody(Write write) {
        long id = partition.toId(write.slot());
        if (keepsViews && write.kind() == Write.Kind.EDIT) {
            ObjectNode fields = Json.MAPPER.valueToTree(listings.createListing(id, write.revision()));
            return Json.MAPPER.writeValueAsBytes(Map.of("doc", fields.without("views")));
        }
        return write.kind().hasFullSource()
                ? Json.MAPPER.writeValueAsBytes(listings.createListing(id, write.revision()))
                : ("{\"doc\":{\"price\":" + listings.createPrice(id, write.revision()) + "}}")
                        .getBytes(StandardCharsets.UTF_8);
    }
}
