package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The requests by which home repeats the lost changes of its catalog. Both can be repeated. */
record CatalogClient(RestTarget gateway) {
    /** Returns home's resulting catalog. */
    Catalog recoverCatalog(CatalogTransition transition) throws IOException {
        return Json.MAPPER
                .treeToValue(sendRequest("_recover", transition), EncodedCatalog.class)
                .decodeCatalog();
    }

    List<String> listDifferences(CatalogTransition transition) throws IOException {
        return Json.MAPPER
                .treeToValue(sendRequest("_compare", transition), CompareCatalogRequest.Result.class)
                .differences();
    }

    private JsonNode sendRequest(String endpoint, CatalogTransition transition) throws IOException {
        return gateway.executeWithRetries(
                        RestRequest.create("POST", "/_history/catalog/" + endpoint, transition),
                        IndexExport.RETRY_TIMEOUT)
                .requireJson();
    }
}
