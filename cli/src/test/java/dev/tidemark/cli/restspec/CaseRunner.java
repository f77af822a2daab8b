package dev.tidemark.cli.restspec;

import dev.tidemark.cli.restspec.SpecClient.Response;
import dev.tidemark.core.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs one YAML test. It supplies what the tests assume and Tidemark does only on request: it creates an index before
 * the first write to it, names the only written index in a search of all indexes, refreshes all indexes for a list, and passes the last write's {@code
 * _seq_no} to document reads, which are real-time in OpenSearch. {@link IndexDefinitions} adapts the definitions.
 */
public final class CaseRunner {
    private static final Map<String, Integer> STATUSES_BY_ERROR = Map.of(
            "bad_request",
            400,
            "unauthorized",
            401,
            "forbidden",
            403,
            "missing",
            404,
            "request_timeout",
            408,
            "conflict",
            409,
            "unavailable",
            503);
    private static final Set<String> REAL_TIME_APIS = Set.of("get", "get_source", "exists", "exists_source", "mget");
    private static final Set<String> SEARCH_APIS = Set.of("search", "count");
    private static final JsonNode MISSING = MissingNode.getInstance();

    private final SpecClient client;
    private final IndexDefinitions definitions = new IndexDefinitions();
    private final Set<String> createdIndexes = new HashSet<>();
    private final Set<String> writtenIndexes = new HashSet<>();
    private final Map<String, JsonNode> stash = new HashMap<>();
    private JsonNode lastBody = MISSING;
    private long lastSeqNo;

    public CaseRunner(SpecClient client) {
        this.client = client;
    }

    /** Returns the description of the first step that fails, if any. Deletes every index afterwards. */
    public Optional<String> runCase(RestSpec.TestCase testCase) throws IOException, InterruptedException {
        testCase.steps().stream().filter(step -> step.has("do")).forEach(step -> {
            String api = RestSpec.findApiName(step.get("do"));
            definitions.addCall(api, step.get("do").get(api));
        });
        try {
            for (JsonNode step : testCase.steps()) {
                String operator = step.propertyNames().iterator().next();
                executeStep(operator, step.get(operator));
            }
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of(failure.getMessage() + definitions.describeOmissions());
        } finally {
            for (String index : createdIndexes) {
                client.callApi("indices.delete", Json.MAPPER.createObjectNode().put("index", index), MISSING);
            }
        }
    }

    private void executeStep(String operator, JsonNode operand) throws IOException, InterruptedException {
        switch (operator) {
            case "skip" -> {}
            case "do" -> executeCall(substituteStash(operand));
            case "set" -> operand.forEachEntry((path, name) -> stash.put("$" + name.asString(), findValue(path)));
            case "is_true", "is_false" -> {
                JsonNode actual = findValue(operand.asString());
                boolean isTrue = actual.isContainer() || !actual.asString("").matches("(?i)|false|0");
                checkCondition(isTrue == operator.equals("is_true"), operator + " " + operand + ", but got " + actual);
            }
            default ->
                operand.forEachEntry((path, expected) -> {
                    JsonNode actual = findValue(path);
                    checkCondition(
                            compareValues(operator, actual, substituteStash(expected)),
                            operator + " " + path + " " + expected + ", but got " + actual);
                });
        }
    }

    private void executeCall(JsonNode action) throws IOException, InterruptedException {
        String api = RestSpec.findApiName(action);
        ObjectNode arguments = action.get(api) instanceof ObjectNode object ? object : Json.MAPPER.createObjectNode();
        String expectedError = action.path("catch").asString("");
        createAssumedIndexes(api, arguments);
        if (SEARCH_APIS.contains(api)
                && writtenIndexes.size() == 1
                && RestSpec.listValues(arguments.path("index")).stream().allMatch("_all"::equals)) {
            arguments.put("index", writtenIndexes.iterator().next());
        }
        if (api.equals("indices.create") && expectedError.isEmpty()) {
            definitions.omitUnsupportedParts(arguments.path("index").asString(), arguments.path("body"));
        }
        if (api.equals("indices.refresh")
                && RestSpec.listValues(arguments.path("index")).size() > 1) {
            arguments.remove("index");
        }
        if (REAL_TIME_APIS.contains(api)) {
            arguments.put("min_watermark", lastSeqNo).put("freshness_timeout", "1m");
        }
        Response response;
        try {
            response = sendCall(api, arguments, action.path("headers"));
        } catch (IllegalArgumentException e) {
            checkCondition(expectedError.equals("param"), e.getMessage());
            return;
        }
        lastBody = response.body();
        lastBody.findValues("_seq_no").forEach(seqNo -> lastSeqNo = Math.max(lastSeqNo, seqNo.asLong(0)));
        int status = response.status();
        boolean isExpected = switch (expectedError) {
            case "" ->
                status < 400
                        || (status == 404 && lastBody.isBoolean())
                        || RestSpec.listValues(arguments.path("ignore")).contains(Integer.toString(status));
            case "request" -> status >= 400 && !STATUSES_BY_ERROR.containsValue(status);
            // OpenSearch's own runner refuses an undefined parameter before it sends the request.
            case "param" -> status == 400;
            default ->
                expectedError.startsWith("/")
                        ? status >= 400 && matchesPattern(expectedError, 0, formatError(lastBody))
                        : status == STATUSES_BY_ERROR.get(expectedError);
        };
        checkCondition(
                isExpected, api + " expected [" + expectedError + "], but got " + status + " " + formatError(lastBody));
    }

    private void createAssumedIndexes(String api, ObjectNode arguments) throws IOException, InterruptedException {
        IndexDefinitions writes = new IndexDefinitions();
        writes.addCall(api, arguments);
        for (String index : writes.listIndexes()) {
            writtenIndexes.add(index);
            if (!createdIndexes.contains(index)) {
                sendCall("indices.create", Json.MAPPER.createObjectNode().put("index", index), MISSING);
            }
        }
    }

    private Response sendCall(String api, ObjectNode arguments, JsonNode headers)
            throws IOException, InterruptedException {
        if (!api.equals("indices.create")) {
            return client.callApi(api, arguments, headers);
        }
        String index = arguments.path("index").asString("");
        if (arguments.path("body").isNull()) {
            arguments.remove("body");
        }
        definitions.completeCreateBody(index, arguments.withObjectProperty("body"));
        Response response = client.callApi(api, arguments, headers);
        if (response.status() == 200) {
            createdIndexes.add(index);
        }
        return response;
    }

    /** Resolves a dotted path in the last response. A backslash escapes a dot. */
    private JsonNode findValue(String path) {
        JsonNode value = lastBody;
        for (String escapedKey : path.split("(?<!\\\\)\\.", -1)) {
            String key =
                    stash.containsKey(escapedKey) ? stash.get(escapedKey).asString() : escapedKey.replace("\\.", ".");
            if (key.equals("_arbitrary_key_")) {
                value = Json.MAPPER.valueToTree(
                        value.propertyNames().stream().findFirst().orElse(""));
            } else if (value.isArray() && key.matches("\\d+")) {
                value = value.path(Integer.parseInt(key));
            } else if (!key.isEmpty() && !key.equals("$body")) {
                value = value.path(key);
            }
        }
        return value;
    }

    /** Returns a copy in which each {@code $name} is the value that a {@code set} step has stored. */
    private JsonNode substituteStash(JsonNode value) {
        if (value.isObject()) {
            ObjectNode copy = Json.MAPPER.createObjectNode();
            value.forEachEntry((name, child) -> copy.set(name, substituteStash(child)));
            return copy;
        }
        if (value.isArray()) {
            return Json.MAPPER
                    .createArrayNode()
                    .addAll(value.valueStream().map(this::substituteStash).toList());
        }
        return value.isString() ? stash.getOrDefault(value.asString(), value) : value;
    }

    private static boolean compareValues(String operator, JsonNode actual, JsonNode expected) {
        int order = Double.compare(actual.asDouble(0), expected.asDouble(0));
        return switch (operator) {
            case "match" ->
                expected.asString("").strip().matches("(?s)/.+/")
                        ? actual.isString()
                                && matchesPattern(expected.asString().strip(), Pattern.COMMENTS, actual.asString())
                        : areEqual(actual, expected);
            case "contains" ->
                actual.valueStream()
                        .anyMatch(element -> expected.isObject()
                                ? expected.propertyStream()
                                        .allMatch(entry -> areEqual(element.path(entry.getKey()), entry.getValue()))
                                : areEqual(element, expected));
            case "length" ->
                !actual.isMissingNode()
                        && (actual.isString() ? actual.asString().length() : actual.size()) == expected.asInt();
            case "gt" -> actual.isNumber() && order > 0;
            case "gte" -> actual.isNumber() && order >= 0;
            case "lt" -> actual.isNumber() && order < 0;
            case "lte" -> actual.isNumber() && order <= 0;
            default -> throw new IllegalStateException("unknown operator [" + operator + "]");
        };
    }

    private static boolean areEqual(JsonNode actual, JsonNode expected) {
        return expected.isNull()
                ? actual.isNull() || actual.isMissingNode()
                : actual.equals(
                        (left, right) -> left.isNumber() && right.isNumber()
                                ? left.asDecimal().compareTo(right.asDecimal())
                                : Boolean.compare(true, left.equals(right)),
                        expected);
    }

    private static boolean matchesPattern(String delimitedPattern, int flags, String text) {
        return Pattern.compile(delimitedPattern.substring(1, delimitedPattern.length() - 1), flags)
                .matcher(text)
                .find();
    }

    /** The patterns of the tests expect the text of a Java map, in which strings have no quotes or escapes. */
    private static String formatError(JsonNode body) {
        return body.has("error")
                ? Json.MAPPER.treeToValue(body.get("error"), Object.class).toString()
                : body.toString();
    }

    private static void checkCondition(boolean condition, String failureDescription) {
        if (!condition) {
            throw new AssertionError(failureDescription);
        }
    }
}
