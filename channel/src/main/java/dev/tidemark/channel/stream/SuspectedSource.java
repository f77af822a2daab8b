package dev.tidemark.channel.stream;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one source that a subscriber avoids because its stream was slow. The cause may be the link or the subscriber, so no second source
 * is suspected until {@link LivenessTimeouts#SUSPECTED_SOURCE_EXPIRY} has passed. Confined to the event loop.
 */
public final class SuspectedSource {
    private static final Logger LOG = LoggerFactory.getLogger(SuspectedSource.class);

    private final EventLoop loop;
    private @Nullable Address source;
    private long expiryNanos;

    public SuspectedSource(EventLoop loop) {
        this.loop = loop;
        expiryNanos = loop.getNanoTime();
    }

    public void reportSlowStream(Address slowSource) {
        if (hasExpired()) {
            LOG.info("the stream from {} {} is slow; preferring other sources", slowSource.role(), slowSource.node());
            source = slowSource;
            expiryNanos = loop.getNanoTime() + loop.scaleTimeout(LivenessTimeouts.SUSPECTED_SOURCE_EXPIRY.toNanos());
        }
    }

    public boolean isSuspected(Address address) {
        return address.equals(source) && !hasExpired();
    }

    private boolean hasExpired() {
        return loop.getNanoTime() - expiryNanos >= 0;
    }
}
