package dev.tidemark.protocol.home;

import java.util.List;

/**
 * States that a write's {@code if_seq_no} is that of a query's match. The write then also passes after attribute updates that cannot change
 * whether the document matches.
 *
 * @param epochId the epoch of {@code if_seq_no} in the history of the region that has searched
 * @param fieldNames the fields and objects that the query reads
 */
public record QueryMatch(long epochId, List<String> fieldNames) {
    public boolean readsField(String fieldName) {
        return fieldNames.stream()
                .anyMatch(name -> (fieldName + ".").startsWith(name + ".") || name.startsWith(fieldName + "."));
    }
}
