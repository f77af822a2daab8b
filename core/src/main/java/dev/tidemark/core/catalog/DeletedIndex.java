package dev.tidemark.core.catalog;

/**
 * A deleted index whose documents and tombstones home still stores. No region holds it.
 *
 * @param index as it was deleted, without its placement, and before cluster version 0.5 without its aliases
 * @param highestGenerationNumber a restore numbers the generations above it
 * @param deletedAtMillis the leader's wall clock, which is only displayed
 * @param elapsedMillis a lower bound of the time since the deletion, which leaders have measured on their monotonic clocks
 */
public record DeletedIndex(
        IndexMetadata index,
        int highestGenerationNumber,
        long deletedAtMillis,
        long retentionMillis,
        long elapsedMillis) {
    public String getUuid() {
        return index.getUuid();
    }

    /** Unlike {@link #getUuid}, it differs between the indexes that one catalog record has restored. */
    public String getQualifiedUuid() {
        return getUuid() + "-" + index.id();
    }

    public DeletedIndex withHighestGenerationNumber(int number) {
        return new DeletedIndex(index, number, deletedAtMillis, retentionMillis, elapsedMillis);
    }

    public DeletedIndex withElapsedMillis(long millis) {
        return new DeletedIndex(index, highestGenerationNumber, deletedAtMillis, retentionMillis, millis);
    }
}
