package dev.tidemark.home.consensus.ratis;

import java.util.function.Consumer;
import org.apache.ratis.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the death of one of a Ratis server's threads into a restart of that server, not of the process. */
final class RatisThreadGroup extends ThreadGroup {
    private static final Logger LOG = LoggerFactory.getLogger(RatisThreadGroup.class);

    private final Consumer<String> onFailure;

    RatisThreadGroup(String name, Consumer<String> onFailure) {
        super(name);
        this.onFailure = onFailure;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        // A thread that the state machine starts inherits this group.
        if (thread instanceof Daemon && failure instanceof RuntimeException) {
            LOG.error("Ratis thread [{}] failed", thread.getName(), failure);
            onFailure.accept(failure.toString());
        } else {
            super.uncaughtException(thread, failure);
        }
    }
}
