/** Segment files, subscriptions, relays, pacing and the read point. */
package dev.tidemark.channel;
