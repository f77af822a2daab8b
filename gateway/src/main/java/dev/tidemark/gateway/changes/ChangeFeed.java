package dev.tidemark.gateway.changes;

import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.Executor;

/** What the requests for changes of one gateway share. */
record ChangeFeed(
        RoleContext context,
        RegionReader reader,
        ReadProtocol protocol,
        Executor workers,
        ChangeCache cache,
        ShardProbes probes,
        WatermarkMonitor monitor,
        Counter changeCounter) {}
