package dev.tidemark.cli.differential;

import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Seeded choices, and the construction of JSON with optional properties. */
public final class RandomJson {
    private static final Object ABSENT = new Object();

    private final Random random;

    public RandomJson(long seed) {
        random = new Random(seed);
    }

    /** Returns an object of alternating keys and values, without the values that {@link #maybe} omitted. */
    public static ObjectNode createObject(Object... keysAndValues) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (int i = 0; i < keysAndValues.length; i += 2) {
            if (!ABSENT.equals(keysAndValues[i + 1])) {
                object.set((String) keysAndValues[i], Json.MAPPER.<JsonNode>valueToTree(keysAndValues[i + 1]));
            }
        }
        return object;
    }

    public Object maybe(int percent, Object value) {
        return nextInt(100) < percent ? value : ABSENT;
    }

    public int nextInt(int bound) {
        return random.nextInt(bound);
    }

    /** Returns an integer below {@code bound}, where small ones are the most frequent. */
    int nextSkewedInt(int bound) {
        return nextInt(nextInt(bound) + 1);
    }

    @SafeVarargs
    public final <T> T pickOne(T... choices) {
        return choices[nextInt(choices.length)];
    }

    <T> T pickElement(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    /** Returns true with a probability of {@code percent}. */
    boolean nextBoolean(int percent) {
        return nextInt(100) < percent;
    }

    public <T> List<T> createList(int minSize, int maxSize, Supplier<T> element) {
        List<T> list = new ArrayList<>();
        for (int size = minSize + nextInt(maxSize - minSize + 1); list.size() < size; ) {
            list.add(element.get());
        }
        return list;
    }
}
