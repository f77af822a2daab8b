package dev.tidemark.rig.audit;

/** What the audit checks. Each constant is one row of its report. */
public enum Promise {
    WRITE_ORDER("_seq_no is unique and follows real time"),
    LINEARIZABLE("writes to a document are linearizable"),
    REFUSED_NOT_SAVED("a refused write is never visible"),
    DURABLE("P1 no saved write is lost"),
    LAG_LIMIT("P1 searchable in time in each connected region"),
    VERSION_ORDER("P2 versions never fall, deletes are final"),
    WATERMARK_ORDER("P3 the watermark never decreases"),
    EXACT_DOCUMENTS("P3 documents are the state at the watermark"),
    EXACT_TOTALS("P3 counts and aggregations are the state at the watermark"),
    EQUAL_FACETS("P3 cached and computed facets agree at one watermark"),
    EQUAL_SCORES("P3 scores agree at one watermark and generation"),
    POINT_IN_TIME("P3 a point in time or scroll keeps its watermark"),
    LAG_BOUND("P4 lag_ms is an upper bound"),
    STALE_LABEL("P4 stale agrees with lag_ms"),
    FRESHNESS_DEMAND("P4 met demands are served, others get 412"),
    AVAILABLE("P4 a region answers, also while cut off"),
    REFRESH("refresh makes writes searchable"),
    GENERATION_ORDER("P5 the generation never decreases"),
    ONE_GENERATION("P5 one generation answers a search"),
    EXACT_PREVIEW("P5 a preview has its own layout and the same documents"),
    REGION_ROLLBACK("P5 the rollback of a region raises its generation"),
    CHANGE_FEED("the feed has each change once, in order, once searchable"),
    CHANGES_EXPIRED("an expired cursor gets changes_expired_exception"),
    RESPONSE_FORMAT("statuses, labels and sources are as documented"),
    RECOVERY("nodes stay up, and recover unattended"),
    CONVERGENCE("regions converge, rebuilds end, verify is clean");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
