package dev.tidemark.home.sequencer;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.SourceDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;

/**
 * The payload of a Raft entry that holds records.
 *
 * @param epochId the epoch of the leader that sequenced the batch
 * @param cost the flow-control cost of its records
 * @param deltasBySeqNo for the log nodes' stores. Only a leader of release 0.3.0 or earlier gives a put one. For an attribute update, see
 *     {@link SourceDelta#createExpansionMarker}.
 * @param receipts for a later leader that gets one of the requests again
 */
public record LogEntry(
        long epochId, int cost, Batch batch, Map<Long, SourceDelta> deltasBySeqNo, List<WriteReceipt> receipts) {

    private static final int FIRST_VERSION_WITH_RECEIPTS = 3;

    /** Returns the catalog after this entry, or empty if the entry does not continue the position and the epoch of {@code applied}. */
    public Optional<Catalog> findCatalogAfter(AppliedState applied) {
        return Optional.of(batch.findCatalog().orElse(applied.catalog()))
                .filter(catalog -> batch.firstSeqNo() == applied.seqNo() + 1
                        && catalog.seqNo() > 0
                        && catalog.history().getLastEpochId() == epochId
                        && !(batch.hasCatalog()
                                && catalog.history()
                                        .conflictsWith(
                                                catalog.seqNo(),
                                                applied.catalog().history(),
                                                applied.seqNo())));
    }

    public byte[] encodeEntry() {
        Tick tick = batch.tick() == null ? Tick.ZERO : batch.tick();
        ByteBuffersDataOutput header = new ByteBuffersDataOutput();
        // Raft's connections ignore the cluster version. An earlier build halts at the catalog that raises it, and so
        // applies no later entry.
        ClusterVersion clusterVersion =
                batch.findCatalog().map(Catalog::clusterVersion).orElse(ClusterVersion.V0_3);
        header.writeByte((byte) clusterVersion.getFormatVersion());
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
            header.writeVInt(receipts.size());
            for (WriteReceipt receipt : receipts) {
                receipt.writeTo(header);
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
        byte version = input.readByte();
        Catalog.FORMAT_VERSION.checkReadable(version, "Raft entry");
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
        List<WriteReceipt> receipts = new ArrayList<>();
        for (int count = version >= FIRST_VERSION_WITH_RECEIPTS ? input.readVInt() : 0; count > 0; count--) {
            receipts.add(WriteReceipt.readFrom(input));
        }
        byte[] payload = Arrays.copyOfRange(encoded, input.getPosition(), encoded.length);
        Batch batch = new Batch(firstSeqNo, lastSeqNo, tick.number() == 0 ? null : tick, payload);
        return new LogEntry(epochId, cost, batch, deltasBySeqNo, receipts);
    }
}
