package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class SourceMergerTest {
    private static final List<String> STRINGS =
            List.of("", "a", "é}", "\"", "\\", "], {\n", "0123456789\"0123456\\", "\\\"");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a":1.10,"b":1e400,"p":1} | {"p":2.50}      | {"a":1.10,"b":1e400,"p":2.50} | true
            {"a":"\\u00e9"}            | {"b":null}      | {"a":"\\u00e9","b":null}      | true
            {"o":{"x":1},"z":0}        | {"o":{"y":2}}   | {"o":{"x":1,"y":2},"z":0}     | true
            {"a":[1,2]}                | {"a":[3]}       | {"a":[3]}                     | true
            {"a":1}                    | {"\\u0061":2}   | {"a":2}                       | true
            {"a":1}                    | {"a":"1"}       | {"a":"1"}                     | true
            {"a":0}                    | {"a":-0}        | {"a":-0}                      | true
            {"a":1.0}                  | {"a":1.00}      | {"a":1.00}                    | true
            {"a":[{"b":0.1}]}          | {"a":[{"b":0.10000000000000000001}]} | {"a":[{"b":0.10000000000000000001}]} | true
            {"a":[{"b":"é","c":1}]}    | {"a":[{"c":1,"b":"\\u00e9"}]} | {"a":[{"c":1,"b":"\\u00e9"}]} | false
            {"a":[1,2]}                | {"a":[1, 2]}    | {"a":[1, 2]}                  | false
            {"o":{"x":1}}              | {"o":{}}        | {"o":{"x":1}}                 | false
            { "a": 1 , "o": { } }      | {"a":2,"b":3}   | { "a": 2 , "o": { },"b":3 }   | true
            { }                        | { }             | { }                           | false
            """)
    void keepsLiteralsAndOrder(String source, String patch, String expected, boolean changed) {
        SourceMerger.Merged merged = SourceMerger.mergeSource(
                source.getBytes(UTF_8),
                patch.getBytes(UTF_8),
                MappedPath.UNMAPPED,
                Integer.MAX_VALUE,
                UnmappedPrefixes.Policy.ofVisibleMembers(() -> false));

        assertThat(new String(merged.source(), UTF_8)).isEqualTo(expected);
        assertThat(merged.changed()).isEqualTo(changed);
    }

    @Property
    void matchesMergeOfTrees(@ForAll long seed, @ForAll boolean indented) {
        Random random = new Random(seed);
        ObjectNode source = generateObject(random, 3);
        ObjectNode patch = generateObject(random, 3);
        ObjectNode expected = mergeTrees(source.deepCopy(), patch);

        SourceMerger.Merged merged = SourceMerger.mergeSource(
                (indented ? " " + source.toPrettyString() : source.toString()).getBytes(UTF_8),
                (indented ? patch.toPrettyString() : patch.toString()).getBytes(UTF_8),
                MappedPath.UNMAPPED,
                Integer.MAX_VALUE,
                UnmappedPrefixes.Policy.ofVisibleMembers(() -> false));

        assertThat(Json.MAPPER.readTree(merged.source())).hasToString(expected.toString());
        assertThat(merged.changed()).isEqualTo(!expected.equals(source));
    }

    private static ObjectNode mergeTrees(ObjectNode target, ObjectNode patch) {
        patch.forEachEntry((name, value) -> target.set(
                name,
                target.get(name) instanceof ObjectNode existing && value instanceof ObjectNode object
                        ? mergeTrees(existing, object)
                        : value));
        return target;
    }

    private static ObjectNode generateObject(Random random, int depth) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (int count = random.nextInt(5); count > 0; count--) {
            object.set(STRINGS.get(random.nextInt(STRINGS.size())), generateValue(random, depth - 1));
        }
        return object;
    }

    private static JsonNode generateValue(Random random, int depth) {
        ArrayNode array = Json.MAPPER.createArrayNode();
        return switch (random.nextInt(depth <= 0 ? 3 : 6)) {
            case 0 -> array.numberNode(random.nextInt(2));
            case 1 -> array.stringNode(STRINGS.get(random.nextInt(STRINGS.size())));
            case 2 -> array.nullNode();
            case 3 -> array.add(generateValue(random, depth - 1)).add(generateValue(random, depth - 1));
            default -> generateObject(random, depth);
        };
    }
}
