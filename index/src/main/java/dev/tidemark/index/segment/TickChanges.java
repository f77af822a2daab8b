package dev.tidemark.index.segment;

import java.util.List;

/**
 * What changed in a segment between two consecutive states. A document may be updated several times, and then deleted.
 *
 * @param deletedDocIds in any order
 * @param updates in the order of their {@code seq_no} for each document
 */
public record TickChanges(int[] deletedDocIds, List<DocumentUpdate> updates) {
    public static final TickChanges EMPTY = new TickChanges(new int[0], List.of());
}
