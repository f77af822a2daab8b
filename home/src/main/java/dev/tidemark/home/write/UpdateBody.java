package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.protocol.home.WriteCondition;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/**
 * The body of an update.
 *
 * @param attributeEdit the equivalent of {@code edit}, or null
 * @param upsert the document to create if the id has none, or null
 * @param scriptedUpsert whether {@code edit} applies to {@code upsert} too
 */
record UpdateBody(
        SourceEdit edit,
        @Nullable AttributeEdit attributeEdit,
        byte @Nullable [] upsert,
        boolean scriptedUpsert,
        boolean detectNoop,
        @Nullable Long ifSeqNo,
        @Nullable Long ifPrimaryTerm) {
    /** Parses {@code body}, or throws status 400. */
    static UpdateBody parseBody(byte[] body) {
        checkWellFormedObject(body);
        byte[] patch = null;
        UpdateScript script = null;
        byte[] upsert = null;
        boolean scriptedUpsert = false;
        boolean docAsUpsert = false;
        boolean detectNoop = true;
        Long ifSeqNo = null;
        Long ifPrimaryTerm = null;
        for (Member member : JsonMembers.splitObject(body, 0)) {
            switch (member.name()) {
                case "doc" -> patch = parseObject(member);
                case "script" -> script = ScriptParser.parseScript(member);
                case "scripted_upsert" -> scriptedUpsert = parseBoolean(member);
                case "upsert" -> upsert = parseObject(member);
                case "doc_as_upsert" -> docAsUpsert = parseBoolean(member);
                case "detect_noop" -> detectNoop = parseBoolean(member);
                case "if_seq_no" -> ifSeqNo = parseLong(member);
                case "if_primary_term" -> ifPrimaryTerm = parseLong(member);
                default ->
                    throw createParseFailure(
                            "unsupported field [" + member.name()
                                    + "]; expected one of [doc, script, upsert, doc_as_upsert, scripted_upsert, detect_noop, if_seq_no, if_primary_term]");
            }
        }
        if (patch != null) {
            if (script != null) {
                throw WriteParameters.createValidationFailure("can't provide both script and doc");
            }
            SourceEdit edit = new SourceEdit.PartialDocument(patch);
            return new UpdateBody(
                    edit,
                    edit.toAttributeEdit(),
                    docAsUpsert ? patch : upsert,
                    false,
                    detectNoop,
                    ifSeqNo,
                    ifPrimaryTerm);
        }
        if (script == null) {
            throw WriteParameters.createValidationFailure("script or doc is missing");
        }
        if (docAsUpsert) {
            throw WriteParameters.createValidationFailure("doc must be specified if doc_as_upsert is enabled");
        }
        return new UpdateBody(
                script, script.toAttributeEdit(), upsert, scriptedUpsert, detectNoop, ifSeqNo, ifPrimaryTerm);
    }

    /** Returns this body with an edit that stores no white space. {@link #attributeEdit} stores none anyway. */
    UpdateBody removeWhitespace() {
        return new UpdateBody(
                edit.removeWhitespace(), attributeEdit, upsert, scriptedUpsert, detectNoop, ifSeqNo, ifPrimaryTerm);
    }

    /** Returns {@code condition}, which is that of the URL or the action line, with the condition of this body. */
    WriteCondition mergeCondition(WriteCondition condition) {
        if (ifSeqNo == null && ifPrimaryTerm == null) {
            return condition;
        }
        if ((condition.ifSeqNo() != null || condition.ifPrimaryTerm() != null)
                && !(Objects.equals(ifSeqNo, condition.ifSeqNo())
                        && Objects.equals(ifPrimaryTerm, condition.ifPrimaryTerm()))) {
            throw WriteParameters.createValidationFailure(
                    "if_seq_no and if_primary_term of the body differ from those of the URL or the action line");
        }
        return new WriteCondition(
                condition.versionType(),
                condition.version(),
                ifSeqNo,
                ifPrimaryTerm,
                condition.ifMaxSeqNo(),
                condition.allowRecreate(),
                condition.exportedExternalVersion());
    }

    private static long parseLong(Member member) {
        try {
            return Long.parseLong(new String(member.copyValue(), StandardCharsets.UTF_8));
        } catch (NumberFormatException _) {
            throw createParseFailure("[" + member.name() + "] must be a 64-bit integer");
        }
    }

    private static void checkWellFormedObject(byte[] body) {
        if (!JsonMembers.startsWithObject(body)) {
            throw createParseFailure("expected a JSON object in UTF-8");
        }
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            parser.skipChildren();
            if (parser.nextToken() != null) {
                throw createParseFailure("unexpected content after the JSON object");
            }
        } catch (JacksonException e) {
            throw createParseFailure(e.getOriginalMessage());
        }
    }

    private static byte[] parseObject(Member member) {
        if (!member.isObject()) {
            throw createParseFailure("[" + member.name() + "] must be an object");
        }
        return member.copyValue();
    }

    private static boolean parseBoolean(Member member) {
        return switch (new String(member.copyValue(), StandardCharsets.UTF_8)) {
            case "true", "\"true\"" -> true;
            case "false", "\"false\"" -> false;
            default -> throw createParseFailure("[" + member.name() + "] must be true or false");
        };
    }

    private static ApiException createParseFailure(String reason) {
        return new ApiException(400, "x_content_parse_exception", "[UpdateRequest] " + reason);
    }
}
