package dev.tidemark.core.resources;

/**
 * The kind of a task, which selects its threads and its {@link Priority}. Every task of a shard whose generation does not
 * serve has {@link Priority#BACKGROUND} instead. A task must not wait for another task of a class with limited threads.
 */
public enum WorkClass {
    /** One step of a replica's live stream. Four threads per core. */
    APPLY(Priority.APPLY),
    /** A flush or a small merge, without which searches would slow down. A thread of its own. */
    FLUSH(Priority.APPLY),
    /** The workers of the {@link ReadQueue}, and their helpers. A thread of its own. */
    SEARCH(Priority.SEARCH),
    /** Commits, scrubs and file copies. Eight threads. */
    STORAGE(Priority.STORAGE),
    /** A short or blocking task that a request waits for. A thread of its own. */
    BLOCKING(Priority.STORAGE),
    /** The chunks of a backfill. One thread per core. */
    BACKFILL(Priority.MAINTENANCE),
    /** Other work that can be late, such as the flushes of a backfill. A thread of its own. */
    MAINTENANCE(Priority.MAINTENANCE),
    /** A merge that only reclaims space or joins large segments. It also yields to delayed searches. A thread of its own. */
    LARGE_MERGE(Priority.MAINTENANCE),
    /** The work of a rebuild, whichever shard it reads. One thread per core. */
    REBUILD(Priority.BACKGROUND);

    private final Priority priority;

    WorkClass(Priority priority) {
        this.priority = priority;
    }

    Priority getPriority() {
        return priority;
    }
}
