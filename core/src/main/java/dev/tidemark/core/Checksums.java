package dev.tidemark.core;

import java.util.zip.CRC32C;

/** The checksum of Tidemark's own files and messages. */
public final class Checksums {
    private Checksums() {}

    /** Returns the CRC-32C of the range, from 0 to 2^32 - 1. */
    public static long computeCrc32c(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return checksum.getValue();
    }
}
