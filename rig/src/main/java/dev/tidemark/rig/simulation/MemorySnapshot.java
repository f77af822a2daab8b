package dev.tidemark.rig.simulation;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.store.Snapshot;
import java.util.List;

/** The documents of a shard at one moment, in hash order. It enforces the reference counting of its callers. */
final class MemorySnapshot implements Snapshot {
    private static final int DOCUMENT_BYTES = 30;

    /** All selected documents of {@code range}. */
    record Prefix<T>(HashRange range, List<T> documents) {}

    private final List<DocumentRecord.Put> documents;
    private final boolean openedFromWriter;
    private int referenceCount = 1;

    MemorySnapshot(List<DocumentRecord.Put> documents, boolean openedFromWriter) {
        this.documents = documents;
        this.openedFromWriter = openedFromWriter;
    }

    /** Cuts {@code documents}, which are those of {@code range} in hash order, after about {@code maxBytes}. */
    static <T extends DocumentRecord> Prefix<T> selectPrefix(List<T> documents, HashRange range, int maxBytes) {
        int count = maxBytes / DOCUMENT_BYTES + 1;
        if (count >= documents.size()) {
            return new Prefix<>(range, documents);
        }
        long end = HashRange.hashId(documents.get(count).id());
        return new Prefix<>(new HashRange(range.start(), end), documents.subList(0, count));
    }

    List<DocumentRecord.Put> listDocuments() {
        requireOpen();
        return documents;
    }

    boolean isOpenedFromWriter() {
        return openedFromWriter;
    }

    @Override
    public boolean tryAcquire() {
        referenceCount += referenceCount > 0 ? 1 : 0;
        return referenceCount > 0;
    }

    @Override
    public int getDocumentCount() {
        return listDocuments().size();
    }

    @Override
    public Scan scanRange(HashRange range, int maxBytes) {
        List<DocumentRecord.Put> inRange = listDocuments().stream()
                .filter(document -> range.contains(HashRange.hashId(document.id())))
                .toList();
        Prefix<DocumentRecord.Put> prefix = selectPrefix(inRange, range, maxBytes);
        return new Scan(prefix.range(), prefix.documents());
    }

    @Override
    public void close() {
        requireOpen();
        referenceCount--;
    }

    private void requireOpen() {
        if (referenceCount == 0) {
            throw new AssertionError("a snapshot is used after its last reference was released");
        }
    }
}
