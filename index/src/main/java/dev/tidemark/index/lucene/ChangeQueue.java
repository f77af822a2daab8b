package dev.tidemark.index.lucene;

import dev.tidemark.index.updates.UpdateTable;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's position in the changes that a segment publishes. The segment refers only to its last node, so changes
 * that no consumer needs are garbage, and a consumer need not unsubscribe. One thread at a time polls.
 */
final class ChangeQueue {
    /** The changes between two consecutive states. */
    static final class Node {
        final int[] deletedDocIds;
        final @Nullable UpdateTable updates;
        private volatile @Nullable Node next;

        private Node(int[] deletedDocIds, @Nullable UpdateTable updates) {
            this.deletedDocIds = deletedDocIds;
            this.updates = updates;
        }

        static Node createEmpty() {
            return new Node(new int[0], null);
        }

        /** Returns the new last node. {@code newUpdates} is on the heap. */
        Node appendChanges(int[] newDeletedDocIds, @Nullable UpdateTable newUpdates) {
            Node node = new Node(newDeletedDocIds, newUpdates);
            next = node;
            return node;
        }
    }

    private Node lastPolled;

    ChangeQueue(Node lastPolled) {
        this.lastPolled = lastPolled;
    }

    @Nullable
    Node pollChanges() {
        Node node = lastPolled.next;
        lastPolled = node == null ? lastPolled : node;
        return node;
    }
}
