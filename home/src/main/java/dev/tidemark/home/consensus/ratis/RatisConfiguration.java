package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.transport.tls.NodeCertificate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis option that differs from its default, with the reason. */
final class RatisConfiguration {
    static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf(ReplicatedLog.MAX_PAYLOAD_BYTES + 1024L);

    private static final long MEBIBYTE = 1L << 20;

    private RatisConfiguration() {}

    /** Creates the options that are objects. With TLS, gRPC checks a server's certificate against its host. */
    static Parameters createParameters(
            NodeSpec node, Settings settings, Membership membership, GuardedRpcType.Hooks hooks) {
        Parameters parameters = new Parameters();
        hooks.addTo(parameters);
        NodeCertificate.loadCertificate(settings, node.name()).ifPresent(identity -> {
            GrpcConfigKeys.TLS.setConf(
                    parameters,
                    new GrpcTlsConfig(identity.privateKey(), identity.certificate(), identity.authorities(), true));
            GrpcConfigKeys.Server.setServicesCustomizer(
                    parameters, (builder, _) -> builder.intercept(new SenderVerifier(membership)));
        });
        return parameters;
    }

    static RaftProperties createProperties(NodeSpec node, Settings settings, Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        // With a single directory, Ratis formats it, and so deletes the log, if listing it fails. The second never
        // exists.
        RaftServerConfigKeys.setStorageDir(
                properties,
                List.of(
                        storageDirectory.toFile(),
                        storageDirectory.resolve("unused").toFile()));
        configureNetwork(properties, node.resolveBindHost(settings), node.raftPort());
        configureTimeouts(
                properties, settings.get(ConsensusSettings.ELECTION_TIMEOUT).toMillis());
        configureLog(properties, settings.get(ConsensusSettings.RETENTION_BYTES));
        return properties;
    }

    private static void configureNetwork(RaftProperties properties, String host, int port) {
        RaftConfigKeys.Rpc.setType(properties, new GuardedRpcType());
        GrpcConfigKeys.Server.setHost(properties, host);
        GrpcConfigKeys.Server.setPort(properties, port);

        GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf(4 * MEBIBYTE));

        // Checkpoints travel on the bulk lane, so Ratis only notifies the follower.
        Log.Appender.setInstallSnapshotEnabled(properties, false);
        Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
        // The default backoff reaches 5 s, which a restarted follower would wait.
        Log.Appender.setRetryPolicy(properties, "1ms,10,100ms," + (Integer.MAX_VALUE - 10));
    }

    /**
     * Sets the window of the next appender. Its requests are small: with the default of 8, a copy of a backlog waits for each of the
     * follower's syncs. A log takes up to one entry per millisecond, and each is outstanding for the follower's {@code roundTrip}.
     */
    static void configureAppender(RaftProperties properties, Duration roundTrip) {
        GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 32 + Math.toIntExact(roundTrip.toMillis()));
    }

    /**
     * A follower checks its leader once per timeout, so detection takes up to twice the maximum. The range can be narrow, because
     * the followers' checks are out of phase anyway.
     */
    static TimeDuration computeMaxTimeout(long electionTimeoutMillis) {
        return ofMillis(electionTimeoutMillis * 5 / 4);
    }

    private static void configureTimeouts(RaftProperties properties, long electionTimeoutMillis) {
        Rpc.setTimeoutMin(properties, ofMillis(electionTimeoutMillis));
        Rpc.setTimeoutMax(properties, computeMaxTimeout(electionTimeoutMillis));
        // By default, a leader that lost its majority skips elections for 10 s, though its log may be the only best.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, ofMillis(2 * electionTimeoutMillis));
        // By default, the server closes itself after a pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // A joining member restarts its server to install a checkpoint.
        RaftServerConfigKeys.setStagingTimeout(properties, ofMillis(5000 + 3 * electionTimeoutMillis));
        // By default, a member joins while it lacks up to 1,000 entries, and commits may then depend on it.
        RaftServerConfigKeys.setStagingCatchupGap(properties, 256);
        // An append is never retried, so the cached replies only take memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(1000));
    }

    private static void configureLog(RaftProperties properties, long retentionBytes) {
        Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        // FollowerAppender shortens a large request, so reading further entries for it would be wasted.
        Log.Appender.setBufferElementLimit(properties, 64);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE.getSize() + 8));
        RaftServerConfigKeys.Write.setElementLimit(properties, TermAppends.MAX_PENDING_ENTRIES);
        // Ratis rounds each pending entry up to a mebibyte. TermAppends enforces the real limit.
        RaftServerConfigKeys.Write.setByteLimit(
                properties,
                SizeInBytes.valueOf(TermAppends.MAX_PENDING_BYTES + TermAppends.MAX_PENDING_ENTRIES * MEBIBYTE));
        // Whole segments are cached, and a cached barrier takes about ten times its size on disk.
        long cacheBytes = FixedPool.RAFT_CACHE.getBytes();
        long segmentBytes = Math.clamp(Math.min(cacheBytes / 32, retentionBytes / 4), 4096, 16 * MEBIBYTE);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
        // The entry that needs the next extent waits until all of it has been written and synced.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(Math.min(segmentBytes, MEBIBYTE / 4)));
        Log.setSegmentCacheNumMax(properties, 4);
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(cacheBytes));
        Log.setPurgeGap(properties, 1);
        // Metadata entries would double the number of syncs.
        Log.setLogMetadataEnabled(properties, false);
        // Composition identifies a resent request by its first index alone, and so acknowledges entries that it never
        // wrote. MemberGuard orders the appends instead.
        Log.setAppendEntriesComposeEnabled(properties, false);
    }

    private static TimeDuration ofMillis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
