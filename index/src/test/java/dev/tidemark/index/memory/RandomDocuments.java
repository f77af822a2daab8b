package dev.tidemark.index.memory;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.Layouts;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded documents with every kind of Lucene field that a mapping produces: missing, single and repeated. */
public final class RandomDocuments {
    public static final long INDEX_ID = 1;
    public static final Layout LAYOUT = Layouts.parseLayout(Json.MAPPER.readTree("""
            {"settings": {"number_of_shards": 1, "sort.field": ["keyword", "number"], "sort.order": ["asc", "desc"]},
             "mappings": {"properties": {
               "text": {"type": "text"},
               "english": {"type": "text", "analyzer": "english"},
               "frequencies": {"type": "text", "index_options": "freqs", "norms": false},
               "docs": {"type": "text", "index_options": "docs"},
               "keyword": {"type": "keyword"},
               "scored": {"type": "keyword", "index_options": "freqs", "norms": true, "doc_values": false},
               "number": {"type": "long"},
               "unindexed": {"type": "double", "index": false},
               "indexed": {"type": "integer", "doc_values": false},
               "flag": {"type": "boolean"},
               "point": {"type": "geo_point"}}}}"""), null, Settings.DEFAULTS);

    private final Random random;

    public RandomDocuments(Random random) {
        this.random = random;
    }

    public DocumentRecord.Put createPut(long seqNo, String id) {
        Map<String, Object> source = new LinkedHashMap<>();
        Stream.of("text", "english", "frequencies", "docs").forEach(name -> addValues(source, name, this::createText));
        Stream.of("keyword", "scored").forEach(name -> addValues(source, name, this::createWord));
        Stream.of("number", "unindexed", "indexed")
                .forEach(name -> addValues(source, name, () -> random.nextInt(-50, 50)));
        addValues(source, "flag", random::nextBoolean);
        addValues(source, "point", () -> random.nextInt(-90, 90) + "," + random.nextInt(-180, 180));
        return new DocumentRecord.Put(seqNo, INDEX_ID, id, seqNo, Json.MAPPER.writeValueAsBytes(source));
    }

    private void addValues(Map<String, Object> source, String name, Supplier<Object> values) {
        source.put(name, Stream.generate(values).limit(random.nextInt(4)).toList());
    }

    private String createText() {
        return Stream.generate(this::createWord).limit(random.nextInt(12)).collect(Collectors.joining(" "));
    }

    private String createWord() {
        return switch (random.nextInt(8)) {
            case 0 -> "the";
            case 1 -> "";
            case 2 -> "Größe" + random.nextInt(5);
            default -> "w" + random.nextInt(1 + random.nextInt(400));
        };
    }
}
