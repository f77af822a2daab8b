package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** OpenSearch and Tidemark, and the report of their differences. Thread-safe. */
public record ServerPair(RestTarget oracle, RestTarget tidemark, DifferenceReport report) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** {@code requestLine} is a method and a path, separated by a space. */
    static RestResponse sendRequest(RestTarget target, String requestLine, Object body) {
        String[] parts = requestLine.split(" ", 2);
        return ReadRetries.executeRequest(
                target, RestRequest.create(parts[0], parts[1], body.toString()).withTimeout(TIMEOUT));
    }

    JsonNode compareRequest(String kind, String requestLine, Object body) {
        return compareRequest(kind, requestLine, body, UnaryOperator.identity());
    }

    /** Compares what {@code selector} selects of the responses, and returns that part of OpenSearch's. */
    JsonNode compareRequest(String kind, String requestLine, Object body, UnaryOperator<JsonNode> selector) {
        return compareResponses(
                kind,
                requestLine + " " + body,
                sendRequest(oracle, requestLine, body),
                sendRequest(tidemark, requestLine, body),
                selector);
    }

    /** Unlike {@link #compareRequest}, also counts the searches without hits. */
    void compareSearch(String kind, String indexName, ObjectNode search) {
        String requestLine = "POST /" + indexName + "/_search";
        RestResponse expected = sendRequest(oracle, requestLine, search);
        RestResponse actual = sendRequest(tidemark, requestLine, search);
        var responses = new ComparedResponses(
                search, expected.status(), expected.parseJson(), actual.status(), actual.parseJson());
        report.countRequest(kind + " search: " + responses.describeOutcome());
        responses
                .findDifference()
                .ifPresent(difference -> report.addDifference(difference + " <- " + requestLine + " " + search));
    }

    JsonNode compareResponses(
            String kind,
            String description,
            RestResponse expected,
            RestResponse actual,
            UnaryOperator<JsonNode> selector) {
        Function<RestResponse, JsonNode> parser =
                response -> response.isSuccessful() ? selector.apply(response.parseJson()) : response.parseJson();
        var responses = new ComparedResponses(
                createObject(), expected.status(), parser.apply(expected), actual.status(), parser.apply(actual));
        report.countRequest(kind + (expected.isSuccessful() ? "" : " (error)"));
        responses
                .findDifference()
                .ifPresent(difference -> report.addDifference(difference + " <- " + description.replace("\n", "\\n")));
        return responses.expected();
    }

    void refreshIndex(String indexName) throws IOException {
        for (RestTarget target : List.of(oracle, tidemark)) {
            target.executeWithRetries(RestRequest.create("POST", "/" + indexName + "/_refresh"), TIMEOUT)
                    .requireJson();
        }
    }
}
