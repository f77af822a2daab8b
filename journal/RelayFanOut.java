// Loads the relay processes of a cluster.yaml with shard subscriptions. See scale.md.
// usage: java -cp 'cli/target/lib/*' RelayFanOut.java CLUSTER_YAML COPY_COUNT REPLAY_COPY_COUNT RELAY_2_PID

import dev.tidemark.channel.*;
import dev.tidemark.channel.readpoint.ReadinessProbe;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.*;
import dev.tidemark.core.record.*;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.transport.*;
import dev.tidemark.transport.netty.NettyTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

static final int SHARD_COUNT = 6;
static final int WRITES_PER_BATCH = 300;
static final long BATCH_INTERVAL_NANOS = 10_000_000;
static final History HISTORY = History.EMPTY.appendEpoch(1, 1);

ClusterConfig config;
Path directory;
String relayPid;
volatile long tickSeqNo;

void main(String[] args) throws Exception {
    directory = Path.of(args[0]).getParent();
    config = ClusterConfig.readFile(Path.of(args[0]), (_, _) -> {});
    relayPid = args[3];
    HomeChannel home = HomeChannel.open(createContext("log-1", Role.LOG), directory.resolve("data/log-1"));
    home.setLeader(true);
    Thread.ofPlatform().daemon().start(() -> appendBatches(home));
    RoleContext probeContext = createContext("gateway-1", Role.GATEWAY);
    int copyCount = Integer.parseInt(args[1]);
    for (int node = 1; node <= copyCount; node++) {
        subscribeShards(RelayChannelClient.start(createContext("index-" + node, Role.INDEX)), 0);
    }
    List<RelayChannelClient> replayClients = new ArrayList<>();
    for (int node = 1; node <= Integer.parseInt(args[2]); node++) {
        replayClients.add(RelayChannelClient.start(createContext("index-" + (copyCount + node), Role.INDEX)));
    }
    measureProbes(probeContext, 30);
    long replaySeqNo = tickSeqNo;
    double startCpu = readRelayCpuSeconds();
    List<Long> delays = measureProbes(probeContext, 15);
    System.out.printf("RESULT cores %.2f probe_us p50 %d p99 %d", (readRelayCpuSeconds() - startCpu) / 15,
            delays.get(delays.size() / 2), delays.get(delays.size() * 99 / 100));

    startCpu = readRelayCpuSeconds();
    long startNanos = System.nanoTime();
    List<AtomicLong> positions = new ArrayList<>();
    replayClients.forEach(client -> positions.addAll(subscribeShards(client, replaySeqNo)));
    while (positions.stream().anyMatch(position -> position.get() < tickSeqNo - 10_000)
            && System.nanoTime() - startNanos < 40e9) {
        Thread.sleep(20);
    }
    System.out.printf(" replay_s %.1f replay_cpu_s %.1f%n", (System.nanoTime() - startNanos) / 1e9,
            readRelayCpuSeconds() - startCpu);
    System.exit(0);
}

RoleContext createContext(String node, Role role) throws Exception {
    NodeSpec spec = config.topology().getNode(node);
    // The index nodes see only relay-2, so that one relay takes all the load.
    Topology all = config.topology();
    Membership membership = new Membership(role != Role.INDEX ? all : new Topology(all.homeRegion(), all.nodes(),
            Map.of("relay-1", NodeState.DRAINED, "relay-3", NodeState.DRAINED), Map.of("r", all.getVotingSet("r"))));
    SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    Settings settings = new Settings(Map.of("security.directory", directory.toString()));
    NettyTransport transport =
            NettyTransport.start(new NettyTransport.Identity(config.clusterId(), spec), membership, settings, metrics);
    return new RoleContext(spec, membership, settings, transport.getEndpoint(role), new ThreadEventLoop(node),
            new SplittableRandom(), metrics);
}

void appendBatches(HomeChannel home) {
    ListingGenerator listings = new ListingGenerator(1, 20_000);
    List<byte[]> sources = LongStream.range(0, 20_000)
            .mapToObj(id -> Json.MAPPER.writeValueAsBytes(listings.createListing(id, 0))).toList();
    Catalog catalog = new Catalog(1, HISTORY, config.topology(), List.of(), new Settings(Map.of()));
    home.append(Batch.encodeRecords(List.of(new CatalogRecord(catalog), new Tick(2, 1, 1))));
    long seqNo = 2;
    long startNanos = System.nanoTime();
    for (long batchNumber = 1; ; batchNumber++) {
        LockSupport.parkNanos(startNanos + batchNumber * BATCH_INTERVAL_NANOS - System.nanoTime());
        List<LogRecord> records = new ArrayList<>();
        for (int i = 0; i < WRITES_PER_BATCH; i++) {
            String id = Long.toString(++seqNo);
            records.add(seqNo % 20 < 3
                    ? new DocumentRecord.Delete(seqNo, 1, id, 1)
                    : new DocumentRecord.Put(seqNo, 1, id, 1, sources.get((int) (seqNo % sources.size()))));
        }
        if (batchNumber % 10 == 0) {
            records.add(new Tick(++seqNo, 1 + batchNumber / 10, 1));
            tickSeqNo = seqNo;
        }
        home.append(Batch.encodeRecords(records));
    }
}

List<AtomicLong> subscribeShards(RelayChannelClient client, long afterSeqNo) {
    List<AtomicLong> positions = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
        AtomicLong position = new AtomicLong();
        CompletableFuture<ChannelClient.Subscription> subscription = new CompletableFuture<>();
        ShardFilter filter = new ShardFilter(1, 1, HashRange.ofShard(shard, SHARD_COUNT));
        subscription.complete(client.subscribe(afterSeqNo, HISTORY, filter, new ChannelClient.Listener() {
            public void onBatch(Batch batch) {
                position.set(batch.lastSeqNo());
                subscription.join().releaseCredit(batch);
            }

            public void onGap(Checkpoint checkpoint) {
                System.out.println("RESULT is invalid: a gap at seqNo " + position);
            }
        }));
        positions.add(position);
    }
    return positions;
}

/** Returns the sorted round trips, in microseconds, of a request that the read point's thread answers. */
List<Long> measureProbes(RoleContext context, int seconds) throws InterruptedException {
    List<Long> delays = Collections.synchronizedList(new ArrayList<>());
    for (long endNanos = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < endNanos; ) {
        long sentNanos = System.nanoTime();
        context.endpoint()
                .call(new Address("relay-2", Role.RELAY), Lane.CONTROL, new ReadinessProbe(), Duration.ofSeconds(5))
                .thenRun(() -> delays.add((System.nanoTime() - sentNanos) / 1_000));
        Thread.sleep(5);
    }
    return List.copyOf(delays).stream().sorted().toList();
}

/** Leaves out the compiler threads, which are still busy in so short a run. */
double readRelayCpuSeconds() throws IOException {
    long clockTicks = 0;
    for (File task : new File("/proc/" + relayPid + "/task").listFiles()) {
        String[] parts = Files.readString(task.toPath().resolve("stat")).split("\\) ");
        String[] fields = parts[1].split(" ");
        clockTicks += parts[0].contains("Compiler") ? 0 : Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
    }
    return clockTicks / 100.0;
}
