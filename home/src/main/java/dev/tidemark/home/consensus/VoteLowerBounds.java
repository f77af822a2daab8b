package dev.tidemark.home.consensus;

/**
 * Upper bounds on the promises that a restarted member may have forgotten.
 *
 * @param term the member may have voted in any term up to this one
 * @param log the member may have acknowledged any log up to this one
 */
public record VoteLowerBounds(long term, LogPosition log) {
    /** The floors of a new member id, which has promised nothing. */
    public static final VoteLowerBounds NONE = new VoteLowerBounds(0, LogPosition.NONE);

    public VoteLowerBounds raiseTo(long otherTerm, LogPosition otherLog) {
        // Ratis does not sync the directory of its term file, so a log can be ahead of the term beside it.
        long highestTerm = Math.max(term, Math.max(otherTerm, otherLog.term()));
        return new VoteLowerBounds(highestTerm, otherLog.compareTo(log) > 0 ? otherLog : log);
    }

    /** Applies to this member's votes for others and to its own campaigns. */
    public boolean allowsVote(long candidateTerm, LogPosition candidateLog) {
        return candidateTerm > term && allowsPreVote(candidateLog);
    }

    public boolean allowsPreVote(LogPosition candidateLog) {
        return candidateLog.compareTo(log) >= 0;
    }

    public boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }
}
