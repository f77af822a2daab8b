package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.SourceFilter;
import dev.tidemark.query.dsl.MoreLikeThisParser;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Fetches the documents that the {@code more_like_this} queries of a search name, at the search's read point and without their hidden fields. */
final class LikedDocuments {
    private static final int MAX_DOCUMENT_COUNT = 100;
    private static final int MAX_SOURCE_BYTES = 4 << 20;

    /** For the filtered source, its string, and the escaped text in a request. */
    private static final int HEAP_BYTES_PER_SOURCE_BYTE = 8;

    private LikedDocuments() {}

    static boolean hasLikeQuery(JsonNode body) {
        return body.findValue(MoreLikeThisParser.QUERY_TYPE) != null;
    }

    /** Returns a copy of {@code body} in which each document with an {@code _id} also has its source. */
    static CompletableFuture<JsonNode> insertSources(
            JsonNode body, String indexName, ReadTask task, ReadSession session) {
        JsonNode copy = body.deepCopy();
        List<JsonNode> elements = findQueries(copy)
                .flatMap(query -> Stream.of(query.path("like"), query.path("unlike")))
                .flatMap(list -> list.isArray() ? list.valueStream() : Stream.of(list))
                .toList();
        IndexMetadata index = session.getCatalog().getIndex(indexName);
        elements.forEach(element -> checkIndex(element.path("_index"), index, session));
        List<JsonNode> references = elements.stream()
                .filter(element -> element.hasNonNull(StoredDocuments.ID_FIELD)
                        && element.get(StoredDocuments.ID_FIELD).isValueNode())
                .toList();
        if (references.isEmpty()) {
            return CompletableFuture.completedFuture(body);
        }
        if (references.size() > MAX_DOCUMENT_COUNT) {
            throw ApiException.illegalArgument(
                    "the [more_like_this] queries name more than " + MAX_DOCUMENT_COUNT + " documents");
        }
        List<DocumentLookup.Item> items = references.stream()
                .map(element -> new DocumentLookup.Item(
                        indexName, element.get(StoredDocuments.ID_FIELD).asString(), SourceFilter.ALL))
                .toList();
        return DocumentLookup.lookUpDocuments(task, session, items)
                .thenApplyAsync(
                        lookup -> {
                            long byteCount = 0;
                            for (int i = 0; i < items.size(); i++) {
                                Put document = lookup.findDocument(items.get(i));
                                byte[] source = document == null
                                        ? "{}".getBytes(UTF_8)
                                        : lookup.filterSource(items.get(i), document);
                                byteCount += source.length;
                                if (byteCount > MAX_SOURCE_BYTES) {
                                    throw ApiException.illegalArgument(
                                            "the documents of the [more_like_this] queries have more than "
                                                    + MAX_SOURCE_BYTES + " bytes");
                                }
                                task.reserveMemory((long) source.length * HEAP_BYTES_PER_SOURCE_BYTE);
                                ((ObjectNode) references.get(i))
                                        .put(MoreLikeThisParser.FETCHED_SOURCE_KEY, new String(source, UTF_8));
                            }
                            return copy;
                        },
                        task.getWorkers());
    }

    /** {@link JsonNode#findValues} does not search within a match, which may be an aggregation of the same name. */
    private static Stream<JsonNode> findQueries(JsonNode parent) {
        return parent.findValues(MoreLikeThisParser.QUERY_TYPE).stream()
                .flatMap(match -> match.has("like") ? Stream.of(match) : findQueries(match));
    }

    private static void checkIndex(JsonNode name, IndexMetadata searched, ReadSession session) {
        if (name.isString()
                && session.getCatalog()
                        .findIndex(name.asString())
                        .filter(index -> index.id() == searched.id())
                        .isEmpty()) {
            throw ApiException.illegalArgument("[more_like_this] does not support the [_index] [" + name.asString()
                    + "], which is not the searched one; pass that document as [doc]");
        }
    }
}
