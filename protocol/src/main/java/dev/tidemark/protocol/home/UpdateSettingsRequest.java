package dev.tidemark.protocol.home;

import java.util.List;
import java.util.Map;

/** Changes {@code Catalog.settings}. The sender validates the keys and values. */
public record UpdateSettingsRequest(Map<String, String> values, List<String> removedKeys) implements CatalogChange {}
