package dev.tidemark.gateway.verify;

import dev.tidemark.protocol.verify.DocumentDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One document that a replica does not hold as the home store does. A side that lacks the id is null. */
record Difference(
        String id,
        Kind kind,
        @Nullable DocumentDigest home,
        @Nullable DocumentDigest replica) {

    /** The lower-case name is the API's {@code kind}. */
    enum Kind {
        /** Home has the document and the replica does not. */
        MISSING,
        /** The replica has another version, position or source, or a second copy. */
        STALE,
        /** The replica has a document that home has deleted or has never had. */
        RESURRECTED
    }

    /**
     * Compares a replica at {@code replicaSeqNo} with the store at that position or a later one. A document that home
     * has written since is skipped, because its state at {@code replicaSeqNo} is gone.
     */
    static List<Difference> compareDocuments(
            List<DocumentDigest> homeDocuments, List<DocumentDigest> replicaDocuments, long replicaSeqNo) {
        Map<String, DocumentDigest> homeById = new HashMap<>();
        homeDocuments.forEach(home -> homeById.put(home.id(), home));
        List<Difference> differences = new ArrayList<>();
        Set<String> replicaIds = new HashSet<>();
        for (DocumentDigest replica : replicaDocuments) {
            DocumentDigest home = homeById.get(replica.id());
            boolean duplicate = !replicaIds.add(replica.id());
            if (home == null || (home.deleted() && home.seqNo() <= replicaSeqNo)) {
                differences.add(new Difference(replica.id(), Kind.RESURRECTED, home, replica));
            } else if (home.seqNo() <= replicaSeqNo && (duplicate || !home.equals(replica))) {
                differences.add(new Difference(replica.id(), Kind.STALE, home, replica));
            }
        }
        for (DocumentDigest home : homeDocuments) {
            if (!home.deleted() && home.seqNo() <= replicaSeqNo && !replicaIds.contains(home.id())) {
                differences.add(new Difference(home.id(), Kind.MISSING, home, null));
            }
        }
        return differences;
    }
}
