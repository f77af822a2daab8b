package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiError;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.UnicodeUtil;

/**
 * The results of consecutive operations of one request, from that at {@code firstIndex} through one that emitted a
 * record. It shares the Raft entry of that record. Only a leader that gets the request again decodes the results.
 */
public record WriteReceipt(UUID requestId, int firstIndex, byte[] encodedResults) {
    /** The index of an outcome is its code in the log. */
    private static final List<Outcome> OUTCOMES = List.of(
            Outcome.CREATED,
            Outcome.UPDATED,
            Outcome.DELETED,
            Outcome.NOT_FOUND,
            Outcome.NOOP,
            Outcome.FAILED,
            Outcome.SKIPPED);

    /** The results that one open Raft entry has collected for one request. */
    record Builder(UUID requestId, int firstIndex, List<WriteResult> results) {
        WriteReceipt buildReceipt() {
            ByteBuffersDataOutput output = new ByteBuffersDataOutput();
            try {
                for (WriteResult result : results) {
                    output.writeByte((byte) OUTCOMES.indexOf(result.outcome()));
                    if (result.error() == null) {
                        output.writeVLong(result.version());
                        output.writeVLong(result.seqNo());
                    } else {
                        output.writeVInt(result.error().status());
                        output.writeString(result.error().type());
                        output.writeString(result.error().reason());
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return new WriteReceipt(requestId, firstIndex, output.toArrayCopy());
        }
    }

    static int countErrorBytes(WriteResult result) {
        ApiError error = result.error();
        return error == null
                ? 0
                : error.type().length()
                        + UnicodeUtil.calcUTF16toUTF8Length(
                                error.reason(), 0, error.reason().length());
    }

    List<WriteResult> decodeResults() {
        List<WriteResult> results = new ArrayList<>();
        ByteArrayDataInput input = new ByteArrayDataInput(encodedResults);
        try {
            while (!input.eof()) {
                Outcome outcome = OUTCOMES.get(input.readByte());
                results.add(
                        outcome == Outcome.FAILED
                                ? WriteResult.ofFailure(
                                        new ApiError(input.readVInt(), input.readString(), input.readString()))
                                : new WriteResult(outcome, input.readVLong(), input.readVLong(), null));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return results;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(requestId.getMostSignificantBits());
        output.writeLong(requestId.getLeastSignificantBits());
        output.writeVInt(firstIndex);
        output.writeVInt(encodedResults.length);
        output.writeBytes(encodedResults, encodedResults.length);
    }

    static WriteReceipt readFrom(ByteArrayDataInput input) {
        UUID requestId = new UUID(input.readLong(), input.readLong());
        int firstIndex = input.readVInt();
        byte[] encodedResults = new byte[input.readVInt()];
        input.readBytes(encodedResults, 0, encodedResults.length);
        return new WriteReceipt(requestId, firstIndex, encodedResults);
    }
}
