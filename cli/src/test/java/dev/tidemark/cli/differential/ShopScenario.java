package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;

/**
 * Replays requests in the form that one shop system sends, from {@code differential/shops}. A step has a {@code request}, and a {@code body}
 * or the {@code lines} of a bulk. OpenSearch must accept each. With {@code refusal}, Tidemark must answer 400 with that text. A step with
 * {@code copy_mapping_of} adds to that index the fields that OpenSearch has mapped dynamically, {@code except} one that it names.
 */
public final class ShopScenario {
    public static final List<String> NAMES = List.of("searchkick", "magento", "shopware");

    private ShopScenario() {}

    public static void compareSteps(ServerPair servers, String name) throws IOException {
        for (JsonNode step : Json.MAPPER.readTree(FixedComparison.readResource("shops/" + name + ".json"))) {
            if (step.has("copy_mapping_of")) {
                String path = "/" + step.get("copy_mapping_of").asString() + "/_mapping";
                JsonNode mappings = ServerPair.sendRequest(servers.oracle(), "GET " + path, "")
                        .requireJson()
                        .findValue("mappings");
                JsonNode existing = ServerPair.sendRequest(servers.tidemark(), "GET " + path, "")
                        .requireJson()
                        .findValue("mappings");
                servers.compareRequest(
                        name,
                        "PUT " + path + "?timeout=2m",
                        createObject(
                                "properties",
                                mappings.withObjectProperty("properties")
                                        .without(existing.path("properties").propertyNames())
                                        .without(step.path("except").asString(""))));
            } else {
                compareStep(servers, name, step);
            }
        }
    }

    private static void compareStep(ServerPair servers, String name, JsonNode step) throws IOException {
        String requestLine = step.get("request").asString();
        if (!requestLine.contains("/_search") && !requestLine.startsWith("GET")) {
            requestLine +=
                    (requestLine.contains("?") ? "&" : "?") + (requestLine.contains("/_refresh") ? "" : "timeout=2m");
        }
        StringBuilder body = new StringBuilder(step.path("body").toString());
        step.path("lines").forEach(line -> body.append(line).append('\n'));
        RestResponse expected = ServerPair.sendRequest(servers.oracle(), requestLine, body);
        RestResponse actual = ServerPair.sendRequest(servers.tidemark(), requestLine, body);
        if (expected.requireJson().path("errors").asBoolean(false)
                || expected.parseJson().at("/hits/total/value").asInt(1) == 0) {
            throw new IOException("expected hits and no failed item for " + step + ", but " + expected.describe());
        }
        if (!step.has("refusal")) {
            servers.compareResponses(name, step.toString(), expected, actual, UnaryOperator.identity());
        } else if (actual.status() != 400
                || !actual.describe().contains(step.get("refusal").asString())) {
            servers.report().addDifference(actual.describe() + " <- " + step);
        }
    }
}
