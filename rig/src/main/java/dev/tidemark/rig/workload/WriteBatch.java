package dev.tidemark.rig.workload;

import dev.tidemark.tools.client.RestRequest;
import java.util.List;

/** The writes of one request. */
public record WriteBatch(List<Write> writes, boolean bulk, RestRequest request) {}
