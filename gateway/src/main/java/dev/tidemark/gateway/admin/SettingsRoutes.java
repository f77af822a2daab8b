package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Setting;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.UpdateSettingsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that read and change the run-time settings. These are in the catalog, so they are always persistent. */
public final class SettingsRoutes {
    private static final Set<String> PARAMETERS = Route.addParameters(TIMEOUT_PARAMETERS, "flat_settings");

    /** The leader parses a value on its event loop, and every catalog record holds it. */
    private static final int MAX_VALUE_LENGTH = 16_384;

    private final HomeCalls home;
    private final Map<String, Setting<?>> runtimeSettings = new TreeMap<>();

    public SettingsRoutes(HomeCalls home, List<Setting<?>> runtimeSettings) {
        this.home = home;
        runtimeSettings.forEach(setting -> this.runtimeSettings.put(setting.key(), setting));
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of("GET /_cluster/settings", Access.READ, PARAMETERS, this::getSettings),
                Route.of("PUT /_cluster/settings", Access.ADMIN, PARAMETERS, this::updateSettings)
                        .withBody());
    }

    private CompletableFuture<RestResponse> getSettings(RestRequest request) {
        boolean flat = request.getBoolean("flat_settings", false);
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenApply(response -> formatSettings(
                        Json.MAPPER.createObjectNode(),
                        response.catalog().settings().values(),
                        flat));
    }

    private CompletableFuture<RestResponse> updateSettings(RestRequest request) {
        boolean flat = request.getBoolean("flat_settings", false);
        UpdateSettingsRequest update = new UpdateSettingsRequest(new TreeMap<>(), new ArrayList<>());
        for (Map.Entry<String, JsonNode> section : request.parseBodyObject().properties()) {
            if (section.getKey().equals("persistent") && section.getValue().isObject()) {
                collectChanges("", section.getValue(), update);
            } else if (!section.getKey().equals("transient")
                    || !section.getValue().isEmpty()) {
                throw ApiException.illegalArgument(
                        "[" + section.getKey() + "] is not supported, expected the object [persistent]");
            }
        }
        if (update.values().isEmpty() && update.removedKeys().isEmpty()) {
            throw new ApiException(
                    400, "action_request_validation_exception", "Validation Failed: 1: no settings to update;");
        }
        return home.callOnce(request, update)
                .thenApply(_ -> formatSettings(
                        Json.MAPPER.createObjectNode().put("acknowledged", true), update.values(), flat));
    }

    private void collectChanges(String prefix, JsonNode object, UpdateSettingsRequest update) {
        for (Map.Entry<String, JsonNode> property : object.properties()) {
            String key = prefix + property.getKey();
            JsonNode value = property.getValue();
            Setting<?> setting = runtimeSettings.get(key);
            if (value.isObject()) {
                collectChanges(key + ".", value, update);
            } else if (setting == null) {
                throw new ApiException(
                        400,
                        "settings_exception",
                        "setting [" + key + "] cannot change at run time, expected one of " + runtimeSettings.keySet());
            } else if (value.isNull()) {
                update.removedKeys().add(key);
            } else {
                String text = value.isString() ? value.stringValue() : value.toString();
                if (text.length() > MAX_VALUE_LENGTH) {
                    throw ApiException.illegalArgument(
                            "the value of setting [" + key + "] has more than " + MAX_VALUE_LENGTH + " characters");
                }
                RestRequest.parseValue(key, text, setting.parser());
                update.values().put(key, text);
            }
        }
    }

    private static RestResponse formatSettings(ObjectNode body, Map<String, String> values, boolean flat) {
        ObjectNode persistent = body.putObject("persistent");
        values.forEach((key, value) -> {
            int nameStart = flat ? 0 : key.lastIndexOf('.') + 1;
            String parentPointer =
                    nameStart == 0 ? "" : "/" + key.substring(0, nameStart - 1).replace('.', '/');
            (nameStart == 0 ? persistent : persistent.withObject(parentPointer)).put(key.substring(nameStart), value);
        });
        body.putObject("transient");
        return RestResponse.ofJson(200, body);
    }
}
