package dev.tidemark.cli.restspec;

import dev.tidemark.core.Json;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The API definitions and YAML tests in OpenSearch's {@code rest-api-spec} artifact, for Tidemark's endpoints.
 *
 * @param apis the definitions by API name
 */
public record RestSpec(Map<String, JsonNode> apis, List<TestCase> cases) {
    private static final List<String> API_NAMES = List.of("""
            bulk cluster.get_settings cluster.health cluster.put_settings count create delete exists exists_source get
            get_source index indices.create indices.delete indices.exists indices.get indices.get_mapping
            indices.get_settings indices.refresh info mget msearch ping search update""".split("\\s+"));
    private static final List<String> OTHER_DIRECTORIES = List.of("indices.sort", "range", "search.aggregation");
    private static final int[] API_VERSION = {3, 5, 0};

    /** The runner has one node, so it ignores {@code node_selector}; it also ignores allowed warnings. */
    private static final Set<String> RUNNER_FEATURES = Set.of(
            "allowed_warnings",
            "arbitrary_key",
            "contains",
            "default_shards",
            "headers",
            "node_selector",
            "stash_in_path");

    /** One test, with the steps of its file's setup first. Each step is an object with one property. */
    public record TestCase(String file, String title, List<JsonNode> steps) {
        public String getName() {
            return file + ": " + title;
        }

        /** Returns whether the test's own {@code skip} excludes this API version or this runner. */
        public boolean isSkipped() {
            return steps.stream()
                    .map(step -> step.path("skip"))
                    .anyMatch(skip -> coversApiVersion(skip.path("version").asString(""))
                            || !RUNNER_FEATURES.containsAll(listValues(skip.path("features"))));
        }

        public boolean callsOnlySupportedApis() {
            return steps.stream().filter(step -> step.has("do")).allMatch(step -> findApiName(step.get("do")) != null);
        }
    }

    public static RestSpec readFromClassPath() throws IOException, URISyntaxException {
        RestSpec spec = new RestSpec(new HashMap<>(), new ArrayList<>());
        try (FileSystem jar = FileSystems.newFileSystem(
                RestSpec.class.getResource("/rest-api-spec/api/index.json").toURI(), Map.of())) {
            for (String name : API_NAMES) {
                byte[] definition = Files.readAllBytes(jar.getPath("/rest-api-spec/api", name + ".json"));
                spec.apis.put(name, Json.MAPPER.readTree(definition).required(name));
            }
            try (Stream<Path> paths = Files.walk(jar.getPath("/rest-api-spec/test"))) {
                for (Path file : paths.filter(path -> path.toString().endsWith(".yml"))
                        .sorted()
                        .toList()) {
                    String directory = file.getParent().getFileName().toString();
                    if (API_NAMES.contains(directory) || OTHER_DIRECTORIES.contains(directory)) {
                        spec.addCases(directory + "/" + file.getFileName(), Files.readString(file));
                    }
                }
            }
        }
        return spec;
    }

    /** Omits {@code routing} from the writes of a shared setup, and the teardown: the runner deletes every index. */
    private void addCases(String file, String yaml) {
        List<JsonNode> sections = new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(yaml)
                .readAll();
        List<JsonNode> setup = sections.stream()
                .flatMap(section -> section.path("setup").valueStream())
                .toList();
        for (JsonNode step : setup) {
            if (step.at("/do/index") instanceof ObjectNode write) {
                write.remove("routing");
            }
        }
        for (JsonNode section : sections) {
            section.forEachEntry((title, steps) -> {
                if (!title.equals("setup") && !title.equals("teardown")) {
                    cases.add(new TestCase(
                            file,
                            title.strip(),
                            Stream.concat(setup.stream(), steps.valueStream()).toList()));
                }
            });
        }
    }

    /** Returns the API that a {@code do} step calls, or null if Tidemark lacks it. */
    static String findApiName(JsonNode action) {
        return API_NAMES.stream().filter(action::has).findFirst().orElse(null);
    }

    /** Returns the elements of an array, or the comma-separated parts of a scalar. */
    static List<String> listValues(JsonNode value) {
        if (value.isArray()) {
            return value.valueStream().map(JsonNode::asString).toList();
        }
        return value.isMissingNode() ? List.of() : List.of(value.asString().split(",\\s*"));
    }

    private static boolean coversApiVersion(String ranges) {
        return ranges.strip().equals("all")
                || Stream.of(ranges.split(","))
                        .map(range -> range.split("-", -1))
                        .anyMatch(bounds ->
                                bounds.length == 2 && compareToApi(bounds[0]) <= 0 && compareToApi(bounds[1]) >= 0);
    }

    /** An empty bound is open, so it compares as equal. */
    private static int compareToApi(String version) {
        return version.isBlank()
                ? 0
                : Arrays.compare(
                        Stream.of(version.strip().split("\\."))
                                .mapToInt(Integer::parseInt)
                                .toArray(),
                        API_VERSION);
    }
}
