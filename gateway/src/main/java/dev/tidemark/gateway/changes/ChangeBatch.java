package dev.tidemark.gateway.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.query.SourceFilter;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * The changes of one batch of the log, rendered once for all consumers. A few flat arrays hold them, which cost a collection less than an object per change. Immutable.
 */
final class ChangeBatch {
    private static final byte[] SOURCE_KEY = ",\"_source\":".getBytes(UTF_8);
    private static final byte[] DOC_KEY = ",\"doc\":".getBytes(UTF_8);
    private static final int OVERHEAD_BYTES = 256;
    private static final int OVERHEAD_BYTES_PER_CHANGE = 2 * Long.BYTES + 3 * Integer.BYTES;
    private static final int EXPECTED_HEADER_BYTES = 96;

    final long firstSeqNo;
    final long lastSeqNo;

    private final int recordCount;
    private final long[] seqNos;
    private final long[] indexIds;

    /** The JSON object of each change, without its closing brace: a header, and except for a delete, a key and a body. */
    private final byte[] json;

    private final int[] startOffsets;
    private final int[] keyOffsets;
    private final int[] bodyOffsets;

    ChangeBatch(Batch batch) {
        List<LogRecord> records = batch.decodeRecords();
        List<DocumentRecord> documents = records.stream()
                .filter(DocumentRecord.class::isInstance)
                .map(DocumentRecord.class::cast)
                .toList();
        firstSeqNo = batch.firstSeqNo();
        lastSeqNo = batch.lastSeqNo();
        recordCount = records.size();
        seqNos = documents.stream().mapToLong(DocumentRecord::seqNo).toArray();
        indexIds = documents.stream().mapToLong(DocumentRecord::indexId).toArray();
        startOffsets = new int[documents.size() + 1];
        keyOffsets = new int[documents.size()];
        bodyOffsets = new int[documents.size()];
        ByteArrayOutputStream output = new ByteArrayOutputStream(documents.stream()
                .mapToInt(document -> EXPECTED_HEADER_BYTES + document.computeBodyBytes())
                .sum());
        for (int i = 0; i < documents.size(); i++) {
            DocumentRecord document = documents.get(i);
            output.writeBytes(renderHeader(document));
            keyOffsets[i] = output.size();
            if (document instanceof DocumentRecord.Put put) {
                output.writeBytes(SOURCE_KEY);
                bodyOffsets[i] = output.size();
                output.writeBytes(put.source());
            } else if (document instanceof DocumentRecord.Update update) {
                output.writeBytes(DOC_KEY);
                bodyOffsets[i] = output.size();
                output.writeBytes(renderPatch(update.patch()));
            }
            startOffsets[i + 1] = output.size();
        }
        json = output.toByteArray();
    }

    private static byte[] renderHeader(DocumentRecord document) {
        String operation = switch (document) {
            case DocumentRecord.Put _ -> "index";
            case DocumentRecord.Update _ -> "update";
            case DocumentRecord.Delete _ -> "delete";
        };
        StringBuilder id = new StringBuilder();
        JsonStringEncoder.getInstance().quoteAsString(document.id(), id);
        return ("{\"_seq_no\":" + document.seqNo() + ",\"_id\":\"" + id + "\",\"_version\":" + document.version()
                        + ",\"op\":\"" + operation + "\"")
                .getBytes(UTF_8);
    }

    /** Nests each value as its source does, so that a recursive merge updates that source. */
    private static byte[] renderPatch(AttributePatch patch) {
        ObjectNode root = Json.MAPPER.createObjectNode();
        for (AttributeValue value : patch.values()) {
            List<String> keys = value.listKeys();
            ObjectNode parent = root;
            for (String key : keys.subList(0, keys.size() - 1)) {
                parent = parent.withObjectProperty(key);
            }
            parent.putRawValue(keys.getLast(), new RawValue(new String(value.literal(), UTF_8)));
        }
        return Json.MAPPER.writeValueAsBytes(root);
    }

    /** Returns whether {@code seqNo} is among the positions that a restore has left unused, because a lost history may have them. */
    boolean skipsPosition(long seqNo) {
        return seqNo >= firstSeqNo && lastSeqNo - firstSeqNo >= recordCount;
    }

    int getChangeCount() {
        return seqNos.length;
    }

    /** Returns the index of the first change after {@code seqNo}. */
    int findChangeAfter(long seqNo) {
        return Math.abs(Arrays.binarySearch(seqNos, seqNo) + 1);
    }

    long getSeqNo(int changeIndex) {
        return seqNos[changeIndex];
    }

    long getIndexId(int changeIndex) {
        return indexIds[changeIndex];
    }

    long getHeapBytes() {
        return OVERHEAD_BYTES + json.length + (long) OVERHEAD_BYTES_PER_CHANGE * seqNos.length;
    }

    /** Appends a change as a JSON object. With {@code includesBody}, its body passes each of {@code filters}. */
    void writeChange(
            int changeIndex,
            boolean includesBody,
            List<SourceFilter> filters,
            Runnable deadlineCheck,
            BytesRefBuilder output) {
        int startOffset = startOffsets[changeIndex];
        int endOffset = includesBody ? startOffsets[changeIndex + 1] : keyOffsets[changeIndex];
        if (filters.isEmpty() || endOffset == keyOffsets[changeIndex]) {
            output.append(json, startOffset, endOffset - startOffset);
        } else {
            byte[] body = Arrays.copyOfRange(json, bodyOffsets[changeIndex], endOffset);
            for (SourceFilter filter : filters) {
                body = filter.filterSource(body, deadlineCheck);
            }
            output.append(json, startOffset, bodyOffsets[changeIndex] - startOffset);
            output.append(body, 0, body.length);
        }
        output.append((byte) '}');
    }
}
