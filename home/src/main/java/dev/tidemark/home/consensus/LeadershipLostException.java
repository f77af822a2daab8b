package dev.tidemark.home.consensus;

/** An append or a barrier failed because this node does not lead the requested term, or no longer does. */
public final class LeadershipLostException extends RuntimeException {
    private final boolean possiblyCommitted;

    public LeadershipLostException(String message, boolean possiblyCommitted) {
        super(message, null, false, false);
        this.possiblyCommitted = possiblyCommitted;
    }

    /** Returns false only if the entry never entered the log, so that it can never be committed. */
    public boolean isPossiblyCommitted() {
        return possiblyCommitted;
    }
}
