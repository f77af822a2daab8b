package dev.tidemark.protocol.home;

/**
 * Begins the drain of a node, or cancels it if not {@code draining}.
 *
 * @param allowsSingleLogRegion whether the log may cease to survive the loss of a region
 */
public record DrainNodeRequest(String node, boolean draining, boolean allowsSingleLogRegion) implements CatalogChange {
    public DrainNodeRequest(String node, boolean draining) {
        this(node, draining, false);
    }
}
