package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.home.write.UpdateScript.Operator;
import dev.tidemark.home.write.UpdateScript.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the subset of Painless that assigns and increments fields. Any other script causes an {@link ApiException} of status 400. */
final class ScriptParser {
    /** Each statement copies the source, on the sequencer's thread if its document is frequently written. */
    private static final int MAX_STATEMENT_COUNT = 32;

    private static final int MAX_SOURCE_LENGTH = 65_535;

    /** Each further use of a parameter copies its value, so a small request could take 32 times its size. */
    private static final int MAX_REPEATED_PARAMETER_BYTES = 1 << 20;

    private static final int MAX_QUOTED_LENGTH = 40;
    private static final byte[] ONE = {'1'};

    /** Group 1 is a JSON literal. Painless allows a type suffix after a number. */
    private static final Pattern UNQUOTED_LITERAL = Pattern.compile(
            "(true|false|null|-?(?:0|[1-9]\\d{0,99})(?:\\.\\d{1,100})?(?:[eE][+-]?\\d{1,3})?)(?:(?<=\\d)[lLfFdD])?");

    private final String text;
    private final Map<String, Member> parameters;
    private final Set<String> usedParameterNames = new HashSet<>();
    private int repeatedParameterBytes;
    private int offset;

    private ScriptParser(String text, Map<String, Member> parameters) {
        this.text = text;
        this.parameters = parameters;
    }

    /** {@code script} is a string, or an object with {@code source}, and optionally {@code lang} and {@code params}. */
    static UpdateScript parseScript(Member script) {
        if (!script.isObject()) {
            return new ScriptParser(decodeString(script), Map.of()).parseStatements();
        }
        String text = null;
        Map<String, Member> parameters = Map.of();
        for (Member member : JsonMembers.splitObject(script.json(), script.valueStart())) {
            switch (member.name()) {
                case "source", "inline" -> text = decodeString(member);
                case "lang" -> {
                    if (!decodeString(member).equals("painless")) {
                        throw createFailure("[lang] must be [painless], got [" + decodeString(member) + "]");
                    }
                }
                case "params" -> {
                    if (!member.isObject()) {
                        throw createFailure("[params] must be an object");
                    }
                    parameters = JsonMembers.indexObject(member.json(), member.valueStart());
                }
                default ->
                    throw createFailure(
                            "unsupported field [" + member.name() + "]; expected one of [source, lang, params]");
            }
        }
        if (text == null) {
            throw createFailure("[source] is missing");
        }
        return new ScriptParser(text, parameters).parseStatements();
    }

    private static String decodeString(Member member) {
        if (!member.isString()) {
            throw createFailure("[" + member.name() + "] must be a string");
        }
        return member.decodeString();
    }

    private UpdateScript parseStatements() {
        if (text.length() > MAX_SOURCE_LENGTH) {
            throw createFailure("[source] has more than " + MAX_SOURCE_LENGTH + " characters");
        }
        List<Statement> statements = new ArrayList<>();
        do {
            if (statements.size() == MAX_STATEMENT_COUNT) {
                throw createFailure("[source] has more than " + MAX_STATEMENT_COUNT + " statements");
            }
            statements.add(parseStatement());
            if (hasToken()) {
                expectToken(";");
            }
        } while (hasToken());
        return new UpdateScript(statements);
    }

    private Statement parseStatement() {
        expectToken("ctx._source");
        List<String> keys = new ArrayList<>();
        do {
            keys.add(parseKey());
        } while (peekToken(".") || peekToken("["));
        if (acceptToken("++")) {
            return new Statement(keys, Operator.ADD, ONE);
        } else if (acceptToken("--")) {
            return new Statement(keys, Operator.SUBTRACT, ONE);
        } else if (acceptToken("+=")) {
            return new Statement(keys, Operator.ADD, parseNumber(keys));
        } else if (acceptToken("-=")) {
            return new Statement(keys, Operator.SUBTRACT, parseNumber(keys));
        } else if (acceptToken("=")) {
            return new Statement(keys, Operator.ASSIGN, parseValue());
        }
        throw createSyntaxFailure("one of [=, +=, -=, ++, --]");
    }

    /** Parses {@code .name} or {@code ['name']}. */
    private String parseKey() {
        if (acceptToken("[")) {
            String key = parseString();
            expectToken("]");
            return key;
        }
        expectToken(".");
        if (!hasToken() || !Character.isJavaIdentifierStart(text.charAt(offset))) {
            throw createSyntaxFailure("a name");
        }
        int start = offset;
        while (offset < text.length() && Character.isJavaIdentifierPart(text.charAt(offset))) {
            offset++;
        }
        return text.substring(start, offset);
    }

    private byte[] parseNumber(List<String> keys) {
        int start = offset;
        byte[] value = parseValue();
        if (!JsonMembers.wrapRoot(value).isNumber()) {
            throw createFailure("the operand [" + text.substring(start, offset).strip() + "] of field ["
                    + String.join(".", keys) + "] is not a number");
        }
        return value;
    }

    /** Returns a literal or a parameter as JSON. */
    private byte[] parseValue() {
        if (acceptToken("params")) {
            String name = parseKey();
            Member parameter = parameters.get(name);
            if (parameter == null) {
                throw createFailure("[params] has no [" + name + "]");
            }
            repeatedParameterBytes += usedParameterNames.add(name) ? 0 : parameter.end() - parameter.valueStart();
            if (repeatedParameterBytes > MAX_REPEATED_PARAMETER_BYTES) {
                throw createFailure(
                        "the repeated uses of [params] have more than " + MAX_REPEATED_PARAMETER_BYTES + " bytes");
            }
            return parameter.copyValue();
        }
        if (peekString()) {
            return Json.MAPPER.writeValueAsBytes(parseString());
        }
        Matcher literal = UNQUOTED_LITERAL.matcher(text).region(offset, text.length());
        if (!literal.lookingAt()) {
            throw createSyntaxFailure("a literal or [params.NAME]");
        }
        offset = literal.end();
        return literal.group(1).getBytes(UTF_8);
    }

    /** In Painless, a backslash escapes only itself and the string's quote. */
    private String parseString() {
        if (!peekString()) {
            throw createSyntaxFailure("a string");
        }
        String quote = text.substring(offset, ++offset);
        StringBuilder value = new StringBuilder();
        while (offset < text.length() && !text.startsWith(quote, offset)) {
            if (text.charAt(offset) == '\\') {
                offset++;
                if (!text.startsWith(quote, offset) && !text.startsWith("\\", offset)) {
                    throw createSyntaxFailure("[" + quote + "] or [\\] after a backslash");
                }
            }
            value.append(text.charAt(offset++));
        }
        expectToken(quote);
        return value.toString();
    }

    private boolean peekString() {
        return peekToken("'") || peekToken("\"");
    }

    /** Skips white space, and returns whether any text follows it. */
    private boolean hasToken() {
        while (offset < text.length() && Character.isWhitespace(text.charAt(offset))) {
            offset++;
        }
        return offset < text.length();
    }

    private boolean peekToken(String token) {
        return hasToken() && text.startsWith(token, offset);
    }

    private boolean acceptToken(String token) {
        boolean found = peekToken(token);
        offset += found ? token.length() : 0;
        return found;
    }

    private void expectToken(String token) {
        if (!acceptToken(token)) {
            throw createSyntaxFailure("[" + token + "]");
        }
    }

    private ApiException createSyntaxFailure(String expected) {
        return createFailure("expected " + expected + " at offset " + offset + ", got ["
                + text.substring(offset, Math.min(text.length(), offset + MAX_QUOTED_LENGTH))
                + "]; the supported statements are [ctx._source.FIELD] with [= V], [+= V], [-= V], [++] or [--],"
                + " where V is a literal or [params.NAME]");
    }

    private static ApiException createFailure(String problem) {
        return ApiException.illegalArgument("invalid [script]: " + problem);
    }
}
