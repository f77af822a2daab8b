package dev.tidemark.gateway;

import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Units;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.gateway.admin.BackupRoutes;
import dev.tidemark.gateway.admin.CatRoutes;
import dev.tidemark.gateway.admin.ClusterRoutes;
import dev.tidemark.gateway.admin.HealthRoutes;
import dev.tidemark.gateway.admin.HistoryRoutes;
import dev.tidemark.gateway.admin.HomeCalls;
import dev.tidemark.gateway.admin.IndexRoutes;
import dev.tidemark.gateway.admin.MembershipRoutes;
import dev.tidemark.gateway.admin.RebuildRoutes;
import dev.tidemark.gateway.admin.SettingsRoutes;
import dev.tidemark.gateway.admin.StatsRoutes;
import dev.tidemark.gateway.admin.WriteHoldRoutes;
import dev.tidemark.gateway.changes.ChangeRoutes;
import dev.tidemark.gateway.http.HttpServer;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.monitoring.ByteCountPolicy;
import dev.tidemark.gateway.monitoring.MonitoringRoutes;
import dev.tidemark.gateway.read.RegionReadExecutor;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.ReadRoutes;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.gateway.tasks.SearchTasks;
import dev.tidemark.gateway.tasks.TaskRoutes;
import dev.tidemark.gateway.verify.VerifyRoutes;
import dev.tidemark.gateway.write.WriteRoutes;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.RoleContext;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import org.apache.lucene.search.IndexSearcher;

/** The HTTP API of one node. It keeps no state on disk. */
public final class GatewayRole implements AutoCloseable {
    private static final List<Setting<?>> RUNTIME_SETTINGS = List.of(
            ChannelSettings.BACKFILL_MAX_RATE,
            ChannelSettings.BACKFILL_ADAPTIVE,
            IndexSettings.REBUILD_CPU_RATIO,
            HomeSettings.REPLICAS_BY_REGION,
            // A stored M is a minute, but a new one may stand for a month, so it is refused.
            new Setting<>(HomeSettings.REPLACE_AFTER.key(), HomeSettings.REPLACE_AFTER.defaultValue(), text -> {
                var _ = Units.parseDateDistance(text);
                return HomeSettings.REPLACE_AFTER.parser().apply(text);
            }));

    private final ExecutorService workers = createWorkers("http-worker", 1);

    /** A read can occupy a worker for its whole timeout, which must not delay writes. */
    private final ExecutorService readWorkers = createWorkers("read-worker", 1);

    /** Consumers that catch up would use every core, so they get a quarter. */
    private final ExecutorService changeWorkers = createWorkers("change-worker", 4);

    private final ChangeRoutes changes;
    private final VerifyRoutes verification;
    private final HttpServer server;

    GatewayRole(RoleContext context, HomeClient home, RegionReader reader) {
        IndexSearcher.setMaxClauseCount(context.settings().get(CoreSettings.MAX_CLAUSE_COUNT));
        RegionWaiter waiter = new RegionWaiter(reader, context.loop());
        ReadProtocol protocol = new ReadProtocol(context.settings());
        HomeCalls homeCalls = new HomeCalls(
                home, new CatalogChangeSender(context, home), context.settings().get(GatewaySettings.WRITE_TIMEOUT));
        // The first match wins: the most frequent routes come first, and GET /metrics precedes GET /{index}.
        List<Route> routes = new ArrayList<>();
        ReadOperations reads = new ReadOperations(context, reader, readWorkers);
        SearchTasks tasks = new SearchTasks(context, waiter::fetchReadPoint, workers);
        routes.addAll(new ReadRoutes(reads, protocol, tasks).listRoutes());
        routes.addAll(new WriteRoutes(context, home, reads, waiter, workers).listRoutes());
        changes = new ChangeRoutes(context, reader, protocol, changeWorkers);
        routes.addAll(changes.listRoutes());
        ByteCountPolicy byteCounts = new ByteCountPolicy(waiter);
        routes.addAll(new ClusterRoutes(context, home, reader, byteCounts).listRoutes());
        routes.addAll(new MonitoringRoutes(context, byteCounts, workers).listRoutes());
        routes.addAll(new IndexRoutes(homeCalls, reader, waiter, protocol, context.settings(), workers).listRoutes());
        routes.addAll(new CatRoutes(reader, protocol, reads).listRoutes());
        routes.addAll(TaskRoutes.start(context, tasks, workers).listRoutes());
        routes.addAll(new StatsRoutes(context, waiter, workers).listRoutes());
        routes.addAll(new RebuildRoutes(homeCalls).listRoutes());
        routes.addAll(new BackupRoutes(context, homeCalls).listRoutes());
        routes.addAll(new WriteHoldRoutes(homeCalls, context.node().region()).listRoutes());
        routes.addAll(new HistoryRoutes(context, homeCalls, waiter).listRoutes());
        routes.addAll(new HealthRoutes(context, reader, waiter).listRoutes());
        routes.addAll(new SettingsRoutes(homeCalls, RUNTIME_SETTINGS).listRoutes());
        routes.addAll(new MembershipRoutes(homeCalls).listRoutes());
        verification = new VerifyRoutes(context, home);
        routes.addAll(verification.listRoutes());
        InetSocketAddress address = new InetSocketAddress(
                context.node().resolveBindHost(context.settings()),
                context.node().httpPort());
        server = new HttpServer(
                context.node().name(),
                address,
                routes,
                context.settings(),
                context.resources().getMemory(),
                workers,
                readWorkers,
                context.metrics());
    }

    public static GatewayRole start(RoleContext context, Path directory) {
        HomeClient home = new RoutingHomeClient(context);
        return new GatewayRole(context, home, RegionReadExecutor.start(context, home, ForkJoinPool.commonPool()));
    }

    private static ExecutorService createWorkers(String name, int coresPerThread) {
        return Threads.createPool(name, Math.max(2, Runtime.getRuntime().availableProcessors() / coresPerThread));
    }

    int getPort() {
        return server.getPort();
    }

    @Override
    public void close() {
        changes.stopWaiting();
        server.close();
        verification.close();
        workers.shutdown();
        readWorkers.shutdown();
        changeWorkers.shutdown();
    }
}
