package dev.tidemark.rig.audit;

import dev.tidemark.tools.client.RequestFailedException;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Collects a history, on one monotonic clock. Thread-safe. */
final class Recorder {
    record Gateway(String region, String url, RestTarget target) {}

    record Exchange(Call call, @Nullable RestResponse response) {}

    final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    final Queue<Read> consumerReads = new ConcurrentLinkedQueue<>();
    final Queue<History.Refresh> refreshes = new ConcurrentLinkedQueue<>();
    final Queue<History.Episode> episodes = new ConcurrentLinkedQueue<>();
    final Map<Long, Integer> layoutsByGeneration = new ConcurrentHashMap<>();
    final Findings findings = new Findings();

    private final long originNanos = System.nanoTime();

    long getElapsedNanos() {
        return System.nanoTime() - originNanos;
    }

    /** Sends {@code request} once. The recorded interval always contains the server's work on an answered request. */
    Exchange sendRequest(Gateway gateway, RestRequest request) {
        long startNanos = getElapsedNanos();
        try {
            RestResponse response = gateway.target.execute(request);
            long sentNanos = response.sentNanos() - originNanos;
            long receivedNanos = response.receivedNanos() - originNanos;
            return new Exchange(
                    new Call(gateway.region, gateway.url, sentNanos, receivedNanos, response.status()), response);
        } catch (IOException e) {
            boolean unsent = e instanceof RequestFailedException failure && !failure.isOutcomeUnknown();
            int status = unsent ? Call.NOT_SENT : Call.NO_RESPONSE;
            return new Exchange(new Call(gateway.region, gateway.url, startNanos, getElapsedNanos(), status), null);
        }
    }

    /** Checks a promise now; a violation is described with the time. */
    void checkNow(Promise promise, boolean holds, String description) {
        findings.check(promise, holds, () -> "at " + Call.formatTime(getElapsedNanos()) + ": " + description);
    }

    History createHistory(History.Limits limits) {
        return new History(
                History.FORMAT_VERSION,
                limits,
                List.copyOf(writes),
                List.copyOf(reads),
                List.copyOf(consumerReads),
                List.copyOf(refreshes),
                Map.copyOf(layoutsByGeneration),
                List.copyOf(episodes),
                findings.listTallies());
    }
}
