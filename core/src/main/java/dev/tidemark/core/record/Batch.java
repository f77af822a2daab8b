package dev.tidemark.core.record;

import dev.tidemark.core.catalog.Catalog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The records from {@code firstSeqNo} to {@code lastSeqNo}, both inclusive: all of them, or those that pass a
 * subscription's filter.
 *
 * @param tick the batch's only tick, which is then its last record
 * @param payload the records, the tick included, as {@link RecordCodec} encodes them
 */
public record Batch(
        long firstSeqNo, long lastSeqNo, @Nullable Tick tick, byte[] payload) {
    /** Encodes and compresses {@code records}, which are consecutive and not empty. */
    public static Batch encodeRecords(List<? extends LogRecord> records) {
        LogRecord last = records.getLast();
        return new Batch(
                records.getFirst().seqNo(),
                last.seqNo(),
                last instanceof Tick tick ? tick : null,
                RecordCodec.encodeRecords(records, true));
    }

    public List<LogRecord> decodeRecords() {
        return RecordCodec.decodeRecords(payload);
    }

    /** Returns the catalog of the batch's catalog record, if it has one. */
    public Optional<Catalog> findCatalog() {
        return hasCatalog() && decodeRecords().getFirst() instanceof CatalogRecord record
                ? Optional.of(record.catalog())
                : Optional.empty();
    }

    public boolean hasCatalog() {
        return tick != null && tick.catalogSeqNo() >= firstSeqNo;
    }
}
