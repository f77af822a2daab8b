package dev.tidemark.index.store;

import java.io.IOException;

/** Work has not begun, because its files would not fit beside the node's reserve. */
public final class DiskSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    private final long lackingBytes;

    public DiskSpaceException(String subject, long lackingBytes) {
        super("the disk lacks " + lackingBytes + " bytes for " + subject);
        this.lackingBytes = lackingBytes;
    }

    public long getLackingBytes() {
        return lackingBytes;
    }
}
