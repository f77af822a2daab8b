package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The requests by which home repeats the lost changes of its catalog. Each can be repeated. */
record CatalogClient(RestTarget gateway) {
    record NewWrite(String indexName, String id, long seqNo) {}

    /** Returns home's first write or delete in an index after {@code sharedSeqNo}. It scans the whole index. */
    Optional<NewWrite> findEarliestWrite(long indexId, String indexName, long sharedSeqNo) throws IOException {
        NewWrite earliest = null;
        String path = "/_history/changes?index_id=" + indexId + "&after=" + sharedSeqNo + "&cursor=";
        for (String cursor = "0"; cursor != null; ) {
            JsonNode page = gateway.executeWithRetries(
                            RestRequest.create("GET", path + cursor), IndexExport.RETRY_TIMEOUT)
                    .requireJson();
            if (page.has("seq_no") && (earliest == null || page.get("seq_no").asLong() < earliest.seqNo())) {
                earliest = new NewWrite(
                        indexName,
                        page.required("id").asString(),
                        page.get("seq_no").asLong());
            }
            cursor = page.required("cursor").stringValue(null);
        }
        return Optional.ofNullable(earliest);
    }

    /**
     * Returns {@code transition} without the indexes that it would take a name from or give another layout, and that clients have written. A hold without a backup
     * can begin after such writes. The comparison of the whole catalogs then names those indexes.
     */
    CatalogTransition omitWrittenIndexes(CatalogTransition transition, Catalog home) throws IOException {
        if (home.writeHold() == null || home.writeHold().backupSeqNo() > 0) {
            return transition;
        }
        Catalog base = transition.base().decodeCatalog();
        Catalog survivor = transition.survivor().decodeCatalog();
        Set<Long> writtenIds = new HashSet<>();
        for (IndexMetadata index : base.indexes()) {
            boolean losesName = Stream.concat(Stream.of(index.name()), index.aliases().stream())
                    .anyMatch(name -> hasName(home, index, name) && !hasName(survivor, index, name));
            if ((losesName || gainsLayout(home, survivor, index.id()))
                    && findEarliestWrite(index.id(), index.name(), transition.sharedSeqNo())
                            .isPresent()) {
                writtenIds.add(index.id());
            }
        }
        LongPredicate isKept = id -> !writtenIds.contains(id);
        return CatalogTransition.create(
                UnexportedChanges.selectIndexes(base, isKept),
                UnexportedChanges.selectIndexes(survivor, isKept),
                transition.sharedSeqNo());
    }

    /** Nothing would validate the documents of home's clients against such a layout. */
    private static boolean gainsLayout(Catalog home, Catalog survivor, long indexId) {
        List<List<JsonNode>> homeLayouts = listLayouts(home, indexId);
        return !homeLayouts.isEmpty() && !homeLayouts.containsAll(listLayouts(survivor, indexId));
    }

    private static List<List<JsonNode>> listLayouts(Catalog catalog, long indexId) {
        return catalog.findIndex(indexId).stream()
                .flatMap(index -> index.generations().stream()
                        .map(generation -> ExportTarget.describeLayout(ServedIndex.describeIndex(index, generation))))
                .toList();
    }

    private static boolean hasName(Catalog catalog, IndexMetadata index, String name) {
        return catalog.findIndex(name).filter(named -> named.id() == index.id()).isPresent();
    }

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
