package dev.tidemark.cli;

import dev.tidemark.channel.relay.RelayRole;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.gateway.GatewayRole;
import dev.tidemark.gateway.monitoring.MetricsService;
import dev.tidemark.home.HomeRole;
import dev.tidemark.index.IndexRole;
import dev.tidemark.mapping.Schema;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.SendBatch;
import dev.tidemark.transport.TopologyGossip;
import dev.tidemark.transport.netty.NettyTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.logging.LogbackMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The roles of one node, and what they share: the data directory, the transport, the membership and the metrics. */
final class Node implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    /**
     * How long a stopped log node keeps refusing writes that are on their way to it. The gateway resends a refused
     * write, but must report one whose connection closed as unknown.
     */
    private static final Duration REFUSAL_PERIOD = Duration.ofSeconds(1);

    /** The resource that was opened last is first. */
    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

    /** Starts the node's roles, each in its own subdirectory, and returns without waiting for other nodes. */
    void start(ClusterConfig config, NodeSpec spec, Path dataDirectory) throws IOException {
        if (Files.notExists(dataDirectory.resolve(Role.LOG.toString()))) {
            spec.checkRaftHost();
        }
        resources.push(DataDirectory.open(dataDirectory, new DataDirectory.Owner(config.clusterId(), spec.name())));
        MeterRegistry metrics = createMeterRegistry(dataDirectory);
        MetricsService metricsService = new MetricsService();
        resources.push(metricsService);

        ThreadResources nodeResources = new ThreadResources(
                spec.roles(),
                config.settings(),
                metrics,
                ThreadResources.Machine.ofProcess(spec.roles()),
                SendBatch::runBatched);
        resources.push(nodeResources);
        Disk disk = new FileDisk(dataDirectory);
        Membership membership = TopologyGossip.loadMembership(disk, config.topology(), spec.name());
        membership.setCatalogListener(Schema::retainSchemas);
        NettyTransport transport = NettyTransport.start(
                new NettyTransport.Identity(config.clusterId(), spec), membership, config.settings(), metrics);
        resources.push(transport);
        BiFunction<String, Role, RoleContext> contextFactory = (threadName, role) -> {
            ThreadEventLoop loop =
                    new ThreadEventLoop(threadName, config.settings().get(CoreSettings.TIMER_SCALE));
            resources.push(loop);
            // Epoch and member ids come from this generator, so two processes must not share a seed.
            SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
            return new RoleContext(
                    spec,
                    membership,
                    config.settings(),
                    transport.getEndpoint(role),
                    loop,
                    random,
                    metrics,
                    nodeResources);
        };
        if (spec.hasRole(Role.LOG)) {
            resources.push(() -> Thread.sleep(REFUSAL_PERIOD));
        }
        TopologyGossip.start(contextFactory.apply("topology", TopologyGossip.getGossipRole(spec)), disk);
        // The roles close in reverse: the gateway finishes its requests while the node's other roles still serve them.
        for (Role role : spec.roles().stream().sorted().toList()) {
            RoleContext context = contextFactory.apply(role.toString(), role);
            metricsService.registerHandler(context);
            resources.push(startRole(role, context, contextFactory, dataDirectory.resolve(role.toString())));
            resources.push(() -> transport.refuseMessages(role));
        }
        LOGGER.info("Node [{}] of region [{}] started with roles {}", spec.name(), spec.region(), spec.roles());
    }

    @Override
    public void close() {
        for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
            try {
                resource.close();
            } catch (Exception e) {
                LOGGER.warn("Cannot close {}", resource.getClass().getSimpleName(), e);
            }
        }
    }

    private static AutoCloseable startRole(
            Role role, RoleContext context, BiFunction<String, Role, RoleContext> contextFactory, Path directory) {
        return switch (role) {
            case LOG -> HomeRole.start(context, directory);
            case RELAY -> RelayRole.start(context, contextFactory.apply("read-point", role), directory);
            case INDEX -> IndexRole.start(context, directory);
            case GATEWAY -> GatewayRole.start(context, directory);
        };
    }

    private MeterRegistry createMeterRegistry(Path dataDirectory) {
        MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        JvmGcMetrics gcMetrics = new JvmGcMetrics();
        resources.push(gcMetrics);
        gcMetrics.bindTo(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new JvmThreadMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        ThreadCpuMetrics.registerMeters(registry);
        new UptimeMetrics().bindTo(registry);
        new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
        LogbackMetrics logMetrics = new LogbackMetrics();
        resources.push(logMetrics);
        logMetrics.bindTo(registry);
        return registry;
    }
}
