package dev.tidemark.tools.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the relay that pulls a region's WAN copy. It can be any voting relay, since a failover is never reverted. */
public final class WanRelayLookup {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private WanRelayLookup() {}

    /** Waits until exactly one of {@code relays} pulls the WAN copy, according to their region's {@code gateways}. */
    public static String awaitWanRelay(RestTarget gateways, List<String> relays, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            List<String> wanRelays = new ArrayList<>();
            for (String relay : relays) {
                RestResponse metrics = gateways.execute(RestRequest.create("GET", "/metrics?node=" + relay));
                if (new String(metrics.body(), StandardCharsets.UTF_8).contains("\ntidemark_relay_wan_active 1")) {
                    wanRelays.add(relay);
                }
            }
            if (wanRelays.size() == 1) {
                return wanRelays.getFirst();
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("expected one of " + relays + " to pull the WAN copy, found " + wanRelays);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
