package dev.tidemark.core.config;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * A value in a YAML file. Every accessor throws an {@link IllegalArgumentException} that names the file, the line and
 * the key.
 */
record YamlValue(String fileName, int line, String keyPath, Node node) {
    static YamlValue parseDocument(String fileName, String text) {
        try {
            Node root = new Compose(LoadSettings.builder().setLabel(fileName).build())
                    .composeString(text)
                    .orElseThrow(() -> new IllegalArgumentException(fileName + ": the file is empty"));
            return new YamlValue(fileName, getLine(root), "", root);
        } catch (YamlEngineException e) {
            throw new IllegalArgumentException(fileName + ": invalid YAML: " + e.getMessage(), e);
        }
    }

    IllegalArgumentException createError(String message) {
        return new IllegalArgumentException(
                fileName + ":" + line + ": " + (keyPath.isEmpty() ? "" : "[" + keyPath + "]: ") + message);
    }

    boolean isMapping() {
        return node instanceof MappingNode;
    }

    boolean isEmpty() {
        return node instanceof ScalarNode scalar && scalar.getValue().isEmpty();
    }

    /** {@code parser} throws {@link IllegalArgumentException} for a malformed value. */
    <T> T parseScalar(Function<String, T> parser) {
        if (!(node instanceof ScalarNode scalar)) {
            throw createError("expected a single value");
        }
        try {
            return parser.apply(scalar.getValue());
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    List<YamlValue> listItems() {
        if (!(node instanceof SequenceNode sequence)) {
            throw createError("expected a list");
        }
        List<YamlValue> items = new ArrayList<>();
        for (Node item : sequence.getValue()) {
            items.add(new YamlValue(fileName, getLine(item), keyPath + "." + items.size(), item));
        }
        return items;
    }

    Map<String, YamlValue> listEntries() {
        Map<String, YamlValue> entries = new LinkedHashMap<>();
        if (node instanceof MappingNode mapping) {
            for (NodeTuple tuple : mapping.getValue()) {
                int keyLine = getLine(tuple.getKeyNode());
                String key = new YamlValue(fileName, keyLine, keyPath, tuple.getKeyNode()).parseScalar(text -> text);
                YamlValue value = new YamlValue(
                        fileName, keyLine, keyPath.isEmpty() ? key : keyPath + "." + key, tuple.getValueNode());
                if (entries.put(key, value) != null) {
                    throw value.createError("duplicate key");
                }
            }
        } else if (!isEmpty()) {
            throw createError("expected a mapping");
        }
        return entries;
    }

    void rejectUnknownKeys(List<String> knownKeys) {
        listEntries().forEach((key, value) -> {
            if (!knownKeys.contains(key)) {
                throw value.createError("unknown key; expected one of " + knownKeys);
            }
        });
    }

    Optional<YamlValue> findEntry(String key) {
        return Optional.ofNullable(listEntries().get(key));
    }

    YamlValue getEntry(String key) {
        return findEntry(key).orElseThrow(() -> createError("missing key [" + key + "]"));
    }

    private static int getLine(Node node) {
        return node.getStartMark().map(mark -> mark.getLine() + 1).orElse(0);
    }
}
