package dev.tidemark.home.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The indexes and limits that writes are checked against under one catalog. Thread-safe. */
public final class WriteSchema {
    private final Catalog catalog;
    private final Settings settings;
    private final int maxIdBytes;
    private final VersionRules versionRules;

    private final Map<String, IndexRules> rulesByIndexName = new ConcurrentHashMap<>();
    private final Map<IndexCondition, Optional<ApiError>> violationsByCondition = new ConcurrentHashMap<>();

    public WriteSchema(Catalog catalog, Settings settings) {

        this.catalog = catalog;
        this.settings = settings;
        maxIdBytes = settings.get(CoreSettings.MAX_ID_BYTES);
        versionRules = new VersionRules(catalog);
    }

    public long getCatalogSeqNo() {
        return catalog.seqNo();
    }

    /** Throws status 404 for an unknown index. */
    public long getIndexId(String indexName) {
        return getIndexRules(indexName).getIndexId();
    }

    public Optional<ApiError> findViolation(IndexCondition condition) {
        return violationsByCondition.computeIfAbsent(condition, _ -> condition.findViolation(catalog));
    }

    VersionRules getVersionRules() {
        return versionRules;
    }

    History getHistory() {
        return catalog.history();
    }

    int getMaxIdBytes() {
        return maxIdBytes;
    }

    /** Throws status 404 for an unknown index, and 400 for an alias that refuses writes. */
    IndexRules getIndexRules(String indexName) {
        IndexRules rules = rulesByIndexName.get(indexName);
        return rules != null
                ? rules
                : rulesByIndexName.computeIfAbsent(
                        indexName,
                        _ -> new IndexRules(getWritableIndex(indexName), settings, catalog.clusterVersion()));
    }

    private IndexMetadata getWritableIndex(String indexName) {
        IndexMetadata index = catalog.getIndex(indexName);
        if (!index.writeFlagsByAlias().getOrDefault(indexName, true)) {
            throw ApiException.illegalArgument(
                    "no write index is defined for alias [" + indexName + "], which has [is_write_index: false]");
        }
        return index;
    }
}
