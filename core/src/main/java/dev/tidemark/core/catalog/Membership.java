package dev.tidemark.core.catalog;

import dev.tidemark.core.config.Topology;

/** The newest topology that a node has seen: its configuration's, until a role observes a catalog. Thread-safe. */
public final class Membership {
    private volatile Topology topology;
    private long catalogSeqNo;

    public Membership(Topology configuredTopology) {
        this.topology = configuredTopology;
    }

    public Topology getTopology() {
        return topology;
    }

    public synchronized void observeCatalog(Catalog catalog) {
        if (catalog.seqNo() > catalogSeqNo) {
            catalogSeqNo = catalog.seqNo();
            topology = catalog.topology();
        }
    }
}
