package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.gateway.http.LineCursor;
import dev.tidemark.gateway.search.DocumentLookup.Item;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.gateway.search.SearchOperation.Shape;
import dev.tidemark.query.SourceFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Parses the read endpoints' URL parameters and bodies, as far as that needs no mapping. */
final class ReadRequests {
    private static final int MAX_SEARCH_COUNT = 256;
    private static final int MAX_DOCUMENT_COUNT = 10_000;

    private ReadRequests() {}

    /** {@code bytes} is the text of {@code body}, if that is known. */
    static Search parseSearch(
            @Nullable String indexName, Map<String, String> urlParameters, ObjectNode body, byte @Nullable [] bytes) {
        NeighborClauses.rejectInternalParameters(body);
        if (urlParameters.isEmpty() && !body.isEmpty() && bytes != null) {
            return new Search(ReadParameters.requireSingleIndex(indexName), body, bytes, Shape.SEARCH, false, false);
        }
        ReadParameters parameters = new ReadParameters(urlParameters);
        parameters.mergeIntoSearchBody(body);
        parameters.readNeutralParameters();
        Search search = createSearch(indexName, body, Shape.SEARCH, parameters);
        parameters.reader.rejectUnreadKeys();
        return search;
    }

    private static Search createSearch(
            @Nullable String indexName, ObjectNode body, Shape shape, ReadParameters parameters) {
        boolean totalAsInteger = parameters.getFlag("rest_total_hits_as_int");
        if (totalAsInteger && !body.has("track_total_hits")) {
            body.put("track_total_hits", true);
        }
        return new Search(
                ReadParameters.requireSingleIndex(indexName),
                body,
                Json.MAPPER.writeValueAsBytes(body),
                shape,
                parameters.getFlag("typed_keys"),
                totalAsInteger);
    }

    static Search parseCount(@Nullable String indexName, Map<String, String> urlParameters, byte[] bytes) {
        ReadParameters parameters = new ReadParameters(urlParameters);
        parameters.readNeutralParameters();
        parameters.reader.rejectUnreadKeys();
        ObjectNode body = ReadParameters.parseBody(bytes, 0, bytes.length);
        JsonObjectReader reader = new JsonObjectReader(body, "count", "parsing_exception");
        reader.findNode("query");
        reader.rejectUnreadKeys();
        NeighborClauses.rejectInternalParameters(body);
        body.put("size", 0).put("track_total_hits", true);
        return new Search(
                ReadParameters.requireSingleIndex(indexName),
                body,
                Json.MAPPER.writeValueAsBytes(body),
                Shape.COUNT,
                false,
                false);
    }

    /** Parses pairs of lines: a header, which may be empty, and a search body. */
    static List<Search> parseMultiSearch(
            @Nullable String defaultIndex, Map<String, String> urlParameters, byte[] bytes) {
        ReadParameters parameters = new ReadParameters(urlParameters);
        parameters.readNeutralParameters();
        LineCursor lines = new LineCursor(bytes, "msearch");
        List<Search> searches = new ArrayList<>();
        ReadParameters header = null;
        while (lines.advanceLine()) {
            if (header != null && lines.getStart() == lines.getEnd()) {
                int lineNumber = lines.getLineNumber();
                if (lines.advanceToNonBlankLine()) {
                    throw ApiException.illegalArgument(
                            "line " + lineNumber + " of the _msearch body is blank; expected a search");
                }
                break;
            }
            ObjectNode line = ReadParameters.parseBody(bytes, lines.getStart(), lines.getEnd() - lines.getStart());
            if (header == null) {
                header = new ReadParameters(line);
            } else {
                searches.add(
                        createSearch(parseHeader(header, defaultIndex), line, Shape.MULTI_SEARCH_ITEM, parameters));
                header = null;
                checkItemCount(searches, MAX_SEARCH_COUNT, "searches");
            }
        }
        if (header != null && !header.reader.listUnreadKeys().isEmpty()) {
            throw ApiException.illegalArgument("the last header of the _msearch body has no search");
        }
        checkItemCount(searches, MAX_SEARCH_COUNT, "searches");
        parameters.reader.rejectUnreadKeys();
        return searches;
    }

    private static @Nullable String parseHeader(ReadParameters header, @Nullable String defaultIndex) {
        List<String> indexNames = header.reader.listStrings("index");
        header.readNeutralParameters();
        header.reader.rejectUnreadKeys();
        return indexNames.isEmpty() ? defaultIndex : String.join(",", indexNames);
    }

    static SourceFilter parseGetParameters(Map<String, String> urlParameters) {
        ReadParameters parameters = new ReadParameters(urlParameters);
        SourceFilter filter = Objects.requireNonNullElse(parameters.findSourceFilter(), SourceFilter.ALL);
        if ("false".equals(urlParameters.get("_source"))) {
            // Without the source, this value omits nothing more.
            parameters.reader.getChoice("stored_fields", "_none_");
        }
        parameters.reader.getChoice("realtime", "false");
        parameters.reader.getChoice("refresh", "false");
        parameters.readPreference();
        parameters.reader.rejectUnreadKeys();
        return filter;
    }

    static List<Item> parseMultiGet(@Nullable String defaultIndex, Map<String, String> urlParameters, byte[] bytes) {
        SourceFilter defaultFilter = parseGetParameters(urlParameters);
        JsonObjectReader body =
                new JsonObjectReader(ReadParameters.parseBody(bytes, 0, bytes.length), "mget", "parsing_exception");
        List<Item> items = new ArrayList<>();
        for (JsonNode json : body.listNodes("docs")) {
            JsonObjectReader document = new JsonObjectReader(json, "docs", "parse_exception");
            String indexName = document.findString("_index");
            document.rejectFractionalIds("_id");
            items.add(createItem(
                    indexName == null ? defaultIndex : indexName,
                    document.findString("_id"),
                    SourceFilter.parseFilter(document, defaultFilter)));
            // The high-level REST client sends these defaults; -3 stands for any version.
            document.getChoice("version", "-3");
            document.getChoice("version_type", "internal");
            Stream.of("routing", "stored_fields")
                    .filter(key -> json.path(key).isNull())
                    .forEach(document::findNode);
            document.rejectUnreadKeys();
        }
        body.rejectFractionalIds("ids");
        body.listStrings("ids").forEach(id -> items.add(createItem(defaultIndex, id, defaultFilter)));
        body.rejectUnreadKeys();
        if (items.isEmpty()) {
            throw new ApiException(
                    400, "action_request_validation_exception", "Validation Failed: 1: no documents to get;");
        }
        checkItemCount(items, MAX_DOCUMENT_COUNT, "documents");
        return items;
    }

    private static Item createItem(@Nullable String indexName, @Nullable String id, SourceFilter filter) {
        if (indexName == null || id == null) {
            throw new ApiException(
                    400,
                    "action_request_validation_exception",
                    "Validation Failed: 1: " + (id == null ? "id" : "index") + " is missing for a document of _mget;");
        }
        return new Item(indexName, id, filter);
    }

    private static void checkItemCount(List<?> items, int maxCount, String itemName) {
        if (items.isEmpty() || items.size() > maxCount) {
            throw new ApiException(
                    400,
                    "action_request_validation_exception",
                    "the request must have 1 to " + maxCount + " " + itemName);
        }
    }
}
