import dev.tidemark.channel.*;
import dev.tidemark.channel.backfill.*;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.relay.RelayRole;
import dev.tidemark.core.*;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.*;
import dev.tidemark.core.record.*;
import dev.tidemark.core.runtime.*;
import dev.tidemark.transport.*;
import dev.tidemark.transport.netty.NettyTransport;
import dev.tidemark.transport.tls.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** One log node or relay of wan-link.py. Arguments: NAME START_NANOS ELECTION_SECONDS DIRECTORY LIVE_MEGABITS. */
public final class WanNode implements RelayObserver {
    private static final long BATCH_NANOS = 5_000_000;
    private static final int BATCHES_PER_TICK = 10;
    private static volatile long syncedTickNumber;
    private static volatile long bulkBytes;

    public static void main(String[] arguments) throws InterruptedException, IOException {
        Topology topology = new Topology("home", List.of(
                createNode("home-1", 1, Role.LOG), createNode("home-2", 2, Role.LOG),
                createNode("home-3", 3, Role.LOG), createNode("far-1", 4, Role.RELAY, Role.INDEX),
                createNode("far-2", 5, Role.RELAY, Role.INDEX), createNode("far-3", 6, Role.RELAY, Role.INDEX)));
        String faultRatio = System.getenv().getOrDefault("FAULT_RATIO", "0.1");
        Settings settings = new Settings(Map.of("channel.reorder_ratio", faultRatio, "channel.duplicate_ratio", faultRatio,
                "channel.retention_bytes", "400mb", "security.directory", arguments[3]));
        if (arguments[0].equals("certificates")) {
            CertificateAuthority authority = CertificateAuthority.openAuthority(new SecurityDirectory(Path.of(arguments[3])), "wan");
            for (NodeSpec node : topology.nodes()) {
                authority.issueCertificate(node.name(), List.of(node.host()), Duration.ofDays(90));
            }
            return;
        }
        NodeSpec node = topology.getNode(arguments[0]);
        Membership membership = new Membership(topology);
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        NettyTransport transport = NettyTransport.start(new NettyTransport.Identity("wan", node), membership, settings, metrics);
        List<RoleContext> contexts = node.roles().stream().map(role -> new RoleContext(node, membership, settings,
                transport.getEndpoint(role), new ThreadEventLoop(role.name(), 1), new SplittableRandom(), metrics)).toList();
        Disk disk = new FileDisk(Path.of(arguments[3], node.name()));
        long startNanos = Long.parseLong(arguments[1]);
        if (node.hasRole(Role.LOG)) {
            runLogNode(contexts.getFirst(), disk, startNanos, Double.parseDouble(arguments[2]), Double.parseDouble(arguments[4]));
        } else {
            runRelay(contexts.getFirst(), contexts.getLast(), disk, startNanos);
        }
    }

    private static NodeSpec createNode(String name, int hostNumber, Role... roles) {
        return new NodeSpec(name, name.split("-")[0], List.of(roles), "192.0.2." + hostNumber, 9300, 0, 0, Map.of());
    }

    /** Every log node derives the same batches from one seed. */
    private static void runLogNode(RoleContext context, Disk disk, long startNanos, double electionSeconds, double megabits) {
        HomeChannel channel = new HomeChannel(context, disk, DiskThreads.createExecutor("disk-"), () -> {});
        context.endpoint().onRequest(BackfillRequest.class, context.loop(), (_, request) -> CompletableFuture.completedFuture(
                new BackfillChunk(request.range(), 0, History.EMPTY, new byte[200_000])));
        TestHistory history = new TestHistory(context.getTopology(), 1, 1);
        Random random = new Random(1);
        byte[] emptyPayload = RecordCodec.encodeRecords(List.of(), false);
        for (long i = 1; ; i++) {
            channel.setLeader(context.node().name().equals(i * BATCH_NANOS < electionSeconds * 1e9 ? "home-1" : "home-3"));
            channel.appendBatch(history.listBatches().removeFirst());
            // The writes of the 0.7 s before an election wait for it, and are then committed at four times their rate.
            double seconds = i * BATCH_NANOS / 1e9;
            double heldSeconds = seconds - (electionSeconds - 0.7);
            double commitSeconds = heldSeconds < 0 ? seconds : Math.max(seconds, electionSeconds + heldSeconds / 4);
            LockSupport.parkNanos(startNanos + (long) (commitSeconds * 1e9) - System.nanoTime());
            double rampFactor = Math.min(1, Math.pow(i * BATCH_NANOS / 8e9, 2));
            int payloadBytes = 1 + (int) (rampFactor * computeBurstFactor(i * BATCH_NANOS / 1e9) * random.nextExponential() * megabits * BATCH_NANOS / 8e3);
            history.addOpaqueBatch(Arrays.copyOf(emptyPayload, payloadBytes), i % BATCHES_PER_TICK == 0);
        }
    }

    /** With OUTAGE_SECONDS, writes stop for that long after 12 s, and then arrive at 1.9 times their rate for 6 s. */
    private static double computeBurstFactor(double seconds) {
        double outageSeconds = Double.parseDouble(System.getenv().getOrDefault("OUTAGE_SECONDS", "0"));
        if (outageSeconds == 0 || seconds < 12 || seconds > 18 + outageSeconds) {
            return 1;
        }
        return seconds < 12 + outageSeconds ? 0 : 1.9;
    }

    private static void runRelay(RoleContext context, RoleContext indexContext, Disk disk, long startNanos)
            throws InterruptedException {
        RelayRole.start(context, disk, DiskThreads.createExecutor("disk-"), (_, _) -> new WanNode());
        BackfillClient client = new BackfillClient(indexContext);
        int requestCount = Integer.parseInt(System.getenv().getOrDefault("BACKFILL_REQUESTS", "96"));
        for (int i = 0; i < requestCount && context.node().name().equals("far-3"); i++) {
            fetchRepeatedly(indexContext.loop(), client);
        }
        while (true) {
            Thread.sleep(10);
            long elapsedNanos = System.nanoTime() - startNanos;
            long lagNanos = elapsedNanos - (syncedTickNumber - 1) * BATCHES_PER_TICK * BATCH_NANOS;
            System.out.println("sample " + elapsedNanos / 1e9 + " " + lagNanos / 1e9 + " " + bulkBytes);
        }
    }

    private static void fetchRepeatedly(EventLoop loop, BackfillClient client) {
        loop.schedule(Duration.ofMillis(50), () -> client.fetchFromHome(new BackfillRequest(1, HashRange.ALL, 0, 0, 512 << 10))
                .whenCompleteAsync((chunk, _) -> {
                    bulkBytes += chunk == null ? 0 : chunk.payload().length;
                    fetchRepeatedly(loop, client);
                }, loop));
    }

    @Override
    public CompletableFuture<Tick> fetchReadPoint() {
        return CompletableFuture.completedFuture(Tick.ZERO);
    }

    @Override
    public void onCatalog(Catalog catalog) {}

    @Override
    public void onSyncedTick(Tick tick) {
        syncedTickNumber = tick.number();
    }

    @Override
    public long getMinRetainedSeqNo() {
        return Long.MAX_VALUE;
    }
}
