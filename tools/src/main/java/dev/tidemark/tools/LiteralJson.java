package dev.tidemark.tools;

import java.math.BigDecimal;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads JSON into trees that write each number as it was written, because a keyword field indexes that text. */
public final class LiteralJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    /** The limits are above those of a document, so that every saved source fits, also inside a response. */
    private static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH + 10)
                    .build())
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build());

    /** Jackson writes a {@link BigDecimal} with its {@code toString}. */
    private static final class NumberLiteral extends BigDecimal {
        private static final long serialVersionUID = 1;

        private final String literal;

        NumberLiteral(String literal) {
            super(literal);
            this.literal = literal;
        }

        @Override
        public String toString() {
            return literal;
        }
    }

    private LiteralJson() {}

    /**
     * Reads one value. An object in a property {@code _source} at {@code sourceDepth}, which is 1 for the outermost
     * object, stays unparsed text in a POJO node.
     */
    public static JsonNode readTree(String text, int sourceDepth) {
        return readTree(text, sourceDepth, Set.of("_source"));
    }

    /** Keeps the objects in the properties {@code sourceNames} at {@code sourceDepth} as unparsed text. */
    public static JsonNode readTree(String text, int sourceDepth, Set<String> sourceNames) {
        try (JsonParser parser = MAPPER.createParser(text.toCharArray())) {
            parser.nextToken();
            JsonNode tree = readValue(parser, text, sourceDepth, sourceNames);
            if (parser.nextToken() != null) {
                throw new StreamReadException(parser, "unexpected content after the first value");
            }
            return tree;
        }
    }

    /** Reads the value at the current token. */
    public static JsonNode readValue(JsonParser parser) {
        return readValue(parser, "", 0, Set.of());
    }

    private static JsonNode readValue(JsonParser parser, String text, int sourceDepth, Set<String> sourceNames) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = NODES.objectNode();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    boolean isSource = parser.nextToken() == JsonToken.START_OBJECT
                            && sourceDepth == 1
                            && sourceNames.contains(name);
                    object.set(
                            name,
                            isSource ? readText(parser, text) : readValue(parser, text, sourceDepth - 1, sourceNames));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(readValue(parser, text, sourceDepth - 1, sourceNames));
                }
                yield array;
            }
            case VALUE_STRING -> NODES.stringNode(parser.getString());
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            case VALUE_NULL -> NODES.nullNode();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser.getString());
            case null, default -> throw new StreamReadException(parser, "expected a value");
        };
    }

    private static JsonNode readText(JsonParser parser, String text) {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren();
        int end = (int) parser.currentTokenLocation().getCharOffset() + 1;
        return NODES.rawValueNode(new RawValue(text.substring(start, end)));
    }

    private static JsonNode readNumber(String literal) {
        try {
            return DecimalNode.valueOf(new NumberLiteral(literal));
        } catch (NumberFormatException e) {
            // The exponent exceeds 32 bits.
            return NODES.rawValueNode(new RawValue(literal));
        }
    }
}
