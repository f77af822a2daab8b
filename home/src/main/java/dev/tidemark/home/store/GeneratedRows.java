package dev.tidemark.home.store;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.settings.HomeSettings;
import java.util.Iterator;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one index holds from its creation, computed instead of stored, for tests that exceed the disk; see
 * journal/generated-store.md. Each is at version 1, and any stored row replaces it. Thread-safe.
 */
public interface GeneratedRows {
    /** The position of row 0. Each further row has the next one, and all precede the cluster's first record. */
    long FIRST_SEQ_NO = 2;

    /** Only {@code rig} has an implementation, and only a source checkout registers it. */
    interface Provider {
        /** Throws {@link IllegalArgumentException} for a malformed {@code specification}. */
        GeneratedRows createRows(String specification);
    }

    /** Returns the rows that {@code store.generated_rows} selects, or null if it is empty. */
    static @Nullable GeneratedRows loadRows(Settings settings) {
        String specification = settings.get(HomeSettings.GENERATED_ROWS);
        if (specification.isEmpty()) {
            return null;
        }
        GeneratedRows rows = ServiceLoader.load(Provider.class)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("setting [" + HomeSettings.GENERATED_ROWS.key()
                        + "] is for benchmarks, and works only in a source checkout"))
                .createRows(specification);
        long minSeqNo = FIRST_SEQ_NO + rows.getRowCount();
        long firstSeqNo = settings.get(HomeSettings.FIRST_SEQ_NO);
        if (firstSeqNo < minSeqNo) {
            throw new IllegalArgumentException("setting [" + HomeSettings.FIRST_SEQ_NO.key() + "]: expected at least "
                    + minSeqNo + " with [" + HomeSettings.GENERATED_ROWS.key() + "], got " + firstSeqNo);
        }
        return rows;
    }

    String getIndexName();

    int getRowCount();

    /** Returns -1 if no row has {@code id}. */
    int findRowNumber(String id);

    byte[] createSource(int rowNumber);

    /** Returns the ids in {@code range}, by hash and then by UTF-8 bytes. May throw status 503 while it prepares that order. */
    Iterator<String> iterateIds(HashRange range);
}
