package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import java.util.function.Consumer;

/** What every phase of one bench process shares. {@code log} takes progress lines. */
record BenchContext(
        BenchOptions options,
        Targets targets,
        ProcessGroup group,
        Assignment assignment,
        RestClient client,
        ListingGenerator listings,
        Consumer<String> log) {
    ListingIndex getIndex() {
        return new ListingIndex(options.indexName, options.hasViews());
    }

    ListingIndex getBatchIndex() {
        return new ListingIndex(options.indexName + "-batch", options.hasViews());
    }

    RestTarget openRegion(String region) {
        return client.openTarget(targets.getGateways(region));
    }

    RestTarget openHome() {
        return openRegion(targets.home());
    }

    /** Returns a client with connections of its own, for the measured requests of {@code requestKind}. */
    LoadClient openLoadClient(String region, Recorder recorder, String requestKind) {
        return new LoadClient(
                client.openTarget(targets.getGateways(region), options.clientOptions.createPolicy()),
                options.clientOptions,
                recorder,
                requestKind,
                requestKind.equals("search"));
    }

    StateComparison createComparison(String region, Checks checks) {
        return new StateComparison(region, openRegion(region), getIndex(), listings, checks, options.settleTimeout);
    }
}
