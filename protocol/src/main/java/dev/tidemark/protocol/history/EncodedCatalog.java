package dev.tidemark.protocol.history;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import java.util.Base64;

/** A whole catalog in a JSON body. {@code cbor} is its stored form in Base64, which has every component and no derived value. */
public record EncodedCatalog(String cbor) {
    public static EncodedCatalog encodeCatalog(Catalog catalog) {
        return new EncodedCatalog(Base64.getEncoder().encodeToString(Json.BINARY_MAPPER.writeValueAsBytes(catalog)));
    }

    public Catalog decodeCatalog() {
        return Json.BINARY_MAPPER.readValue(Base64.getDecoder().decode(cbor), Catalog.class);
    }
}
