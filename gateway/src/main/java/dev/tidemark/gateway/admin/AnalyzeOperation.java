package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.mapping.AnalysisBudget;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Mapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.TextMapping;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code _analyze} endpoint: lists the tokens of texts. */
final class AnalyzeOperation {
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final int MAX_TOKEN_COUNT = 10_000;
    private static final int MAX_TOKEN_CHARACTERS = 1 << 20;
    private static final int CUSTOM_POSITION_GAP = 100;

    private final ArrayNode tokens = Json.MAPPER.createArrayNode();
    private long position = -1;
    private int textOffset;
    private int characterCount;

    private AnalyzeOperation() {}

    static RestResponse analyzeTexts(RestRequest request, Schema schema) {
        return AnalysisBudget.callLimited("[text]", () -> createResponse(request, schema));
    }

    private static RestResponse createResponse(RestRequest request, Schema schema) {
        if (request.getBody().length > MAX_BODY_BYTES) {
            throw ApiException.illegalArgument("[_analyze] takes a body of at most " + MAX_BODY_BYTES + " bytes");
        }
        JsonObjectReader body =
                new JsonObjectReader(request.parseBodyObject(), "analyze", "illegal_argument_exception");
        body.getNode("text");
        String fieldName = body.getString("field", "");
        String analyzerName = body.findString("analyzer");
        AnalyzeOperation operation = new AnalyzeOperation();
        try (Analyzer inline = schema.getAnalyzers().createInlineAnalyzer(body)) {
            String normalizerName = body.findString("normalizer");
            body.rejectUnreadKeys();
            Analyzer analyzer = inline;
            int gap = CUSTOM_POSITION_GAP;
            if (normalizerName != null) {
                analyzer = schema.getAnalyzers().getNormalizer(normalizerName);
                gap = 0;
            } else if (analyzer == null && analyzerName == null && !fieldName.isEmpty()) {
                analyzer = getFieldAnalyzer(schema, fieldName);
                gap = schema.getAnalyzer().getPositionIncrementGap(fieldName);
            } else if (analyzer == null) {
                String name = Objects.requireNonNullElse(analyzerName, "default");
                analyzer = schema.getAnalyzers().getAnalyzer(name);
                gap = request.findIndexName() == null ? 0 : CUSTOM_POSITION_GAP;
            }
            for (String text : body.listStrings("text")) {
                operation.addTokens(analyzer, fieldName, text);
                operation.position += gap;
            }
        } catch (IllegalArgumentException | IOException e) {
            throw ApiException.illegalArgument(String.valueOf(e.getMessage()));
        } catch (StackOverflowError _) {
            throw ApiException.illegalArgument("the analysis of [text] overflows the stack");
        }
        return RestResponse.ofJson(200, Json.MAPPER.createObjectNode().set("tokens", operation.tokens));
    }

    private static Analyzer getFieldAnalyzer(Schema schema, String fieldName) {
        Mapping field = schema.findField(fieldName);
        if (!(field instanceof TextMapping || field instanceof KeywordMapping)) {
            throw new IllegalArgumentException("[field] must be a text or keyword field, got [" + fieldName + "]");
        }
        return schema.getAnalyzer();
    }

    private void addTokens(Analyzer analyzer, String fieldName, String text) throws IOException {
        try (TokenStream stream = analyzer.tokenStream(fieldName, text)) {
            CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
            OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
            TypeAttribute type = stream.addAttribute(TypeAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            PositionLengthAttribute length = stream.addAttribute(PositionLengthAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                characterCount += term.length();
                if (tokens.size() == MAX_TOKEN_COUNT || characterCount > MAX_TOKEN_CHARACTERS) {
                    throw new IllegalArgumentException("[_analyze] returns at most " + MAX_TOKEN_COUNT + " tokens, of "
                            + MAX_TOKEN_CHARACTERS + " characters in all");
                }
                position += increment.getPositionIncrement();
                ObjectNode token = tokens.addObject()
                        .put("token", term.toString())
                        .put("start_offset", textOffset + offsets.startOffset())
                        .put("end_offset", textOffset + offsets.endOffset())
                        .put("type", type.type())
                        .put("position", position);
                if (length.getPositionLength() > 1) {
                    token.put("positionLength", length.getPositionLength());
                }
            }
            stream.end();
            position += increment.getPositionIncrement();
            textOffset += offsets.endOffset() + 1;
        }
    }
}
