package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a relay's log with the read points that the region's nodes of one role have served. A relay that was empty or
 * behind the end of a backup can have followed a restored home. Until a re-seed it must neither direct such index nodes,
 * which would discard their replicas, nor publish a point. Confined to the loop.
 */
final class ServedHistoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ServedHistoryGuard.class);
    private static final Duration INACTIVE_NODE_TIMEOUT = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final String roleName;
    private final Map<String, Long> reportNanosByNode = new TreeMap<>();
    private final Map<String, ServedPosition> positionsByNode = new TreeMap<>();
    private final Set<String> conflictingNodes = new TreeSet<>();
    private List<String> loggedMissingNodes = List.of();
    private History history = History.EMPTY;
    private long headSeqNo;
    private long readableSeqNo;

    ServedHistoryGuard(EventLoop loop, String roleName) {
        this.loop = loop;
        this.roleName = roleName;
    }

    void observeCatalog(Catalog catalog) {
        history = catalog.history();
        advanceHead(catalog.seqNo());
        positionsByNode.forEach(this::comparePosition);
    }

    void advanceHead(long seqNo) {
        headSeqNo = Math.max(headSeqNo, seqNo);
    }

    /** Records the position of {@code node}, and returns whether this relay's log belongs to the same history. */
    boolean acceptPosition(String node, ServedPosition position) {
        reportNanosByNode.put(node, loop.getNanoTime());
        positionsByNode.put(node, position);
        comparePosition(node, position);
        return !conflictingNodes.contains(node) && !position.supersedes(headSeqNo);
    }

    /** As {@link #acceptPosition}, for a node that forgets its position when it restarts. */
    void raisePosition(String node, ServedPosition position) {
        ServedPosition previous = positionsByNode.getOrDefault(node, ServedPosition.NONE);
        acceptPosition(node, position.seqNo() >= previous.seqNo() ? position : previous);
    }

    /** Takes a point of this log at which the region reads documents. A position that it contradicts is no longer a conflict. */
    void advanceReadablePoint(long seqNo) {
        if (seqNo > readableSeqNo) {
            readableSeqNo = seqNo;
            conflictingNodes.removeIf(node -> isOverridden(positionsByNode.getOrDefault(node, ServedPosition.NONE)));
        }
    }

    /** Forgets the nodes that are both stopped and drained or removed. A restored topology may lack one that still runs. */
    void discardInactiveNodes(List<String> activeNodes) {
        reportNanosByNode
                .entrySet()
                .removeIf(entry -> loop.getNanoTime() - entry.getValue() > INACTIVE_NODE_TIMEOUT.toNanos()
                        && !activeNodes.contains(entry.getKey()));
        positionsByNode.keySet().retainAll(reportNanosByNode.keySet());
        conflictingNodes.retainAll(reportNanosByNode.keySet());
    }

    boolean hasReports(List<String> nodes) {
        return positionsByNode.keySet().containsAll(nodes);
    }

    boolean awaitsReports(List<String> nodes) {
        List<String> missingNodes = nodes.stream()
                .filter(node -> !positionsByNode.containsKey(node))
                .toList();
        if (!missingNodes.isEmpty() && !missingNodes.equals(loggedMissingNodes)) {
            LOG.warn(
                    "home was bootstrapped, restored or rebooted, and the index nodes {} may have served later writes; this empty relay"
                            + " publishes a read point once they report. Start or drain them",
                    missingNodes);
            loggedMissingNodes = missingNodes;
        }
        return !missingNodes.isEmpty();
    }

    boolean hasConflict() {
        return !conflictingNodes.isEmpty();
    }

    List<History.Position> listServedPositions() {
        return positionsByNode.values().stream()
                .filter(served -> !isOverridden(served))
                .map(served -> served.history().findPosition(served.seqNo()))
                .toList();
    }

    private boolean isOverridden(ServedPosition position) {
        return position.conflictsWith(history, readableSeqNo);
    }

    private void comparePosition(String node, ServedPosition position) {
        if (!position.conflictsWith(history, headSeqNo) || isOverridden(position)) {
            conflictingNodes.remove(node);
        } else if (conflictingNodes.add(node)) {
            LOG.error(
                    "{} [{}] has served seq_no {} of another history than this relay's; the region does not follow that log until 'tidemark reseed'",
                    roleName,
                    node,
                    position.seqNo());
        }
    }
}
