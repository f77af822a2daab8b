package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/**
 * A new Raft group of the log nodes of {@code topology}, whose members all start as if they had installed the same
 * checkpoint. Apart from the term, the files depend only on the components, so each member can be prepared alone.
 */
public record RestoredGroup(UUID groupId, Topology topology) {
    /** The position that the state must have. No log holds it, so a member that joins later copies a checkpoint. */
    public static final LogPosition POSITION = new LogPosition(1, 1);

    /** Creates the directory for {@code RaftReplicatedLog.start} on {@code node}. */
    public void writeMemberFiles(String node, Path directory) throws IOException {
        List<MemberId> founders = topology.listLogNodes().stream()
                .map(name -> createMemberId(groupId, name))
                .toList();
        RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
        founders.forEach(
                id -> configuration.addPeers(RaftPeers.createPeer(topology, id).getRaftPeerProto()));
        Group group = new Group(groupId, founders);
        LogStorage storage = new LogStorage(directory);
        storage.writeIdentity(MemberIdentity.ofMember(createMemberId(groupId, node), group));
        storage.writeConfiguration(LogEntryProto.newBuilder()
                .setTerm(POSITION.term())
                .setIndex(POSITION.index())
                .setConfigurationEntry(configuration)
                .build());
        storage.skipAbandonedTerms(group);
        storage.prepareLog(group, POSITION);
    }

    /** The founders of any other group have random ids. */
    public static boolean isRestored(Group group) {
        return group.founders().stream().allMatch(id -> id.equals(createMemberId(group.id(), id.node())));
    }

    private static MemberId createMemberId(UUID groupId, String node) {
        return new MemberId(node, HexFormat.of().toHexDigits(groupId.getLeastSignificantBits()));
    }
}
