package dev.tidemark.cli.restspec;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/** Translates a call of a YAML test to HTTP, by the API's definition. */
public record SpecClient(HttpClient http, URI gateway, Map<String, JsonNode> apis) {
    /** The {@code body} of a HEAD response is whether it succeeded. */
    record Response(int status, JsonNode body) {}

    /** Throws {@link IllegalArgumentException} if no path of the API fits the arguments, as a client library does. */
    Response callApi(String api, ObjectNode arguments, JsonNode headers) throws IOException, InterruptedException {
        JsonNode definition = apis.get(api);
        JsonNode paths = definition.at("/url/paths");
        Set<String> givenParts = paths.valueStream()
                .flatMap(path -> path.path("parts").propertyNames().stream())
                .filter(part -> !formatValue(arguments.path(part)).isEmpty())
                .collect(toSet());
        JsonNode path = paths.valueStream()
                .filter(candidate ->
                        givenParts.equals(Set.copyOf(candidate.path("parts").propertyNames())))
                .min(Comparator.comparing(candidate -> candidate.has("deprecated")))
                .orElseThrow(() -> new IllegalArgumentException(api + " has no path with the parts " + givenParts));
        String target = path.required("path").asString();
        for (String part : givenParts) {
            target = target.replace("{" + part + "}", RestRequest.encodeSegment(formatValue(arguments.get(part))));
        }
        String query = arguments
                .propertyStream()
                .filter(entry -> paths.findValues("parts").stream().noneMatch(parts -> parts.has(entry.getKey())))
                .filter(entry ->
                        !entry.getKey().equals("body") && !entry.getKey().equals("ignore"))
                .map(entry -> entry.getKey() + "=" + RestRequest.encodeSegment(formatValue(entry.getValue())))
                .collect(joining("&"));
        List<String> methods = RestSpec.listValues(path.required("methods"));
        String method = arguments.has("body") && methods.contains("POST") ? "POST" : methods.getFirst();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(gateway + target + "?" + query))
                .timeout(Duration.ofMinutes(2))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(formatBody(arguments.path("body"), definition)));
        headers.forEachEntry((name, value) -> request.setHeader(name, value.asString()));
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        int status = response.statusCode();
        return new Response(
                status,
                method.equals("HEAD") ? BooleanNode.valueOf(status < 400) : Json.MAPPER.readTree(response.body()));
    }

    private static String formatValue(JsonNode value) {
        return value.isArray() ? String.join(",", RestSpec.listValues(value)) : value.asString("");
    }

    private static String formatBody(JsonNode body, JsonNode definition) {
        if (body.isArray() && definition.at("/body/serialize").asString("").equals("bulk")) {
            return body.valueStream()
                    .map(line -> (line.isString() ? line.asString() : line.toString()) + "\n")
                    .collect(joining());
        }
        return body.isContainer() ? body.toString() : body.asString("");
    }
}
