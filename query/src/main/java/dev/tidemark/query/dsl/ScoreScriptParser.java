package dev.tidemark.query.dsl;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.Schema;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.text.ParseException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.expressions.Expression;
import org.apache.lucene.expressions.js.JavascriptCompiler;
import tools.jackson.databind.JsonNode;

/**
 * Compiles a score script with Lucene's expressions. Their grammar has no loop, assignment or allocation, and calls only
 * {@link #FUNCTIONS}, so the length of a script bounds its time per document.
 */
final class ScoreScriptParser {
    private static final int MAX_SOURCE_LENGTH = 4096;
    private static final int MAX_NESTING_DEPTH = 128;
    private static final int MAX_CACHED_COUNT = 512;

    private static final Pattern FIELD_VARIABLE = Pattern.compile("doc\\['([^']+)'](.*)");
    private static final Pattern PARAMETER_VARIABLE = Pattern.compile("params(?:\\.(\\w+)|\\['([^']+)'])");
    private static final Pattern STATEMENT_SYNTAX = Pattern.compile("^return\\b|;$");
    private static final Map<String, MethodHandle> FUNCTIONS = createFunctions();

    /** Each expression is a hidden class, which is unloaded after its eviction. */
    private static final Cache<String, Expression> EXPRESSIONS = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build();

    private ScoreScriptParser() {}

    static ScoreScript parseScript(JsonNode script, Schema schema, QueryBudget budget) {
        JsonObjectReader reader = new JsonObjectReader(
                script.isString() ? JsonQueries.createQuery("source", script) : script, "script", "parsing_exception");
        reader.getChoice("lang", "painless", "expression");
        reader.listProperties("params");
        reader.findNode("source");
        reader.rejectUnreadKeys();
        String source = reader.getString("source");
        if (source.length() > MAX_SOURCE_LENGTH) {
            throw createError("[source] has " + source.length() + " characters; the maximum is " + MAX_SOURCE_LENGTH);
        }
        budget.addScript();
        Expression expression = EXPRESSIONS.get(source, ScoreScriptParser::compileSource);
        return new ScoreScript(
                expression,
                Stream.of(expression.variables)
                        .map(name -> resolveVariable(name, script.path("params"), schema))
                        .toList());
    }

    /** Returns the fields that {@code script} reads. {@link #parseScript} must have accepted it. */
    static List<String> listFieldNames(JsonNode script) {
        String source = (script.isString() ? script : script.path("source")).asString();
        return Stream.of(EXPRESSIONS.get(source, ScoreScriptParser::compileSource).variables)
                .map(FIELD_VARIABLE::matcher)
                .filter(Matcher::matches)
                .map(field -> field.group(1))
                .toList();
    }

    private static Expression compileSource(String source) {
        try {
            return JavascriptCompiler.compile(
                    STATEMENT_SYNTAX.matcher(source.strip()).replaceAll(""), FUNCTIONS, MAX_NESTING_DEPTH);
        } catch (ParseException | IllegalArgumentException | IllegalStateException e) {
            throw createError("[source] must be one arithmetic expression: " + e.getMessage());
        }
    }

    private static ScoreScript.Variable resolveVariable(String name, JsonNode parameters, Schema schema) {
        Matcher field = FIELD_VARIABLE.matcher(name);
        if (field.matches()) {
            return resolveField(field.group(1), field.group(2), schema);
        }
        return switch (name) {
            case "_score" -> new ScoreScript.QueryScore();
            case "Math.E" -> new ScoreScript.Constant(Math.E);
            case "Math.PI" -> new ScoreScript.Constant(Math.PI);
            default -> resolveParameter(name, parameters);
        };
    }

    private static ScoreScript.Variable resolveParameter(String name, JsonNode parameters) {
        Matcher prefixed = PARAMETER_VARIABLE.matcher(name);
        JsonNode value = parameters.path(
                prefixed.matches() ? Objects.requireNonNullElse(prefixed.group(1), prefixed.group(2)) : name);
        if (value.isBoolean()) {
            return new ScoreScript.Constant(value.asBoolean() ? 1 : 0);
        }
        if (!value.isNumber()) {
            throw createError("variable [" + name + "] is not _score, doc['FIELD'].value or a number in [params]");
        }
        return new ScoreScript.Constant(value.numberValue().doubleValue());
    }

    private static ScoreScript.Variable resolveField(String fieldName, String member, Schema schema) {
        if (!(schema.resolveField(fieldName) instanceof NumericMapping field) || !field.hasDocValues()) {
            throw createError("field [" + fieldName + "] is not a number, date or boolean with doc values");
        }
        return switch (member) {
            case "", ".value", ".getValue()", ".value.millis", ".value.toEpochMilli()" ->
                new ScoreScript.FieldValue(fieldName, field.getType());
            case ".length", ".size()" -> new ScoreScript.ValueCount(fieldName);
            case ".empty", ".isEmpty()" -> new ScoreScript.EmptyFlag(fieldName);
            default ->
                throw createError(
                        "field [" + fieldName + "] has no member [" + member + "]; expected .value, .size() or .empty");
        };
    }

    private static ApiException createError(String problem) {
        return new ApiException(400, "script_exception", "invalid score script: " + problem);
    }

    /** Returns the functions of OpenSearch's language {@code expression}, and the arithmetic ones of Painless. */
    private static Map<String, MethodHandle> createFunctions() {
        Map<String, MethodHandle> functions = new HashMap<>(JavascriptCompiler.DEFAULT_FUNCTIONS);
        for (String name :
                "abs acos asin atan cbrt ceil cos cosh exp expm1 floor log log10 log1p rint signum sin sinh sqrt tan tanh"
                        .split(" ", -1)) {
            functions.put("Math." + name, findFunction(Math.class, name, 1));
        }
        for (String name : List.of("atan2", "hypot", "max", "min", "pow")) {
            functions.put("Math." + name, findFunction(Math.class, name, 2));
        }
        functions.put("saturation", findFunction(RankFeature.class, "computeSaturation", 2));
        functions.put("sigmoid", findFunction(RankFeature.class, "computeSigmoid", 3));
        return Map.copyOf(functions);
    }

    private static MethodHandle findFunction(Class<?> owner, String name, int parameterCount) {
        try {
            return MethodHandles.lookup()
                    .findStatic(
                            owner,
                            name,
                            MethodType.methodType(double.class, Collections.nCopies(parameterCount, double.class)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("no function [" + name + "] in " + owner, e);
        }
    }
}
