package dev.tidemark.home.leader;

import dev.tidemark.channel.uplink.LinkStatus;

/**
 * The WAN bytes of one region in this term. A relay counts from its own start, and its first report can come at any time, so only
 * the increase between two of its reports is added.
 */
record WanByteCounter(long liveBytes, long bulkBytes) {
    static final WanByteCounter ZERO = new WanByteCounter(0, 0);

    WanByteCounter addIncrease(LinkStatus previous, LinkStatus current) {
        return new WanByteCounter(
                liveBytes + Math.max(0, current.liveWanBytes() - previous.liveWanBytes()),
                bulkBytes + Math.max(0, current.bulkWanBytes() - previous.bulkWanBytes()));
    }
}
