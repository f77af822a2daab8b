package dev.tidemark.rig.workload;

import dev.tidemark.tools.client.RestRequest;
import java.util.List;
import java.util.Map;

/** The writes of one request. {@code createdSlotsByRank} has the popularity ranks that its creates take. */
public record WriteBatch(
        List<Write> writes, boolean bulk, RestRequest request, Map<Integer, Integer> createdSlotsByRank) {}
