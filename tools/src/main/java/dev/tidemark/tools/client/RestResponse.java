package dev.tidemark.tools.client;

import dev.tidemark.core.Json;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A complete HTTP response.
 *
 * @param sentNanos {@link System#nanoTime} before the first byte of the request was written
 * @param receivedNanos {@link System#nanoTime} after the last byte of the response was read
 */
public record RestResponse(
        URI gateway, int status, HttpHeaders headers, byte[] body, long sentNanos, long receivedNanos) {
    private static final int MAX_DESCRIPTION_LENGTH = 500;

    public boolean isSuccessful() {
        return status / 100 == 2;
    }

    public JsonNode parseJson() {
        return Json.MAPPER.readTree(body);
    }

    /** Returns the JSON body of a 2xx response; throws with the server's reason for any other. */
    public JsonNode requireJson() throws IOException {
        if (!isSuccessful()) {
            throw new IOException(describe());
        }
        try {
            return parseJson();
        } catch (JacksonException e) {
            throw new IOException("expected a JSON body, but " + describe(), e);
        }
    }

    /** Returns the gateway, the status, and the error's type and reason or else the start of the body. */
    public String describe() {
        String text = new String(body, 0, Math.min(body.length, MAX_DESCRIPTION_LENGTH), StandardCharsets.UTF_8);
        String prefix = gateway + " returned HTTP " + status + ": ";
        try {
            JsonNode error = parseJson().path("error");
            return prefix + (error.has("reason") ? describeError(error) : text);
        } catch (JacksonException e) {
            return prefix + text;
        }
    }

    /** Formats the {@code error} object of a response or of a bulk item. */
    public static String describeError(JsonNode error) {
        return error.path("type").asString("") + ": " + error.path("reason").asString("");
    }
}
