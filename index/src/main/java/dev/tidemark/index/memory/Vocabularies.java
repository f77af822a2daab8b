package dev.tidemark.index.memory;

import java.util.HashMap;
import java.util.Map;

/** The {@link Vocabulary} of each text field, which consecutive segments of one writer share. Not thread-safe. */
public final class Vocabularies {
    private final ArrayAllocator allocator = new ArrayAllocator();
    private final Map<String, Vocabulary> fields = new HashMap<>();

    public long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    Vocabulary getVocabulary(String fieldName) {
        return fields.computeIfAbsent(fieldName, _ -> new Vocabulary(allocator));
    }
}
