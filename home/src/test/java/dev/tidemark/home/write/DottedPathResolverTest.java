package dev.tidemark.home.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class DottedPathResolverTest {
    private static final Set<String> FIELD_PATHS = Set.of("g", "a.g");
    private static final Set<String> MAPPED_PATHS = Set.of("g", "a", "a.a", "a.g");

    /** Each geo point is a field in only one generation, and {@code g} is an object in the other. */
    private static final MappedPath ROOT_PATH = MappedPath.createRoot(List.of(
            createSchema("{'g':{'type':'geo_point'},'a.a':{'enabled':false}}"),
            createSchema("{'g':{'type':'object'},'a.g':{'type':'geo_point'}}")));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a":{"s":1,"t":1.0}}          | {"a.s":2}               | {"a":{"s":2,"t":1.0}}          | true
            {"a.s":1,"z":{ "y": 0 }}       | {"a":{"s":2}}           | {"a.s":2,"z":{ "y": 0 }}       | true
            {"a.s":1}                      | {"a":{"s":2,"t":3}}     | {"a.s":2,"a":{"t":3}}          | true
            {"a":{"b.c":1}}                | {"a.b":{"c":2}}         | {"a":{"b.c":2}}                | true
            {"a":{"s":1}}                  | {"a\\u002es":2}         | {"a":{"s":2}}                  | true
            {"a":{ "s": 1 }}               | {"a.t":2}               | {"a":{ "s": 1 },"a.t":2}       | true
            # Several spellings at once
            {"a":{"s":1},"a.s":2}          | {"a.s":2}               | {"a.s":2}                      | true
            {"a":{"s":1},"a.s":2}          | {"a":{"s":3}}           | {"a":{"s":3}}                  | true
            {"a":{"b.c":1},"a.b":{"c":2}}  | {"a.b.c":3}             | {"a":{"b.c":3}}                | true
            {"a.s":1}                      | {"a":{"s":2},"a.s":3}   | {"a.s":3,"a":{"s":2}}          | true
            # Nulls and arrays
            {"a":{"s":1}}                  | {"a.s":null}            | {"a":{"s":null}}               | true
            {"a.s":1,"a.t":1,"ab":1}       | {"a":null}              | {"ab":1,"a":null}              | true
            {"u.s":1}                      | {"u":[2]}               | {"u.s":1,"u":[2]}              | true
            {"u.s":1}                      | {"u":[{"s":2},{"s":3}]} | {"u":[{"s":2},{"s":3}]}        | true
            {"a.s":1}                      | {"a":[{"t":2}]}         | {"a":[{"t":2}]}                | true
            {"a":[{"s":1,"t":1},{"s":1}]}  | {"a.s":2}               | {"a":[{"t":1},{}],"a.s":2}     | true
            {"a.b":[{"s":1,"t":1}]}        | {"a":{"b":{"s":2}}}     | {"a":{"b":{"s":2}}}            | true
            # An unmapped path beside a longer key
            {"u.s":1}                      | {"u":null,"u.s":null}   | {"u.s":null,"u":null}          | true
            {"u.s":1}                      | {"u":null,"u.s":1}      | {"u.s":1,"u":null}             | true
            {"u":1,"u.s":1}                | {"u":null}              | {"u":null,"u.s":1}             | true
            {"u":null,"u.s":1}             | {"u":null}              | {"u":null,"u.s":1}             | false
            {"u":null,"u.s":1}             | {"u.t":2}               | {"u":null,"u.s":1,"u.t":2}     | true
            {"9.5":1}                      | {"9":null}              | {"9.5":1,"9":null}             | true
            {"9":null}                     | {"9.5":1}               | {"9":null,"9.5":1}             | true
            {"u.s":1}                      | {"u":[{"t":2}]}         | {"u.s":1,"u":[{"t":2}]}        | true
            {"u":null}                     | {"u.s":1,"u.t":[2]}     | {"u":null,"u.s":1,"u.t":[2]}   | true
            {"u":[],"u.s":null}            | {"u.s":1}               | {"u":[],"u.s":1}               | true
            {"a":{"u":null}}               | {"a.u.s":1}             | {"a":{"u":null},"a.u.s":1}     | true
            {"a":{"u":null}}               | {"a":{"u.s":1}}         | {"a":{"u":null,"u.s":1}}       | true
            {"u.v":null}                   | {"u.v.s":1}             | {"u.v":null,"u.v.s":1}         | true
            # A disabled object
            {"a":{"a":{"s":1}}}            | {"a.a.s":2}             | {"a":{"a":{"s":2}}}            | true
            {"a.a":{"v1.1":1}}             | {"a.a":{"v1":[2]}}      | {"a.a":{"v1.1":1,"v1":[2]}}    | true
            # Fields
            {"g":{"lat":1,"lon":2}}        | {"g":{"geohash":"u"}}   | {"g":{"geohash":"u"}}          | true
            {"a":{"g":{"lat":1,"lon":2}}}  | {"a.g":{"geohash":"u"}} | {"a":{"g":{"geohash":"u"}}}    | true
            {"g.lat":1,"g.lon":2}          | {"g":"3,4"}             | {"g":"3,4"}                    | true
            # No change
            {"g":{"lat":1,"lon":2}}        | {"g":{"lon":2,"lat":1}} | {"g":{"lon":2,"lat":1}}        | false
            {"a":{"s":1}}                  | {"a.s":1}               | {"a":{"s":1}}                  | false
            {"a.s":1}                      | {"a":{"s":1}}           | {"a.s":1}                      | false
            {"a.s":1}                      | {"a":{}}                | {"a.s":1}                      | false
            """)
    void replacesValuesUnderEverySpelling(String source, String patch, String expected, boolean changed) {
        SourceMerger.Merged merged = mergeSource(source, patch);

        assertThat(new String(merged.source(), UTF_8)).isEqualTo(expected);
        assertThat(merged.changed()).isEqualTo(changed);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"u.s":1}                  | {"u":null}            | cannot clear the unmapped [u]
            {"u.s":1}                  | {"u":[]}              | cannot clear the unmapped [u]
            {"u":{"t":1},"u.s":1}      | {"u":null}            | cannot clear the unmapped [u]
            {"u.s":1,"u.t":1}          | {"u":null,"u.s":null} | cannot clear the unmapped [u]
            {"a":[{"u":1,"u.s":1}]}    | {"a.u":null}          | cannot clear the unmapped [a.u]
            """)
    void refusesToPutAClearedPathBesideAValueThatMayBeBelowIt(String source, String patch, String expectedReason) {
        assertThatThrownBy(() -> mergeSource(source, patch)).hasMessageContaining(expectedReason);
    }

    @Test
    void refusesAPartOfAPointThatIsStoredInAnArrayOfObjects() {
        assertThatThrownBy(() -> mergeSource("{\"a\":[{\"g\":{\"lat\":1,\"lon\":2}}]}", "{\"a.g\":{\"lat\":3}}"))
                .hasMessageContaining("cannot update only [lat] of the geo point [a.g]");
    }

    @Test
    @Timeout(20)
    void mergesLongAndNumerousDottedKeys() {
        String prefix = "u.".repeat(20_000) + "u";
        String members = IntStream.range(0, 50_000)
                .mapToObj(index -> "\"k." + index + "\":0")
                .collect(Collectors.joining(","));
        String source = "{\"u\":{\"" + prefix + "\":{" + members + "}}}";
        String patch = "{\"u." + prefix + "\":{" + members.replace(":0", ":1") + "}}";

        assertThat(mergeSource(source, patch).source())
                .isEqualTo(source.replace(":0", ":1").getBytes(UTF_8));
    }

    @Property(tries = 20_000, seed = "1")
    void matchesMergeOfFlattenedDocuments(@ForAll long seed, @ForAll boolean indented) {
        Random random = new Random(seed);
        checkMerge(generateObject(random, "", 3), generateObject(random, "", 3), indented);
    }

    /** A refusal must have its exact cause. The pair is then merged without that check, or with a complete point. */
    private static void checkMerge(ObjectNode source, ObjectNode patch, boolean indented) {
        List<Entry> patchEntries = flattenDocument(patch, List.of());
        List<Entry> expected = flattenDocument(source, patchEntries);
        expected.addAll(patchEntries);

        List<Entry> storedEntries = flattenDocument(source, List.of());
        List<Entry> remainingEntries = flattenDocument(source, patchEntries);
        List<Entry> clearedPrefixes = patchEntries.stream()
                .filter(entry -> entry.isCleared() && !MAPPED_PATHS.contains(entry.path))
                .filter(entry -> listValues(remainingEntries).stream()
                        .anyMatch(value -> value.startsWith(entry.path + ".") && !value.endsWith("=null")))
                .toList();

        AtomicBoolean refusesClear = new AtomicBoolean();
        SourceMerger.Merged merged;
        try {
            merged = mergeSource(
                    indented ? " " + source.toPrettyString() + "\n" : source.toString(),
                    indented ? patch.toPrettyString() : patch.toString(),
                    () -> {
                        refusesClear.set(true);
                        return true;
                    });
        } catch (ApiException e) {
            Entry partialPoint = patchEntries.stream()
                    .filter(entry ->
                            e.getReason().matches("cannot update only .* of the geo point \\[" + entry.path + "].*")
                                    && storedEntries.stream().anyMatch(entry::damagesPoint))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(source + " + " + patch + ": " + e.getReason()));
            ((ObjectNode) partialPoint.value).put("geohash", 0);
            checkMerge(source, patch, indented);
            return;
        }
        if (refusesClear.get()) {
            assertThat(clearedPrefixes).as("refused: " + source + " + " + patch).isNotEmpty();
            assertThatThrownBy(() -> mergeSource(source.toString(), patch.toString()))
                    .hasMessageStartingWith("cannot clear");
        }

        JsonNode actual = Json.MAPPER.readTree(merged.source());
        String description = source + " + " + patch + " = " + actual;
        assertThat(listValues(flattenDocument(actual, List.of())))
                .as(description)
                .isEqualTo(listValues(expected));
        assertThat(clearedPrefixes)
                .as("not refused: " + description)
                .allMatch(prefix -> refusesClear.get() || prefix.mayBeIndependent(storedEntries, patchEntries));
        assertThat(merged.changed()).as(description).isEqualTo(!actual.equals(source));
        boolean hasOverlappingEntries = patchEntries.stream()
                .anyMatch(entry -> patchEntries.stream()
                                .filter(other -> other.replacesEntry(entry))
                                .count()
                        > (entry.isMergedObject() ? 0 : 1));
        if (!hasOverlappingEntries) {
            assertThat(mergeSource(actual.toString(), patch.toString(), refusesClear::get)
                            .changed())
                    .as("repeated: " + description)
                    .isFalse();
        }
    }

    /** A member with its full path. */
    private record Entry(String path, JsonNode value, boolean isInArray) {
        /** Returns whether this entry of the patch is a part of a point that cannot merge into {@code stored}. */
        boolean damagesPoint(Entry stored) {
            if (!FIELD_PATHS.contains(path) || !isMergedObject() || !stored.path.equals(path)) {
                return false;
            }
            boolean lacksKeys = stored.value.isObject()
                    ? stored.value.has("geohash")
                            && !stored.value.propertyNames().containsAll(value.propertyNames())
                    : !stored.value.isNull();
            return lacksKeys || (stored.isInArray && !isInArray);
        }

        boolean isMergedObject() {
            return value.isObject() && !(FIELD_PATHS.contains(path) && value.has("geohash"));
        }

        boolean isCleared() {
            return value.isNull() || (value.isArray() && value.isEmpty());
        }

        /** Returns whether the source has another value than an object at this path, or the patch a further value at or below it. */
        boolean mayBeIndependent(List<Entry> storedEntries, List<Entry> patchEntries) {
            return storedEntries.stream().anyMatch(stored -> stored.path.equals(path) && !stored.value.isObject())
                    || patchEntries.stream()
                            .anyMatch(other ->
                                    other.path.equals(path) ? !other.isCleared() : other.path.startsWith(path + "."));
        }

        /** The reference rule. This entry is in the patch. */
        boolean replacesEntry(Entry stored) {
            if (isMergedObject()) {
                return stored.path.equals(path) && !stored.value.isObject();
            }
            return stored.path.equals(path) || (stored.path.startsWith(path + ".") && MAPPED_PATHS.contains(path));
        }
    }

    /** Returns the entries of {@code document} that none of {@code patchEntries} replaces. */
    private static List<Entry> flattenDocument(JsonNode document, List<Entry> patchEntries) {
        List<Entry> entries = new ArrayList<>();
        addEntries("", document, false, patchEntries, entries);
        return entries;
    }

    private static void addEntries(
            String prefix, JsonNode node, boolean isInArray, List<Entry> patchEntries, List<Entry> entries) {
        if (node.isArray()) {
            node.forEach(element -> addEntries(prefix, element, true, patchEntries, entries));
        }
        node.forEachEntry((name, value) -> {
            Entry entry = new Entry(prefix + name, value, isInArray);
            if (patchEntries.stream().noneMatch(patchEntry -> patchEntry.replacesEntry(entry))) {
                entries.add(entry);
                addEntries(entry.path + ".", value, isInArray, patchEntries, entries);
            }
        });
    }

    /** Returns every scalar and null with its path. */
    private static List<String> listValues(List<Entry> entries) {
        List<String> values = new ArrayList<>();
        entries.forEach(entry -> addValues(entry.path, entry.value, values));
        return values.stream().sorted().toList();
    }

    private static void addValues(String path, JsonNode value, List<String> values) {
        if (value.isArray()) {
            value.forEach(element -> addValues(path, element, values));
        } else if (!value.isObject()) {
            values.add(path + "=" + value);
        }
    }

    /** Omits the keys that continue into a field, which no mapping accepts. */
    private static ObjectNode generateObject(Random random, String prefix, int depth) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (int count = random.nextInt(5); count > 0; count--) {
            String path = prefix + "aaug".charAt(random.nextInt(4));
            while (!FIELD_PATHS.contains(path) && random.nextInt(5) < 2) {
                path += "." + "aaug".charAt(random.nextInt(4));
            }
            object.set(path.substring(prefix.length()), generateValue(random, path + ".", depth - 1));
        }
        return object;
    }

    private static JsonNode generateValue(Random random, String prefix, int depth) {
        ArrayNode array = Json.MAPPER.createArrayNode();
        return switch (random.nextInt(depth <= 0 ? 3 : 10)) {
            case 0, 1 -> array.numberNode(random.nextInt(4));
            case 2 -> array.nullNode();
            case 3 -> array.add(generateValue(random, prefix, depth - 1)).add(generateValue(random, prefix, depth));
            case 4 -> generateObject(random, prefix, depth).put("geohash", random.nextInt(4));
            default -> generateObject(random, prefix, depth);
        };
    }

    private static SourceMerger.Merged mergeSource(String source, String patch) {
        return mergeSource(source, patch, () -> false);
    }

    private static SourceMerger.Merged mergeSource(String source, String patch, BooleanSupplier skipsClearCheck) {
        return SourceMerger.mergeSource(
                source.getBytes(UTF_8),
                patch.getBytes(UTF_8),
                ROOT_PATH,
                Integer.MAX_VALUE,
                UnmappedPrefixes.Policy.ofVisibleMembers(skipsClearCheck));
    }

    private static Schema createSchema(String properties) {
        JsonNode body = Json.MAPPER.readTree(("{'mappings':{'properties':" + properties + "}}").replace('\'', '"'));
        return Schema.of(Layouts.parseLayout(body, null, new Settings(Map.of())));
    }
}
