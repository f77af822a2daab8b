package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The format of a {@code _cat} response. */
record CatTable(List<String> columns, boolean json, boolean header) {
    static final Set<String> PARAMETERS =
            Route.addParameters(HomeCalls.TIMEOUT_PARAMETERS, "format", "h", "v", "bytes", "expand_wildcards", "local");

    static CatTable parseFormat(RestRequest request, List<String> allColumns) {
        List<String> columns = request.getParameter("h", text -> List.of(text.split(",", -1)), allColumns);
        String format = request.getParameters().getOrDefault("format", "text");
        if (!allColumns.containsAll(columns) || !List.of("text", "json").contains(format)) {
            throw ApiException.illegalArgument(
                    "expected a [format] of text or json, and columns [h] among " + allColumns);
        }
        return new CatTable(columns, format.equals("json"), request.getBoolean("v", false));
    }

    RestResponse formatRows(ArrayNode rows) {
        if (json) {
            rows.forEach(row -> ((ObjectNode) row).retain(columns));
            return RestResponse.ofJson(200, rows);
        }
        List<List<String>> lines = new ArrayList<>(header ? List.of(columns) : List.of());
        rows.forEach(row -> lines.add(
                columns.stream().map(column -> row.get(column).asString("")).toList()));
        String lineFormat = IntStream.range(0, columns.size())
                .mapToObj(column -> "%-"
                        + lines.stream()
                                .mapToInt(line -> line.get(column).length())
                                .reduce(1, Math::max) + "s")
                .collect(Collectors.joining(" "));
        String text = lines.stream()
                .map(line -> lineFormat.formatted(line.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
        return new RestResponse(200, "text/plain; charset=UTF-8", text.getBytes(StandardCharsets.UTF_8), List.of());
    }
}
