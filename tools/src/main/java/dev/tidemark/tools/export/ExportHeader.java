package dev.tidemark.tools.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param fromLogNode whether the rows are those of a fenced log node, which may be newer than a region's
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
        @Nullable List<String> regionIndexNames,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean fromLogNode) {
    /** The only property of the line. */
    public static final String PROPERTY_NAME = "_export";

    static final int FORMAT_VERSION = 1;

    String describeRows(long putCount, long deleteCount) {
        return putCount + " documents and " + deleteCount + " deletes, from after seq_no " + afterSeqNo + " through "
                + watermark;
    }
}
