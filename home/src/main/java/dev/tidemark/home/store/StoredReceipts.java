package dev.tidemark.home.store;

import java.util.SortedMap;

/**
 * Write receipts on their way to or from the store, which does not decode them.
 *
 * @param completeAfterSeqNo the store keeps the receipts of every entry after this position, and deletes the rows before it
 * @param rowsBySeqNo the receipts of each entry that has any, by the position of its last record. A row at
 *     {@code completeAfterSeqNo} may hold a snapshot of what is retained of all earlier ones.
 */
public record StoredReceipts(long completeAfterSeqNo, SortedMap<Long, byte[]> rowsBySeqNo) {}
