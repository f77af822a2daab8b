package dev.tidemark.home.store;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.ThreadEventLoop;
import java.time.Duration;
import java.util.Iterator;

/**
 * Verifies the checksums of every table file at start-up and then periodically, at a bounded rate. A follower reads
 * little of its store, so a corruption could otherwise stay unnoticed until its peers have lost their copies too.
 */
public final class StoreScrubber implements AutoCloseable {
    private static final long BYTES_PER_MILLISECOND = 32 << 10;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final DocumentStore store;
    private final Duration interval;
    private final ThreadEventLoop loop = new ThreadEventLoop("home-store-scrubber");

    /** Starts the first pass; {@code interval} separates the end of a pass from the start of the next. */
    public StoreScrubber(DocumentStore store, Duration interval) {
        this.store = store;
        this.interval = interval;
        scheduleStep(Duration.ZERO, this::startPass);
    }

    private void startPass() {
        verifyNextFile(store.listTableFiles().iterator());
    }

    private void verifyNextFile(Iterator<String> fileNames) {
        if (fileNames.hasNext()) {
            long byteCount = store.verifyTableFile(fileNames.next());
            scheduleStep(Duration.ofMillis(byteCount / BYTES_PER_MILLISECOND), () -> verifyNextFile(fileNames));
        } else {
            scheduleStep(interval, this::startPass);
        }
    }

    private void scheduleStep(Duration delay, Runnable step) {
        loop.schedule(delay, () -> {
            try {
                step.run();
            } catch (ApiException _) {
                // The store has failed, and will be reopened or replaced. The remaining files are still unverified.
                scheduleStep(RETRY_DELAY, step);
            }
        });
    }

    @Override
    public void close() {
        loop.close();
    }
}
