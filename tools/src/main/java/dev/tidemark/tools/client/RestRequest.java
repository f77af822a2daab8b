package dev.tidemark.tools.client;

import dev.tidemark.core.Json;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * One HTTP request.
 *
 * @param path the path and query string, already percent-encoded
 * @param timeout counted from submission, so it includes the wait for a connection
 */
public record RestRequest(String method, String path, String contentType, byte[] body, Duration timeout) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    public static RestRequest create(String method, String path) {
        return create(method, path, new byte[0]);
    }

    /** Creates a JSON request. A {@code byte[]} or {@code String} body is sent as it is; any other is serialized. */
    public static RestRequest create(String method, String path, Object body) {
        byte[] bytes = switch (body) {
            case byte[] raw -> raw;
            case String text -> text.getBytes(StandardCharsets.UTF_8);
            default -> Json.MAPPER.writeValueAsBytes(body);
        };
        return new RestRequest(method, path, "application/json", bytes, DEFAULT_TIMEOUT);
    }

    public static RestRequest createBulk(String path, byte[] lines) {
        return new RestRequest("POST", path, "application/x-ndjson", lines, DEFAULT_TIMEOUT);
    }

    /** Percent-encodes an index name or a document id for use in a path. */
    public static String encodeSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    public RestRequest withTimeout(Duration newTimeout) {
        return new RestRequest(method, path, contentType, body, newTimeout);
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}
