package dev.tidemark.core;

/** The versions of one stored format: this build writes {@code current}, and reads {@code oldest} to {@code current}. */
public record FormatVersion(int oldest, int current) {
    /** Throws unless this build reads {@code storedVersion}. {@code origin} names the file in the error. */
    public void checkReadable(int storedVersion, String origin) {
        if (storedVersion < oldest || storedVersion > current) {
            throw new IllegalStateException(origin + " has format version " + storedVersion + ", expected " + oldest
                    + (oldest == current ? "" : " to " + current));
        }
    }
}
