package dev.tidemark.rig.audit;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.rig.audit.Operation.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Chooses the writes and reads. Most go to the newest groups, so that clients contend for few documents; the others go
 * to any group, so that documents change while rebuilds and catch-ups copy them. Thread-safe.
 */
final class Workload {
    /** Bounds the writes of one document that are in flight or unknown, and with it the checker's search. */
    private static final int MAX_UNRESOLVED_WRITE_COUNT = 4;

    private static final int WRITES_PER_GROUP = 128;
    private static final int ACTIVE_GROUP_COUNT = 3;
    private static final int RECENT_GROUP_COUNT = 256;

    /** More than the writes of any document. */
    private static final long SPARSE_VERSION_STEP = 1 << 20;

    private static final class Document {
        int unresolvedCount;
        long version;
        long externalVersion;
        long seqNo;
    }

    private final ClusterVersion clusterVersion;
    private final boolean sendsVersionedDeletes;
    private final SplittableRandom random;
    private final Map<Integer, Document> documents = new HashMap<>();
    private final int[] writtenGroups = new int[RECENT_GROUP_COUNT];
    private final int[] unknownGroups = new int[RECENT_GROUP_COUNT / 8];
    private long lastToken;
    private long acknowledgedSeqNo;

    Workload(long seed, ClusterVersion clusterVersion, boolean allowRecreate) {
        this.clusterVersion = clusterVersion;
        // An upgrade to cluster version 0.5 during the audit changes the result of a create after such a delete.
        sendsVersionedDeletes = !allowRecreate || clusterVersion.isAtLeast(ClusterVersion.V0_5);
        random = new SplittableRandom(seed);
    }

    synchronized int getGroupCount() {
        return (int) (lastToken / WRITES_PER_GROUP) + ACTIVE_GROUP_COUNT;
    }

    /** Returns the group that will get the most writes next. */
    int getNewestGroup() {
        return getGroupCount() - 1;
    }

    synchronized long getAcknowledgedSeqNo() {
        return acknowledgedSeqNo;
    }

    /** Returns nothing if the drawn document has too many unresolved writes. */
    synchronized Optional<Operation> createOperation() {
        lastToken++;
        int number = chooseGroup() * AuditIndex.GROUP_SIZE + random.nextInt(AuditIndex.GROUP_SIZE);
        Document document = getDocument(number);
        if (document.unresolvedCount == MAX_UNRESOLVED_WRITE_COUNT) {
            return Optional.empty();
        }
        document.unresolvedCount++;
        Kind kind = chooseKind();
        long condition = kind.hasExternalVersion() ? chooseExternalVersion(document) : document.seqNo;
        return Optional.of(new Operation(lastToken, number, kind, Math.max(1, condition)));
    }

    synchronized void completeWrite(Write write) {
        Document document = getDocument(write.operation().document());
        int[] groups = write.isUnknown() ? unknownGroups : writtenGroups;
        groups[random.nextInt(groups.length)] = write.operation().document() / AuditIndex.GROUP_SIZE;
        if (!write.isUnknown()) {
            document.unresolvedCount--;
        }
        // An if_seq_no only ever names an acknowledged write, so the checker never needs an unknown write's position.
        if (write.isSaved() && write.seqNo() > document.seqNo) {
            document.seqNo = write.seqNo();
            document.version = write.version();
            if (write.operation().kind().hasExternalVersion()) {
                document.externalVersion = write.operation().condition();
            }
            acknowledgedSeqNo = Math.max(acknowledgedSeqNo, write.seqNo());
        }
    }

    synchronized Read.Query createQuery() {
        int group = switch (random.nextInt(8)) {
            case 0 -> unknownGroups[random.nextInt(unknownGroups.length)];
            case 1, 2, 3 -> writtenGroups[random.nextInt(writtenGroups.length)];
            default -> chooseGroup();
        };
        long minWatermark = random.nextInt(12) == 0 ? acknowledgedSeqNo : Read.NONE;
        long maxLagMillis = random.nextInt(12) == 0 ? 100L << random.nextInt(8) : Read.NONE;
        Read.Kind kind = switch (random.nextInt(10)) {
            case 0 -> Read.Kind.GET;
            case 1, 2 -> Read.Kind.MULTI_GET;
            case 3 -> Read.Kind.COUNT;
            case 4 -> Read.Kind.AGGREGATION;
            default -> Read.Kind.SEARCH;
        };
        boolean wholeIndex = (kind == Read.Kind.COUNT || kind == Read.Kind.AGGREGATION) && random.nextBoolean();
        int slot = kind == Read.Kind.GET ? random.nextInt(AuditIndex.GROUP_SIZE) : 0;
        return new Read.Query(kind, wholeIndex ? Read.NONE : group, slot, minWatermark, maxLagMillis);
    }

    /**
     * A cluster before version 0.5 may be upgraded during the audit. The rules of all versions agree on external versions that
     * are far apart, and never equal a saved one.
     */
    private long chooseExternalVersion(Document document) {
        int offset = random.nextInt(-1, 4);
        if (!clusterVersion.isAtLeast(ClusterVersion.V0_5)) {
            boolean outdated = offset <= 0 && document.externalVersion > 0;
            return outdated ? document.externalVersion - 1 : lastToken * SPARSE_VERSION_STEP;
        }
        return (lastToken % 2 == 0 ? document.version : document.externalVersion) + offset;
    }

    private int chooseGroup() {
        return getGroupCount() - 1 - random.nextInt(random.nextInt(10) < 7 ? ACTIVE_GROUP_COUNT : getGroupCount());
    }

    private Kind chooseKind() {
        return switch (random.nextInt(25)) {
            case 0, 1, 2, 3 -> Kind.INDEX;
            case 4, 5, 6 -> Kind.INDEX_EXTERNAL;
            case 7, 8, 9 -> Kind.INDEX_IF_SEQ_NO;
            case 10, 11 -> Kind.CREATE;
            case 12, 13, 14 -> Kind.UPDATE;
            case 15, 16 -> Kind.UPSERT;
            case 17, 18 -> Kind.UPDATE_NOOP;
            // A leader of release 0.3.0 refuses scripts.
            case 20, 21, 22, 23, 24 -> clusterVersion.isAtLeast(ClusterVersion.V0_4) ? Kind.INCREMENT : Kind.UPDATE;
            default ->
                switch (random.nextInt(3)) {
                    case 0 -> Kind.DELETE;
                    case 1 -> sendsVersionedDeletes ? Kind.DELETE_EXTERNAL : Kind.DELETE;
                    default -> Kind.DELETE_IF_SEQ_NO;
                };
        };
    }

    private Document getDocument(int number) {
        return documents.computeIfAbsent(number, _ -> new Document());
    }
}
