package dev.tidemark.index.build;

import dev.tidemark.index.memory.DocumentIndexer;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.PartialParser;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;

/**
 * The mean size of the affected fields of a document under a new layout, from a few evenly spaced documents. All are 0 if no source
 * is parsed.
 *
 * @param valueBytes the doc values, the points, and the terms of the fields without frequencies
 */
record FieldSample(double sourceBytes, double tokenCount, double valueBytes) {
    private static final int DOC_COUNT = 256;
    private static final long MAX_HEAP_BYTES = 8 << 20;

    /** Only the start of a longer source's indexing would fit the heap. It counts as plain text. */
    private static final int MAX_SOURCE_BYTES = 64 << 10;

    private static final int PLAIN_BYTES_PER_TOKEN = 6;

    /** A term's entry in the dictionary, without its bytes. */
    private static final int TERM_BYTES = 32;

    static FieldSample indexSample(List<LeafReader> segments, Schema schema, AffectedFields fields) throws IOException {
        long maxDoc = segments.stream().mapToLong(LeafReader::maxDoc).sum();
        if (maxDoc == 0 || !fields.requiresParsing()) {
            return new FieldSample(0, 0, 0);
        }
        PartialParser parser = new PartialParser(schema, fields);
        MemorySegment buffer = new MemorySegment(schema.getAnalyzer());
        int stride = (int) Math.ceilDiv(maxDoc, DOC_COUNT);
        double sampleCount = 0;
        long sourceBytes = 0;
        long tokenCount = 0;
        boolean hasFailed = false;
        for (LeafReader segment : segments) {
            StoredDocuments documents = new StoredDocuments(segment);
            for (int docId = 0;
                    docId < segment.maxDoc() && buffer.getAllocatedBytes() < MAX_HEAP_BYTES;
                    docId += stride) {
                StoredDocuments.Content content = documents.readContent(docId, documents.readContentSeqNo(docId));
                sampleCount++;
                sourceBytes += content.source().length;
                if (content.source().length > MAX_SOURCE_BYTES) {
                    tokenCount += content.source().length / PLAIN_BYTES_PER_TOKEN;
                } else if (!hasFailed) {
                    // A pattern that backtracks may take seconds for each document.
                    hasFailed = !tryAddDocument(buffer, schema, parser, content);
                }
            }
        }
        LeafReader reader = buffer.openReader();
        long valueBytes = 0;
        for (FieldInfo field : reader.getFieldInfos()) {
            tokenCount += Terms.getTerms(reader, field.name).getSumTotalTermFreq();
            valueBytes += countValueBytes(reader, field);
        }
        return new FieldSample(sourceBytes / sampleCount, tokenCount / sampleCount, valueBytes / sampleCount);
    }

    private static boolean tryAddDocument(
            MemorySegment buffer, Schema schema, PartialParser parser, StoredDocuments.Content content)
            throws IOException {
        byte[] source = BytesRef.deepCopyOf(content.source()).bytes;
        try {
            DocumentIndexer.addDocument(
                    buffer, schema, _ -> {}, onOmitted -> parser.parseFields(content.id(), source, true, onOmitted));
            return true;
        } catch (RuntimeException _) {
            // The build reports the document.
            return false;
        }
    }

    private static long countValueBytes(LeafReader reader, FieldInfo field) throws IOException {
        long byteCount = 0;
        if (field.getDocValuesType() == DocValuesType.BINARY) {
            BinaryDocValues values = DocValues.getBinary(reader, field.name);
            while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                byteCount += values.binaryValue().length;
            }
        } else if (field.getDocValuesType() == DocValuesType.SORTED_NUMERIC) {
            SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.name);
            while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                byteCount += (long) values.docValueCount() * Long.BYTES;
            }
        }
        if (field.getPointDimensionCount() > 0) {
            byteCount += reader.getPointValues(field.name).size() * Long.BYTES;
        }
        Terms terms = Terms.getTerms(reader, field.name);
        TermsEnum iterator = terms.hasFreqs() ? TermsEnum.EMPTY : terms.iterator();
        // A term that is unique in the sample is taken to be unique in the shard, in the postings and in the doc
        // values.
        for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
            byteCount += iterator.docFreq() == 1 ? TERM_BYTES + 2L * term.length : 0;
        }
        return byteCount;
    }
}
