package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.transport.CallException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An HTTP response, before filtering, indentation and compression. */
public record RestResponse(int status, String contentType, byte[] body, List<Map.Entry<String, String>> headers) {
    static final String JSON_TYPE = "application/json; charset=UTF-8";

    public static RestResponse ofJson(int status, byte[] body) {
        return new RestResponse(status, JSON_TYPE, body, List.of());
    }

    public static RestResponse ofJson(int status, JsonNode body) {
        return ofJson(status, Json.MAPPER.writeValueAsBytes(body));
    }

    public static RestResponse ofAcknowledgement() {
        return ofJson(200, Json.MAPPER.createObjectNode().put("acknowledged", true));
    }

    public static RestResponse ofError(ApiException error) {
        return ofJson(error.getStatus(), createErrorEnvelope(error));
    }

    /** Creates the short form of error that OpenSearch uses for an unknown route or media type. */
    static RestResponse ofProtocolError(int status, String message) {
        return ofJson(
                status, Json.MAPPER.createObjectNode().put("error", message).put("status", status));
    }

    public static ObjectNode createErrorEnvelope(ApiException error) {
        ObjectNode cause =
                Json.MAPPER.createObjectNode().put("type", error.getType()).put("reason", error.getReason());
        ObjectNode envelope = Json.MAPPER.createObjectNode();
        ObjectNode details = envelope.putObject("error");
        details.putArray("root_cause").add(cause);
        details.setAll(cause);
        return envelope.put("status", error.getStatus());
    }

    /** Classifies {@code failure} for the client, and logs it if it is a defect. */
    public static ApiException toApiException(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return switch (cause) {
            case ApiException e -> e;
            case StreamReadException e -> new ApiException(400, "json_parse_exception", e.getOriginalMessage());
            case StreamConstraintsException e -> new ApiException(400, "json_parse_exception", e.getOriginalMessage());
            case CallException e -> ApiException.unavailable(String.valueOf(e.getMessage()));
            case TimeoutException _ -> new ApiException(504, "timeout_exception", "the request timed out");
            case CancellationException _ -> ApiException.unavailable("the request was cancelled");
            default -> {
                LoggerFactory.getLogger(RestResponse.class).error("Request handler failed", cause);
                yield new ApiException(500, "internal_server_error", cause.toString());
            }
        };
    }

    public RestResponse withHeader(String name, String value) {
        List<Map.Entry<String, String>> extendedHeaders = new ArrayList<>(headers);
        extendedHeaders.add(Map.entry(name, value));
        return new RestResponse(status, contentType, body, extendedHeaders);
    }

    RestResponse withBody(byte[] newBody) {
        return new RestResponse(status, contentType, newBody, headers);
    }
}
