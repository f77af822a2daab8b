package dev.tidemark.rig.workload;

/** One write of the workload. {@code revision} is unique within a partition and determines what is written. */
public record Write(Kind kind, int slot, int revision) {
    public enum Kind {
        CREATE,
        EDIT,
        PRICE_CHANGE,
        DELETE;

        public boolean hasFullSource() {
            return this == CREATE || this == EDIT;
        }
    }
}
