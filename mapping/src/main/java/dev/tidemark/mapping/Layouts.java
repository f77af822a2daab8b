package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts between the API's {@code settings} and {@code mappings} and a {@link Layout}. */
public final class Layouts {
    private static final int MAX_SHARD_COUNT = 1024;
    private static final int MAX_REPLICA_COUNT = 1024;
    private static final int MAX_SETTING_DEPTH = 5;

    /** OpenSearch's settings that cannot change an answer. They are accepted, and not stored. */
    private static final Pattern IGNORED_SETTINGS =
            Pattern.compile("refresh_interval|number_of_routing_shards|priority|knn|knn\\.algo_param\\.ef_search"
                    + "|analysis\\.filter\\.[^.]+\\.updateable"
                    + "|max_(ngram_diff|shingle_diff|result_window)|mapping\\.\\w+\\.limit|write\\.wait_for_active_shards"
                    + "|(translog|merge|store|unassigned|soft_deletes|search\\.idle)\\..+|(queries|requests)\\.cache\\.enabled?"
                    + "|indexing\\.slowlog\\..+|search\\.slowlog\\.(?!threshold\\.query\\.(warn|info)$).+"
                    + "|uuid|creation_date|provided_name|version\\.created|replication\\.type");

    private Layouts() {}

    /**
     * Validates the body of a create-index or rebuild request. What it omits is kept from {@code previous}: the
     * mappings as a whole, and each setting by itself, where {@code sort} and each analysis component count as one
     * setting. A null setting returns to its default.
     */
    public static Layout parseLayout(JsonNode body, @Nullable Layout previous, Settings clusterSettings) {
        return parseLayout(body, previous, clusterSettings, Layout.CURRENT_INDEXING_VERSION);
    }

    public static Layout parseLayout(
            JsonNode body, @Nullable Layout previous, Settings clusterSettings, int indexingVersion) {
        JsonObjectReader request = new JsonObjectReader(
                body.isMissingNode() ? Json.MAPPER.createObjectNode() : body, "index definition", "parse_exception");
        ObjectNode changes = Json.MAPPER.createObjectNode();
        DefinitionLimits.checkExpandedPaths(body.path("settings"));
        request.listProperties("settings").forEach(entry -> expandSetting(entry.getKey(), entry.getValue(), changes));
        JsonNode mappings = request.findNode("mappings");
        request.rejectUnreadKeys();

        ObjectNode settings = previous == null ? Json.MAPPER.createObjectNode() : parseObject(previous.settingsJson());
        mergeSettings(settings, changes, "");
        JsonObjectReader reader = new JsonObjectReader(settings, "index settings", "settings_exception");
        int shardCount = reader.getInt(
                "number_of_shards", clusterSettings.get(CoreSettings.DEFAULT_SHARD_COUNT), 1, MAX_SHARD_COUNT);
        int replicaCount = readReplicaCount(reader, clusterSettings);
        boolean allowRecreate = DeletedIdPolicy.readPolicy(reader).explicitRecreate();
        DeletedRetention.readRetention(reader);
        SlowLogThresholds.readThresholds(reader.findNode(SlowLogThresholds.ROOT_KEY));
        reader.getChoice(
                "codec", "default", "lz4", "lucene_default", "best_compression", "zlib", "zstd", "zstd_no_dict");
        reader.findNode("sort");
        reader.findNode("analysis");
        reader.rejectUnreadKeys();
        settings.put("number_of_shards", Integer.toString(shardCount));
        settings.put("number_of_replicas", Integer.toString(replicaCount));
        sortProperties(settings);

        String previousJson = previous == null ? "{}" : previous.mappingsJson();
        ObjectNode normalizedMappings = mappings == null
                ? parseObject(previousJson)
                : MappingParser.normalizeMappings(mappings, clusterSettings.get(CoreSettings.MAX_NESTING_DEPTH));
        DefinitionLimits.checkDefinition(settings, normalizedMappings);
        String mappingsJson = mappings == null ? previousJson : normalizedMappings.toString();
        Layout layout =
                new Layout(shardCount, replicaCount, allowRecreate, settings.toString(), mappingsJson, indexingVersion);
        // UTF-8 cannot represent one, so the other nodes would receive a different layout.
        if (!UnicodeUtil.validUTF16String(layout.settingsJson() + mappingsJson)) {
            throw ApiException.illegalArgument("the index definition contains an unpaired surrogate");
        }
        AnalysisBudget.callLimited("the index definition", () -> Schema.of(layout));
        return layout;
    }

    /** Validates the body of {@code PUT /{index}/_settings}, and returns the changes for {@link #updateSettings}. */
    public static String parseSettingChanges(ObjectNode body, Settings clusterSettings) {
        JsonNode root = body.size() == 1 && body.path("settings").isObject() ? body.path("settings") : body;
        ObjectNode changes = Json.MAPPER.createObjectNode();
        DefinitionLimits.checkExpandedPaths(root);
        root.properties().forEach(entry -> expandSetting(entry.getKey(), entry.getValue(), changes));
        JsonObjectReader reader = new JsonObjectReader(changes, "index settings", "illegal_argument_exception");
        if (changes.has("number_of_replicas")) {
            changes.put("number_of_replicas", Integer.toString(readReplicaCount(reader, clusterSettings)));
        }
        DeletedIdPolicy.readPolicy(reader);
        DeletedRetention.readRetention(reader);
        SlowLogThresholds.readThresholds(reader.findNode(SlowLogThresholds.ROOT_KEY));
        reader.listProperties("analysis");
        if (root.isEmpty() || !reader.listUnreadKeys().isEmpty()) {
            throw ApiException.illegalArgument(
                    "expected [index.analysis], [index.number_of_replicas], [index.deleted_retention], [index.allow_recreate] or "
                            + "[index.skip_writes_to_deleted], got " + reader.listUnreadKeys()
                            + "; other settings change only by a rebuild: POST /{index}/_rebuild");
        }
        return changes.toString();
    }

    public static Layout updateSettings(Layout layout, String changesJson) {
        ObjectNode settings = parseObject(layout.settingsJson());
        mergeSettings(settings, parseObject(changesJson), "");
        JsonObjectReader reader = new JsonObjectReader(settings, "index settings", "settings_exception");
        return new Layout(
                layout.shardCount(),
                reader.getInt("number_of_replicas", layout.replicaCount(), 0, MAX_REPLICA_COUNT),
                DeletedIdPolicy.readPolicy(reader).explicitRecreate(),
                settings.toString(),
                layout.mappingsJson(),
                layout.indexingVersion());
    }

    /** Applies changes of {@code analysis} from {@link #parseSettingChanges}. A component without a {@code type} keeps its other parameters. */
    static Layout updateDefinition(
            Layout layout, JsonNode analysisChanges, ObjectNode mappings, Settings clusterSettings) {
        JsonNode existing = parseObject(layout.settingsJson()).path("analysis");
        ObjectNode body = Json.MAPPER.createObjectNode().set("mappings", mappings);
        if (analysisChanges.deepCopy() instanceof ObjectNode analysis) {
            analysis.forEachEntry((kind, components) -> components.forEachEntry((name, component) -> {
                if (component instanceof ObjectNode parameters && !parameters.has("type")) {
                    existing.path(kind).path(name).forEachEntry(parameters::putIfAbsent);
                }
            }));
            body.putObject("settings").set("analysis", analysis);
        }
        return parseLayout(body, layout, clusterSettings, layout.indexingVersion());
    }

    private static int readReplicaCount(JsonObjectReader reader, Settings clusterSettings) {
        return reader.getInt(
                "number_of_replicas", clusterSettings.get(CoreSettings.DEFAULT_REPLICA_COUNT), 0, MAX_REPLICA_COUNT);
    }

    /** Returns the value of {@code settings} in {@code GET /{index}}. */
    public static ObjectNode renderSettings(Layout layout) {
        return Json.MAPPER.createObjectNode().set("index", parseObject(layout.settingsJson()));
    }

    /** Returns the value of {@code mappings} in {@code GET /{index}}. */
    public static ObjectNode renderMappings(Layout layout) {
        return parseObject(layout.mappingsJson());
    }

    static ObjectNode parseObject(String json) {
        return (ObjectNode) Json.MAPPER.readTree(json);
    }

    /** Adds the setting to {@code root} in nested form, without the {@code index.} prefix, with string values. */
    private static void expandSetting(String key, JsonNode value, ObjectNode root) {
        DefinitionLimits.checkPath(key);
        if (value.isObject()) {
            value.properties().forEach(entry -> expandSetting(key + "." + entry.getKey(), entry.getValue(), root));
            return;
        }
        String name = key.replaceFirst("^index\\.", "");
        boolean isLiftedBlock = name.startsWith("blocks.") && value.asString("").equals("false");
        if (isLiftedBlock || IGNORED_SETTINGS.matcher(name).matches()) {
            return;
        }
        if (name.startsWith("search.")
                ? !name.startsWith("search.slowlog.")
                : name.equals("search") && !value.isNull()) {
            throw ApiException.illegalArgument("unknown setting [index." + name + "]");
        }
        String[] path = name.split("\\.", MAX_SETTING_DEPTH);
        ObjectNode parent = root;
        for (int i = 0; i < path.length; i++) {
            JsonNode existing = parent.get(path[i]);
            if (existing != null && (i == path.length - 1 || !existing.isObject())) {
                throw ApiException.illegalArgument("setting [" + key + "] is defined more than once");
            }
            if (i < path.length - 1) {
                parent = parent.withObjectProperty(path[i]);
            }
        }
        parent.set(path[path.length - 1], convertToStrings(value));
    }

    private static JsonNode convertToStrings(JsonNode value) {
        if (value.isArray()) {
            ArrayNode strings = Json.MAPPER.createArrayNode();
            value.forEach(element -> strings.add(convertToStrings(element)));
            return strings;
        }
        return value.isNull() || value.isObject() ? value : Json.MAPPER.stringNode(value.asString());
    }

    private static void mergeSettings(ObjectNode settings, JsonNode changes, String prefix) {
        for (Map.Entry<String, JsonNode> change : changes.properties()) {
            String key = change.getKey();
            if (change.getValue().isNull()) {
                settings.remove(key);
            } else if (change.getValue().isObject() && (prefix + key).matches("analysis(\\.[^.]*)?")) {
                mergeSettings(settings.withObjectProperty(key), change.getValue(), prefix + key + ".");
            } else if (change.getValue().isObject() && (prefix + key + ".").startsWith("search.")) {
                mergeSettings(settings.withObjectProperty(key), change.getValue(), prefix + key + ".");
                if (settings.path(key).isEmpty()) {
                    settings.remove(key);
                }
            } else if (change.getValue() instanceof ObjectNode parameters) {
                replaceCompoundSetting(settings, key, parameters);
            } else {
                settings.set(key, change.getValue());
            }
        }
        sortProperties(settings);
    }

    /** Replaces {@code sort} or an analysis component. If all {@code parameters} are null, it only removes those. */
    private static void replaceCompoundSetting(ObjectNode settings, String key, ObjectNode parameters) {
        ObjectNode replacement = parameters.deepCopy().removeNulls();
        if (replacement.isEmpty() && !parameters.has("field") && settings.get(key) instanceof ObjectNode existing) {
            replacement = existing.without(parameters.propertyNames());
        }
        if (replacement.isEmpty()) {
            settings.remove(key);
        } else {
            settings.set(key, replacement);
        }
    }

    static void sortProperties(ObjectNode object) {
        Map<String, JsonNode> sorted = new TreeMap<>();
        object.forEachEntry(sorted::put);
        object.removeAll().setAll(sorted);
    }
}
