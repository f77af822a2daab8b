package dev.tidemark.home.consensus.member;

import dev.tidemark.core.config.Role;
import dev.tidemark.home.consensus.CheckpointDownload;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.PeerCheckpointReader;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains a verified checkpoint from the leader or, if that fails, from another log node. Confined to a loop that it blocks. */
final class CheckpointReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointReceiver.class);

    /** Beside an obsolete state, the copy leaves this fraction of that state's size free, for the files that grow meanwhile. */
    private static final double RESERVED_FRACTION = 0.1;

    private final RoleContext context;
    private final Counter receivedByteCounter;
    private final StateMachineDriver driver;
    private final Set<String> triedSources = new HashSet<>();

    CheckpointReceiver(RoleContext context, StateMachineDriver driver) {
        this.context = context;
        receivedByteCounter = context.metrics().counter("tidemark.raft.checkpoint.received.bytes");
        this.driver = driver;
    }

    /** Makes one attempt to replace {@code directory} with a synced and verified checkpoint. */
    void receiveCheckpoint(UUID groupId, String leaderNode, Path directory, BooleanSupplier isCancelled)
            throws IOException {
        String sourceNode = selectSource(leaderNode);
        try {
            LOG.info("copying a checkpoint from [{}]", sourceNode);
            long byteCount = new CheckpointDownload(
                            new PeerCheckpointReader(context.endpoint(), new Address(sourceNode, Role.LOG), groupId),
                            isCancelled)
                    .copyCheckpoint(directory, (long) (RESERVED_FRACTION * driver.getStoredBytes()));
            receivedByteCounter.increment((double) byteCount);
            // The checksum of a chunk covers only the transfer. The source may not know that its own file is corrupt.
            LogPosition position = driver.verifyCheckpoint(directory);
            if (position.index() <= driver.getDurablePosition().index()) {
                throw new IOException("the checkpoint at " + position + " is not ahead of this node");
            }
            // A follower's checkpoint may still be behind the leader's log, and then the next one must come from
            // another node.
            if (sourceNode.equals(leaderNode)) {
                triedSources.clear();
            } else {
                triedSources.add(sourceNode);
            }
        } catch (IOException e) {
            LOG.warn("cannot copy a checkpoint from [{}]: {}", sourceNode, e.getMessage());
            if (!(e instanceof CheckpointDownload.InsufficientSpaceException)) {
                triedSources.add(sourceNode);
            }
            IOUtils.rm(directory);
            throw e;
        }
    }

    private String selectSource(String leaderNode) {
        return Stream.concat(
                        Stream.of(leaderNode),
                        context.getTopology().listLogNodes().stream().filter(context.endpoint()::isResponsive))
                .filter(node -> !node.equals(context.node().name()) && !triedSources.contains(node))
                .findFirst()
                .orElseGet(() -> {
                    triedSources.clear();
                    return leaderNode;
                });
    }
}
