package dev.tidemark.index.search.cache;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Iterates over a {@link PostingList}. It opens the postings in the files only when a position is read. */
final class CachedPostingsEnum extends PostingsEnum {
    private final PostingList list;
    private final IOSupplier<PostingsEnum> positionsOpener;
    private @Nullable PostingsEnum positions;
    private int index = -1;
    private int docId = -1;

    CachedPostingsEnum(PostingList list, IOSupplier<PostingsEnum> positionsOpener) {
        this.list = list;
        this.positionsOpener = positionsOpener;
    }

    @Override
    public int docID() {
        return docId;
    }

    @Override
    public int nextDoc() {
        return moveToIndex(index + 1);
    }

    @Override
    public int advance(int target) {
        return moveToIndex(list.findIndex(target));
    }

    private int moveToIndex(int newIndex) {
        index = newIndex;
        docId = index < list.getDocFreq() ? list.readDocId(index) : NO_MORE_DOCS;
        return docId;
    }

    @Override
    public long cost() {
        return list.getDocFreq();
    }

    @Override
    public int freq() {
        return list.readFrequency(index);
    }

    @Override
    public int nextPosition() throws IOException {
        if (positions == null) {
            positions = positionsOpener.get();
        }
        if (positions.docID() < docId) {
            positions.advance(docId);
        }
        return positions.nextPosition();
    }

    @Override
    public int startOffset() {
        return -1;
    }

    @Override
    public int endOffset() {
        return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
        return null;
    }
}
