package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.SourceDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;

/**
 * The payload of a Raft entry that holds records.
 *
 * @param epochId the epoch of the leader that sequenced the batch
 * @param cost the flow-control cost of its records
 * @param deltasBySeqNo for the log nodes' stores; the channel carries the batch alone
 */
public record LogEntry(long epochId, int cost, Batch batch, Map<Long, SourceDelta> deltasBySeqNo) {
    private static final byte FORMAT_VERSION = 2;

    public byte[] encodeEntry() {
        Tick tick = batch.tick() == null ? Tick.ZERO : batch.tick();
        ByteBuffersDataOutput header = new ByteBuffersDataOutput();
        header.writeByte(FORMAT_VERSION);
        header.writeLong(epochId);
        header.writeInt(cost);
        header.writeLong(batch.firstSeqNo());
        header.writeLong(batch.lastSeqNo());
        header.writeLong(tick.number());
        header.writeLong(tick.catalogSeqNo());
        try {
            header.writeVInt(deltasBySeqNo.size());
            for (Map.Entry<Long, SourceDelta> delta : deltasBySeqNo.entrySet()) {
                header.writeVLong(delta.getKey() - batch.firstSeqNo());
                delta.getValue().writeTo(header, delta.getKey());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int headerLength = Math.toIntExact(header.size());
        byte[] encoded = Arrays.copyOf(header.toArrayCopy(), headerLength + batch.payload().length);
        System.arraycopy(batch.payload(), 0, encoded, headerLength, batch.payload().length);
        return encoded;
    }

    public static LogEntry decodeEntry(byte[] encoded) {
        ByteArrayDataInput input = new ByteArrayDataInput(encoded);
        if (input.readByte() != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Raft entry has format version " + encoded[0] + ", expected " + FORMAT_VERSION);
        }
        long epochId = input.readLong();
        int cost = input.readInt();
        long firstSeqNo = input.readLong();
        long lastSeqNo = input.readLong();
        Tick tick = new Tick(lastSeqNo, input.readLong(), input.readLong());
        int deltaCount = input.readVInt();
        Map<Long, SourceDelta> deltasBySeqNo = HashMap.newHashMap(deltaCount);
        for (int count = 0; count < deltaCount; count++) {
            long seqNo = firstSeqNo + input.readVLong();
            deltasBySeqNo.put(seqNo, SourceDelta.readFrom(input, seqNo));
        }
        byte[] payload = Arrays.copyOfRange(encoded, input.getPosition(), encoded.length);
        Batch batch = new Batch(firstSeqNo, lastSeqNo, tick.number() == 0 ? null : tick, payload);
        return new LogEntry(epochId, cost, batch, deltasBySeqNo);
    }
}
