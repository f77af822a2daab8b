package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.History;
import dev.tidemark.protocol.history.ServedIndex;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first line of an export, whose rows are the changes of {@code index} after {@code afterSeqNo} through {@code
 * watermark}, in the history of {@code epochs}.
 *
 * @param baseSeqNo the position at which the index had {@code baseIndex}, and the aliases were {@code baseIndexNamesByAlias}
 * @param baseIndex null if the index was created later
 * @param regionAliases those of every index. One that has moved is left to the export of its new index.
 * @param regionIndexNames those of every index; null in a file of release 0.3.0
 */
public record ExportHeader(
        int formatVersion,
        long afterSeqNo,
        long watermark,
        List<History.Epoch> epochs,
        ServedIndex index,
        long baseSeqNo,
        @Nullable ServedIndex baseIndex,
        List<String> regionAliases,
        Map<String, String> baseIndexNamesByAlias,
        @Nullable List<String> regionIndexNames) {
    /** The only property of the line. */
    public static final String PROPERTY_NAME = "_export";

    static final int FORMAT_VERSION = 1;
}
