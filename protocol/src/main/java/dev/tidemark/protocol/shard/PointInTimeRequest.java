package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens, extends or closes a point in time on one index node.
 *
 * @param shardsToOpen empty unless the point in time is new
 * @param keepAliveMillis the time from now for which it stays open at least, or {@link #CLOSE}
 * @param requestScoped whether a gateway closes it when a request ends. The limits on the number and the lifetime of clients' points do not apply to it.
 * @param scrollBody the search of a new scroll, if it is too large for the scroll id
 * @param returnsLayout whether the definition has changed since {@code watermark}, so that the gateway needs the earlier one
 */
public record PointInTimeRequest(
        long id,
        long watermark,
        List<ShardId> shardsToOpen,
        long keepAliveMillis,
        boolean requestScoped,
        byte @Nullable [] scrollBody,
        boolean returnsLayout)
        implements Request<PointInTimeRequest.HeldShards> {
    public static final long CLOSE = -1;

    public PointInTimeRequest(
            long id,
            long watermark,
            List<ShardId> shardsToOpen,
            long keepAliveMillis,
            boolean requestScoped,
            byte @Nullable [] scrollBody) {
        this(id, watermark, shardsToOpen, keepAliveMillis, requestScoped, scrollBody, false);
    }

    /** The shards of the point in time that the node holds, or held before it was closed. */
    public record HeldShards(
            List<ShardId> shards,
            byte @Nullable [] scrollBody,
            @Nullable Layout layout) {}

    @Override
    public Class<HeldShards> getResponseType() {
        return HeldShards.class;
    }
}
