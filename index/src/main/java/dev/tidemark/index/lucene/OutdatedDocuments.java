package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Bits;

/** Finds the documents of a commit that an earlier release may have indexed under other limits than this build does. */
final class OutdatedDocuments {
    /** In the user data of a commit that has no such document. An earlier release writes no user data. */
    private static final String MARKER_KEY = "uniform_limits";

    private OutdatedDocuments() {}

    static void markCommit(Map<String, String> userData) {
        userData.put(MARKER_KEY, "true");
    }

    /** Reads every document of an unmarked commit of indexing version 1. Later versions have always had the same limits. */
    static List<String> listIds(Directory directory, Layout layout, ShardState state) throws IOException {
        List<String> ids = new ArrayList<>();
        if (layout.indexingVersion() > 1
                || SegmentInfos.readLatestCommit(directory).getUserData().containsKey(MARKER_KEY)) {
            return ids;
        }
        Schema schema = Schema.of(layout);
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            for (LeafReader leaf : LuceneSnapshot.listLeaves(reader)) {
                StoredDocuments documents = new StoredDocuments(leaf);
                Bits liveDocs = leaf.getLiveDocs();
                for (int docId = 0; docId < leaf.maxDoc(); docId++) {
                    CurrentTask.yieldCpu();
                    if (liveDocs == null || liveDocs.get(docId)) {
                        DocumentRecord.Put put = documents.readPut(docId, 0);
                        if (schema.getLimits().requiresReindexing(put, state.unindexedDocumentError() != null)) {
                            ids.add(put.id());
                        }
                    }
                }
            }
        }
        return ids;
    }
}
