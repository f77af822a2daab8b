package dev.tidemark.tools.load;

import dev.tidemark.core.Json;
import dev.tidemark.tools.LiteralJson;
import java.io.BufferedReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads JSON objects, and keeps the digits of their numbers. */
final class JsonRowReader {
    private JsonRowReader() {}

    /** One object on each line. A malformed line affects no other. */
    static final class Lines implements RowReader {
        private final BufferedReader input;
        private long lineNumber;

        Lines(BufferedReader input) {
            this.input = input;
        }

        @Override
        public @Nullable Row readRow() throws IOException {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                lineNumber++;
                if (!line.isBlank()) {
                    try {
                        return toRow(lineNumber, LiteralJson.readTree(line, 1));
                    } catch (JacksonException e) {
                        return new Row.Rejected(lineNumber, "invalid JSON: " + describeSyntaxError(e));
                    }
                }
            }
            return null;
        }
    }

    /** An array of objects, or objects that span lines. A syntax error ends the file. */
    static final class Values implements RowReader {
        private final JsonParser parser;

        Values(BufferedReader input) {
            parser = Json.MAPPER.createParser(input);
        }

        @Override
        public @Nullable Row readRow() throws IOException {
            try {
                JsonToken token = parser.nextToken();
                while (token == JsonToken.END_ARRAY
                        || (token == JsonToken.START_ARRAY
                                && parser.streamReadContext().getNestingDepth() == 1)) {
                    token = parser.nextToken();
                }
                return token == null
                        ? null
                        : toRow(parser.currentTokenLocation().getLineNr(), LiteralJson.readValue(parser));
            } catch (JacksonIOException e) {
                throw e.getCause();
            } catch (JacksonException e) {
                throw new IOException(
                        "line " + parser.currentLocation().getLineNr() + ": invalid JSON: " + describeSyntaxError(e),
                        e);
            }
        }
    }

    /** Leaves out the parser's advice to programmers. */
    private static String describeSyntaxError(JacksonException failure) {
        return failure.getOriginalMessage().replaceFirst(": enable `.*", "");
    }

    private static Row toRow(long lineNumber, JsonNode value) {
        return value instanceof ObjectNode object
                ? new Row.Parsed(lineNumber, object)
                : new Row.Rejected(lineNumber, "expected a JSON object, got " + value.getNodeType());
    }
}
