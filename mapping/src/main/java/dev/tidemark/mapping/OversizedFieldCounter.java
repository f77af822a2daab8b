package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.lucene.index.IndexableField;

/** Counts the tokens of each field of one document separately, and collects the fields that exceed a limit. Not thread-safe. */
final class OversizedFieldCounter implements FieldCounter {
    private final Supplier<TokenCounter> counterFactory;
    private final Map<String, TokenCounter> countersByName = new HashMap<>();
    private final Set<String> oversizedNames = new TreeSet<>();

    OversizedFieldCounter(Supplier<TokenCounter> counterFactory) {
        this.counterFactory = counterFactory;
    }

    @Override
    public void accept(IndexableField field) {
        if (oversizedNames.contains(field.name())) {
            return;
        }
        try {
            countersByName
                    .computeIfAbsent(field.name(), _ -> counterFactory.get())
                    .accept(field);
        } catch (ApiException _) {
            oversizedNames.add(field.name());
        }
    }

    Set<String> getOversizedNames() {
        return oversizedNames;
    }
}
