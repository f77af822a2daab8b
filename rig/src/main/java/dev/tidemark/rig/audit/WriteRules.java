package dev.tidemark.rig.audit;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.rig.audit.Operation.Kind;

/** The documented result of each write in each state of an id: the sequential specification. */
record WriteRules(boolean allowRecreate, ClusterVersion clusterVersion) {
    /** What reads show of an id, its last external version, and whether a delete had that. */
    record State(DocumentState document, long externalVersion, boolean externalVersionOfDelete) {
        static final State ABSENT = new State(DocumentState.ABSENT, 0, false);
    }

    /** {@code state} equals the previous state unless {@code saved}. */
    record Result(int status, boolean saved, State state) {}

    Result applyOperation(State state, Operation operation, long seqNo) {
        Kind kind = operation.kind();
        int refusal = findRefusal(state, operation);
        if (refusal != 0 || kind == Kind.UPDATE_NOOP) {
            return new Result(refusal == 0 ? 200 : refusal, false, state);
        }

        DocumentState previous = state.document();
        long version = Math.max(previous.version() + 1, kind.hasExternalVersion() ? operation.condition() : 0);
        boolean keepsSource = kind.isUpdate() && previous.live();
        long baseToken = keepsSource ? previous.baseToken() : operation.token();
        int viewCount = (keepsSource ? previous.viewCount() : 0) + (kind == Kind.INCREMENT ? 1 : 0);
        DocumentState document = kind.isDelete()
                ? new DocumentState(false, version, seqNo, 0, 0, 0)
                : new DocumentState(true, version, seqNo, operation.token(), baseToken, viewCount);
        int status = previous.live() ? 200 : kind.isDelete() ? 404 : 201;
        if (!clusterVersion.isAtLeast(ClusterVersion.V0_4)) {
            return new Result(status, true, new State(document, version, false));
        }
        return new Result(
                status,
                true,
                kind.hasExternalVersion()
                        ? new State(document, operation.condition(), kind.isDelete())
                        : new State(document, state.externalVersion(), state.externalVersionOfDelete()));
    }

    /** Returns the status that refuses {@code operation}, or 0. */
    private int findRefusal(State current, Operation operation) {
        DocumentState state = current.document();
        Kind kind = operation.kind();
        boolean keepsVersionedDeletes = clusterVersion.isAtLeast(ClusterVersion.V0_5);
        boolean equalAllowed =
                !keepsVersionedDeletes && kind.isDelete() && state.live() && current.externalVersionOfDelete();
        if (kind.hasExternalVersion() && operation.condition() < current.externalVersion() + (equalAllowed ? 0 : 1)) {
            return 409;
        }
        if (kind.isUpdate() && kind != Kind.UPSERT && !state.live()) {
            return 404;
        }
        boolean deleted = !state.live() && state.version() > 0;
        boolean needsVersion = keepsVersionedDeletes && current.externalVersionOfDelete();
        boolean recreates = allowRecreate && ((kind == Kind.CREATE && !needsVersion) || kind == Kind.INDEX_EXTERNAL);
        if (deleted && !kind.isDelete() && !recreates) {
            return 410;
        }
        if (kind.hasSeqNoCondition() && !(state.live() && state.seqNo() == operation.condition())) {
            return 409;
        }
        return kind == Kind.CREATE && state.live() ? 409 : 0;
    }
}
