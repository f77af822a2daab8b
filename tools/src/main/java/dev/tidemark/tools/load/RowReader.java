package dev.tidemark.tools.load;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Streams the records of a file. A bad record becomes a rejected row; an exception means that reading cannot go on. */
interface RowReader {
    /** Returns null at the end of the file. */
    @Nullable
    Row readRow() throws IOException;
}
