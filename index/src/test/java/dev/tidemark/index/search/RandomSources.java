package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.HashRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Random puts, attribute updates and deletes with a value for each field of {@link RandomDefinitions}, and the documents that they leave. */
final class RandomSources {
    private static final List<String> WORDS =
            List.of("red", "Red", "the", "chair", "chairs", "running", "oak-table", "café", "lamp's", "of", "x1");

    private final Random random;
    private final int idCount;
    private final boolean hasRareValues;
    private final Map<String, Document> documentsById = new LinkedHashMap<>();
    private long seqNo;

    /** {@code patch} has the changes since the content position of {@code put}. */
    private record Document(Put put, AttributePatch patch) {}

    /** With {@code hasRareValues}, a few documents have an unmapped field, or a size that most mappings cannot index. */
    RandomSources(Random random, int idCount, boolean hasRareValues) {
        this.random = random;
        this.idCount = idCount;
        this.hasRareValues = hasRareValues;
    }

    /** Returns an instance with the same documents, whose writes do not affect this one. */
    RandomSources copySources() {
        RandomSources copy = new RandomSources(random, idCount, hasRareValues);
        copy.documentsById.putAll(documentsById);
        copy.seqNo = seqNo;
        return copy;
    }

    List<Put> listDocuments(HashRange range) {
        return documentsById.values().stream()
                .map(Document::put)
                .filter(put -> range.contains(HashRange.hashId(put.id())))
                .toList();
    }

    List<DocumentRecord> createWrites(int writeCount) {
        return Stream.generate(() -> createWrite("id" + random.nextInt(idCount)))
                .limit(writeCount)
                .toList();
    }

    private DocumentRecord createWrite(String id) {
        Document current = documentsById.get(id);
        long version = current == null ? 1 : current.put().version() + 1;
        int percent = random.nextInt(100);
        seqNo++;
        if (current != null && percent < 15) {
            documentsById.remove(id);
            return new DocumentRecord.Delete(seqNo, 1, id, version);
        }
        if (current != null && percent < 80) {
            return createUpdate(current, version);
        }
        Put put = new Put(seqNo, 1, id, version, Json.MAPPER.writeValueAsBytes(createSource()));
        documentsById.put(id, new Document(put, AttributePatch.EMPTY));
        return put;
    }

    /** A replica indexes the document again if the field is no attribute of its definition. */
    private DocumentRecord createUpdate(Document current, long version) {
        Put previous = current.put();
        ObjectNode source = (ObjectNode) Json.MAPPER.readTree(previous.source());
        String name = List.of("price", "price", "views", "views", "rank", "created", "sizes")
                .get(random.nextInt(7));
        if (source.path(name).isNumber()) {
            source.put(name, 1 + random.nextInt(100));
        }
        byte[] bytes = Json.MAPPER.writeValueAsBytes(source);
        AttributePatch patch = current.patch()
                .mergePatch(Objects.requireNonNull(AttributePatch.derivePatch(previous.source(), bytes)));
        ExternalVersion external = ExternalVersion.ofLastWrite(version);
        Put put = new Put(seqNo, 1, previous.id(), version, external, previous.contentSeqNo(), bytes);
        documentsById.put(previous.id(), new Document(put, patch));
        return new DocumentRecord.Update(seqNo, 1, previous.id(), version, external, previous.contentSeqNo(), patch);
    }

    private Map<String, Object> createSource() {
        Map<String, Object> source = new LinkedHashMap<>();
        source.put("title", createText(6));
        // With a large gap, the positions of the longest arrays exceed 16 bits.
        source.put("body", createValues(random.nextInt(60) == 0 ? 150 : 3, () -> createText(20)));
        source.put("tags", createValues(3, () -> random.nextInt(9) == 0 ? null : createText(1)));
        source.put("price", random.nextInt(400) / 4.0);
        source.put("views", random.nextInt(1000));
        source.put("sizes", createValues(3, () -> random.nextInt(9) == 0 ? null : random.nextInt(-9, 10)));
        source.put("created", 1000 + random.nextInt(50));
        source.put("sold", random.nextBoolean());
        source.put("location", createValues(2, () -> random.nextInt(-80, 80) + "," + random.nextInt(-170, 170)));
        source.put("rank", 1 + random.nextInt(50));
        source.put("vector", List.of(1 + random.nextInt(9), random.nextInt(9), random.nextInt(9)));
        source.put("seller", createObject("name", "rating"));
        source.put("offers", createValues(3, () -> createObject("note", "cost")));
        source.put("reviews", createValues(2, () -> Map.of("note", createText(4))));
        source.keySet().removeIf(_ -> random.nextInt(8) == 0);
        if (hasRareValues && random.nextInt(40) == 0) {
            source.put("extra", createText(2));
        }
        if (hasRareValues && random.nextInt(40) == 0) {
            source.put("sizes", List.of(3, 1000));
        }
        return source;
    }

    private Map<String, Object> createObject(String textName, String numberName) {
        Map<String, Object> object = new LinkedHashMap<>();
        object.put(textName, createText(3));
        object.put(numberName, random.nextInt(10));
        object.keySet().removeIf(_ -> random.nextInt(5) == 0);
        return object;
    }

    /** Returns one value, or a list of up to {@code maxCount}. */
    private Object createValues(int maxCount, Supplier<Object> generator) {
        return random.nextBoolean()
                ? generator.get()
                : Stream.generate(generator).limit(random.nextInt(maxCount + 1)).toList();
    }

    private String createText(int maxWordCount) {
        return Stream.generate(() ->
                        random.nextInt(4) == 0 ? "w" + random.nextInt(300) : WORDS.get(random.nextInt(WORDS.size())))
                .limit(1 + random.nextInt(maxWordCount))
                .collect(Collectors.joining(" "));
    }
}
