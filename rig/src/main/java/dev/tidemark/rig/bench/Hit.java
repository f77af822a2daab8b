package dev.tidemark.rig.bench;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.Listing;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** A search hit or an {@code _mget} item. A null source means that the listing was not found. */
@JsonIgnoreProperties(ignoreUnknown = true)
record Hit(
        @JsonProperty("_id") long id,
        @JsonProperty("_version") @Nullable Integer version,
        @JsonProperty("_score") @Nullable Double score,
        @JsonProperty("_source") @Nullable Listing source,
        @Nullable JsonNode error) {
    static Hit createAbsent(long id) {
        return new Hit(id, null, null, null, null);
    }

    Hit withoutVersion() {
        return new Hit(id, null, score, source, error);
    }

    /** Returns a reader that rejects a field that no listing has. */
    static ObjectReader createReader(Class<?> responseType) {
        return Json.MAPPER.readerFor(responseType).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }

    static String describeListing(@Nullable Listing source, @Nullable Integer version) {
        return source == null
                ? "absent"
                : "version " + version + ", price " + source.price()
                        + (source.views() == null ? "" : ", views " + source.views()) + ", title [" + source.title()
                        + "], source hash " + source.hashCode();
    }
}
