package dev.tidemark.mapping;

import dev.tidemark.core.Checksums;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersionCodec;
import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The three Lucene fields that hold a {@link Put}, and a reader of them in one segment. An instance is not thread-safe.
 *
 * <ul>
 *   <li>{@code _id}: one term, the big-endian id hash followed by the id. Term order is therefore the key order of the
 *       home store, and a hash range is a term range. An id that is too long for a term is replaced by its digest.
 *   <li>{@code _seq_no}: numeric doc values.
 *   <li>{@code _source}: binary doc values with the format version, the document version, the id, the
 *       {@linkplain ExternalVersionCodec external version} and the source, so that a hit costs one uncompressed read.
 *       A CRC-32C follows, because Lucene does not verify a file's checksum on
 *       a random read, and these bytes go to clients and into rebuilds unparsed. The checksum is combined with the
 *       {@code _seq_no}, so that another document's value fails it too.
 * </ul>
 */
public final class StoredDocuments {
    public static final String ID_FIELD = "_id";
    public static final String SEQ_NO_FIELD = "_seq_no";
    public static final String SOURCE_FIELD = "_source";
    private static final byte FORMAT_VERSION = 2;
    private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

    private final LeafReader reader;
    private @Nullable TermsEnum idTerms;
    private @Nullable NumericDocValues seqNos;
    private @Nullable BinaryDocValues sources;

    /** The value of the {@code _source} field. {@code source} is valid until the next read from the segment. */
    public record Content(String id, long version, ExternalVersion externalVersion, BytesRef source) {}

    public StoredDocuments(LeafReader reader) {
        this.reader = reader;
    }

    /** Returns a mutable document that can be read by id and backfilled, but has no mapped field. */
    public static List<IndexableField> createUnindexedDocument(Put put) {
        BytesRef idTerm = createIdTerm(put.id()).bytes();
        BytesRef id = new BytesRef(put.id());
        int idLength = id.length;
        BytesRef distance = encodeVersionDistance(put);
        ByteBuffer stored = ByteBuffer.allocate(
                        HEADER_BYTES + idLength + distance.length + put.source().length + Integer.BYTES)
                .put(ExternalVersionCodec.addCode(FORMAT_VERSION, put.version(), put.externalVersion()))
                .putLong(put.version())
                .putInt(idLength)
                .put(id.bytes, 0, idLength)
                .put(distance.bytes, 0, distance.length)
                .put(put.source());
        stored.putInt(computeChecksum(stored.array(), 0, stored.position(), put.seqNo()));
        List<IndexableField> document = new ArrayList<>(16);
        document.add(new StringField(ID_FIELD, idTerm, Field.Store.NO));
        document.add(new NumericDocValuesField(SEQ_NO_FIELD, put.seqNo()));
        document.add(new BinaryDocValuesField(SOURCE_FIELD, new BytesRef(stored.array())));
        return document;
    }

    private static BytesRef encodeVersionDistance(Put put) {
        byte[] bytes = new byte[ExternalVersionCodec.MAX_DISTANCE_BYTES];
        ByteArrayDataOutput output = new ByteArrayDataOutput(bytes);
        try {
            ExternalVersionCodec.writeDistance(output, put.version(), put.externalVersion());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new BytesRef(bytes, 0, output.getPosition());
    }

    public static Term createIdTerm(String id) {
        BytesRef idBytes = new BytesRef(id);
        if (Integer.BYTES + idBytes.length > IndexWriter.MAX_TERM_LENGTH) {
            idBytes = digestId(idBytes);
        }
        ByteBuffer term = ByteBuffer.allocate(Integer.BYTES + idBytes.length)
                .putInt((int) HashRange.hashId(id))
                .put(idBytes.bytes, 0, idBytes.length);
        return new Term(ID_FIELD, new BytesRef(term.array()));
    }

    /** Returns the byte 0xFF, which no UTF-8 text has, and the SHA-256 of {@code id}. */
    private static BytesRef digestId(BytesRef id) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(id.bytes, id.offset, id.length);
            return new BytesRef(ByteBuffer.allocate(1 + digest.getDigestLength())
                    .put((byte) 0xFF)
                    .put(digest.digest())
                    .array());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the lower bound of the id terms with {@code hash}, which is less than {@link HashRange#HASH_COUNT}. */
    public static BytesRef encodeHash(long hash) {
        return new BytesRef(
                ByteBuffer.allocate(Integer.BYTES).putInt((int) hash).array());
    }

    public static long decodeHash(BytesRef idTerm) {
        return Integer.toUnsignedLong(ByteBuffer.wrap(idTerm.bytes).getInt(idTerm.offset));
    }

    public static String decodeId(BytesRef idTerm) {
        return new String(
                idTerm.bytes, idTerm.offset + Integer.BYTES, idTerm.length - Integer.BYTES, StandardCharsets.UTF_8);
    }

    /** Returns the live document {@code id} of {@code reader}, or null. */
    public static @Nullable Put findDocument(IndexReader reader, long indexId, String id) throws IOException {
        BytesRef idTerm = createIdTerm(id).bytes();
        for (LeafReaderContext leaf : reader.leaves()) {
            StoredDocuments documents = new StoredDocuments(leaf.reader());
            int docId = documents.findDocId(idTerm);
            if (docId >= 0) {
                return documents.readPut(docId, indexId);
            }
        }
        return null;
    }

    /** Returns the doc id of the live document {@code id} in this segment, or -1. */
    public int findDocId(String id) throws IOException {
        return findDocId(createIdTerm(id).bytes());
    }

    public int findDocId(BytesRef idTerm) throws IOException {
        if (idTerms == null) {
            idTerms = Terms.getTerms(reader, ID_FIELD).iterator();
        }
        if (idTerms.seekExact(idTerm)) {
            Bits liveDocs = reader.getLiveDocs();
            PostingsEnum postings = idTerms.postings(null, PostingsEnum.NONE);
            while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (liveDocs == null || liveDocs.get(postings.docID())) {
                    return postings.docID();
                }
            }
        }
        return -1;
    }

    /** Reads documents in any order; ascending order is the fastest. */
    public long readSeqNo(int docId) throws IOException {
        if (seqNos == null || seqNos.docID() > docId) {
            seqNos = DocValues.getNumeric(reader, SEQ_NO_FIELD);
        }
        if (!seqNos.advanceExact(docId)) {
            throw new CorruptIndexException("document " + docId + " has no " + SEQ_NO_FIELD, reader.toString());
        }
        return seqNos.longValue();
    }

    /** Reads documents in any order; ascending order is the fastest. */
    public Put readPut(int docId, long indexId) throws IOException {
        long seqNo = readSeqNo(docId);
        Content content = readContent(docId, seqNo);
        return new Put(
                seqNo,
                indexId,
                content.id(),
                content.version(),
                content.externalVersion(),
                BytesRef.deepCopyOf(content.source()).bytes);
    }

    /** Reads documents in any order. {@code seqNo} is the document's. */
    public Content readContent(int docId, long seqNo) throws IOException {
        if (sources == null || sources.docID() > docId) {
            sources = DocValues.getBinary(reader, SOURCE_FIELD);
        }
        return readContent(sources, docId, seqNo);
    }

    /** Reads from {@code values}, which are this segment's of {@link #SOURCE_FIELD}. */
    public Content readContent(BinaryDocValues values, int docId, long seqNo) throws IOException {
        BytesRef value = values.advanceExact(docId) ? values.binaryValue() : new BytesRef();
        ByteBuffer stored = ByteBuffer.wrap(value.bytes, value.offset, value.length);
        int contentLength = value.length - Integer.BYTES;
        if (contentLength < HEADER_BYTES
                || stored.getInt(value.offset + contentLength)
                        != computeChecksum(value.bytes, value.offset, contentLength, seqNo)
                || ExternalVersionCodec.removeCode(stored.get(value.offset)) != FORMAT_VERSION) {
            throw new CorruptIndexException(
                    "document " + docId + " has no valid " + SOURCE_FIELD + " of format version " + FORMAT_VERSION,
                    reader.toString());
        }
        byte header = stored.get();
        long version = stored.getLong();
        int idLength = stored.getInt();

        String id = new String(value.bytes, stored.position(), idLength, StandardCharsets.UTF_8);
        int endOffset = value.offset + contentLength;
        int distanceOffset = stored.position() + idLength;
        ByteArrayDataInput input = new ByteArrayDataInput(value.bytes, distanceOffset, endOffset - distanceOffset);
        ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
        return new Content(
                id,
                version,
                externalVersion,
                new BytesRef(value.bytes, input.getPosition(), endOffset - input.getPosition()));
    }

    private static int computeChecksum(byte[] bytes, int offset, int length, long seqNo) {
        return (int) Checksums.computeCrc32c(bytes, offset, length) ^ Long.hashCode(seqNo);
    }
}
