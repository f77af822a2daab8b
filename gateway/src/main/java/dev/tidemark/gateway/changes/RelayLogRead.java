package dev.tidemark.gateway.changes;

import dev.tidemark.channel.relay.BatchRequest;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One read of the log, which tries the region's relays in turn: this node, the leaf relays, and last those that decide the read point. */
final class RelayLogRead {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final RoleContext context;
    private final BatchRequest request;
    private final History history;
    private final List<String> voters;
    private final Iterator<String> relays;

    /** The voting relays whose log has passed the requested record, and lacks it. */
    private int gapCount;

    private @Nullable Throwable lastFailure;

    RelayLogRead(RoleContext context, BatchRequest request, History history) {
        this.context = context;
        this.request = request;
        this.history = history;
        NodeSpec node = context.node();
        voters = context.getTopology().listVotingRelays(node.region());
        List<String> order = new ArrayList<>(context.getTopology().listNodes(node.region(), Role.RELAY));
        Collections.rotate(order, node.name().hashCode());
        order.sort(Comparator.comparing((String relay) -> !relay.equals(node.name()))
                .thenComparing(voters::contains));
        relays =
                order.stream().filter(context.endpoint()::isResponsive).toList().iterator();
    }

    /** Returns at least one batch of {@code history}. Fails with status 410 if the region no longer has it, and with 429 or 503 if that is unknown. */
    CompletableFuture<BatchPage> fetchPage() {
        if (!relays.hasNext()) {
            return CompletableFuture.failedFuture(createError());
        }
        String relay = relays.next();
        return context.endpoint()
                .call(new Address(relay, Role.RELAY), Lane.BULK, request, CALL_TIMEOUT)
                .handle((page, failure) -> {
                    if (failure != null) {
                        lastFailure = Futures.unwrapFailure(failure);
                    } else if (page.batches().isEmpty()) {
                        gapCount += voters.contains(relay) && page.headSeqNo() > request.afterSeqNo() ? 1 : 0;
                    } else if (page.epochId()
                            == history.findEpochId(page.batches().getLast().lastSeqNo())) {
                        return CompletableFuture.completedFuture(page);
                    }
                    return fetchPage();
                })
                .thenCompose(Function.identity());
    }

    private ApiException createError() {
        String subject = "the changes after seq_no " + request.afterSeqNo();
        if (gapCount > voters.size() / 2) {
            return ChangeCursor.createExpiredError(
                    "region [" + context.node().region() + "] does not retain " + subject);
        }
        if (lastFailure instanceof ApiException error && error.getStatus() == 429) {
            return error;
        }
        return ApiException.unavailable(
                "no relay has returned " + subject + (lastFailure == null ? "" : ": " + lastFailure.getMessage()));
    }
}
