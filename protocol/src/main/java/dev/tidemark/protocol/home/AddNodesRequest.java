package dev.tidemark.protocol.home;

import dev.tidemark.core.config.NodeSpec;
import java.util.List;

/** Adds nodes, and with them any region that they name. */
public record AddNodesRequest(List<NodeSpec> nodes) implements CatalogChange {}
