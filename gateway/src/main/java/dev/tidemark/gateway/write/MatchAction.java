package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.protocol.home.WriteOperation;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JsonParser;

/** What a {@link WriteByQuery} does to each match. */
enum MatchAction {
    DELETE(WriteOperation.Type.DELETE, "delete", "deleted"),
    UPDATE(WriteOperation.Type.UPDATE, "update", "updated");

    final WriteOperation.Type operationType;
    final String operationName;

    /** The response's counter of saved operations. */
    final String resultName;

    MatchAction(WriteOperation.Type operationType, String operationName, String resultName) {
        this.operationType = operationType;
        this.operationName = operationName;
        this.resultName = resultName;
    }

    /** Returns the body of each operation. {@code requestBody} is empty or a well-formed JSON object. */
    byte[] createOperationBody(byte[] requestBody) {
        return this == DELETE ? new byte[0] : createUpdateBody(requestBody);
    }

    /** Copies the bytes of {@code script}, so that the numbers in its parameters keep their notation and precision. */
    private static byte[] createUpdateBody(byte[] requestBody) {
        try (JsonParser parser = Json.MAPPER.createParser(requestBody)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                int start = (int) parser.currentTokenLocation().getByteOffset();
                if (start < 0) {
                    throw new ApiException(400, "parse_exception", "the request body must be in UTF-8");
                }
                parser.skipChildren().finishToken();
                if (name.equals("script")) {
                    ByteArrayOutputStream body = new ByteArrayOutputStream();
                    body.writeBytes("{\"script\":".getBytes(StandardCharsets.UTF_8));
                    body.write(
                            requestBody, start, (int) parser.currentLocation().getByteOffset() - start);
                    body.write('}');
                    return body.toByteArray();
                }
            }
        }
        throw WriteItemBuilder.createValidationError(
                "script is missing; to index documents again, use POST /{index}/_rebuild");
    }
}
