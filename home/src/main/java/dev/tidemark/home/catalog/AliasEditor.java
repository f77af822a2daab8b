package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Changes the aliases of a catalog. An alias names one index, and no index has an alias's name. */
public final class AliasEditor {
    private static final int MAX_ALIASES_PER_INDEX = 32;

    private AliasEditor() {}

    /** Returns the catalog at {@code seqNo}, or {@code catalog} itself if nothing changes. */
    public static Catalog applyActions(Catalog catalog, long seqNo, List<UpdateAliasesRequest.Action> actions) {
        UpdateAliasesRequest.checkLimits(actions);

        Map<Long, Set<String>> aliasesByIndexId = new HashMap<>();
        Function<IndexMetadata, Set<String>> aliases =
                index -> aliasesByIndexId.computeIfAbsent(index.id(), _ -> new TreeSet<>(index.aliases()));
        Map<Long, Map<String, Boolean>> writeFlagsByIndexId = new HashMap<>();
        Function<IndexMetadata, Map<String, Boolean>> writeFlags =
                index -> writeFlagsByIndexId.computeIfAbsent(index.id(), _ -> new HashMap<>(index.writeFlagsByAlias()));
        List<String> missingAliases = new ArrayList<>();
        for (UpdateAliasesRequest.Action action : actions) {
            if (action.addition()) {
                IndexNames.checkName(action.alias());
                IndexMetadata index = catalog.getConcreteIndex(action.indexName());
                aliases.apply(index).add(action.alias());
                writeFlags.apply(index).compute(action.alias(), (_, _) -> action.writeFlag());
            } else {
                Optional<IndexMetadata> index = action.indexName().equals("*")
                        ? catalog.findIndex(action.alias())
                        : Optional.of(catalog.getConcreteIndex(action.indexName()));
                if (action.alias().contains("*") || action.alias().equals("_all")) {
                    throw ApiException.illegalArgument(
                            "a removal must name its alias; got the pattern [" + action.alias() + "]");
                }
                if (index.isEmpty() || !aliases.apply(index.get()).remove(action.alias())) {
                    missingAliases.add(action.alias());
                } else {
                    writeFlags.apply(index.get()).remove(action.alias());
                }
            }
        }
        // As in OpenSearch, so that one request moves an alias or creates it.
        if (!actions.isEmpty() && missingAliases.size() == actions.size()) {
            throw new ApiException(404, "aliases_not_found_exception", "aliases " + missingAliases + " missing");
        }
        List<IndexMetadata> indexes = catalog.indexes().stream()
                .map(index -> index.withAliases(List.copyOf(aliases.apply(index)), writeFlags.apply(index), seqNo))
                .toList();
        checkAliases(indexes);
        return indexes.equals(catalog.indexes())
                ? catalog
                : catalog.withSeqNo(seqNo).withIndexes(indexes);
    }

    private static void checkAliases(List<IndexMetadata> indexes) {
        Set<String> names = indexes.stream().map(IndexMetadata::name).collect(Collectors.toCollection(HashSet::new));
        for (IndexMetadata index : indexes) {
            if (index.aliases().size() > MAX_ALIASES_PER_INDEX) {
                throw ApiException.illegalArgument(
                        "index [" + index.name() + "] would have more than " + MAX_ALIASES_PER_INDEX + " aliases");
            }
            for (String alias : index.aliases()) {
                if (!names.add(alias)) {
                    throw new ApiException(
                            400,
                            "invalid_alias_name_exception",
                            "[" + alias
                                    + "] already names an index; to move an alias, remove and add it in one [_aliases] request");
                }
            }
        }
    }
}
