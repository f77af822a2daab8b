package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.VersionedDeletes;
import dev.tidemark.tools.load.DocumentReader;
import dev.tidemark.tools.load.ExportChecksum;
import java.io.IOException;
import java.io.Writer;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Writes the lines of an export: its header, its rows, and its {@link ExportChecksum}. Not thread-safe. */
final class ExportWriter {
    private final Writer output;
    private final ExportHeader header;
    private final VersionedDeletes versionedDeletes;
    private final boolean hasInexactOrigin;
    private final ExportChecksum checksum = new ExportChecksum();
    private long putCount;
    private long deleteCount;

    /** {@code catalog} is that of the exported history, with every index. */
    ExportWriter(Writer output, ExportHeader header, Catalog catalog) throws IOException {
        versionedDeletes = VersionedDeletes.fromCatalog(catalog);
        hasInexactOrigin = catalog.clusterVersion().hasInexactOrigin();
        this.output = output;
        this.header = header;
        writeLine(Map.of(ExportChecksum.HEADER_PROPERTY_NAME, header));
    }

    void writeRecord(DocumentRecord record) throws IOException {
        ObjectNode row = Json.MAPPER.createObjectNode().put("_id", record.id()).put("_version", record.version());
        ExternalVersion external = record.externalVersion();
        // At its new position, such a tombstone would count as that of a versioned delete.
        if (record instanceof DocumentRecord.Delete
                && external.isImpliedBy(record.version())
                && !versionedDeletes.isVersioned(record.seqNo(), external)) {
            external = new ExternalVersion(external.value(), ExternalVersion.Origin.EARLIER_DELETE);
        }
        if (!external.isImpliedBy(record.version())) {
            row.put(ExternalVersion.FIELD_NAME, external.formatText());
        }
        if (header.fromLogNode()) {
            // Only the position distinguishes a row that the recovery has loaded from a later put with the same version
            // and source.
            row.put(DocumentReader.METADATA_SEQ_NO_FIELD, record.seqNo());
        }
        if (record instanceof DocumentRecord.Put put) {
            row.putRawValue("_source", new RawValue(new String(put.source(), UTF_8)));
        } else {
            row.putNull("_source");
        }
        writeRow(row, record instanceof DocumentRecord.Put put ? put.contentSeqNo() : record.seqNo());
    }

    /** Returns whether {@link #writeRow} distinguishes a put from a later attribute update in the index with {@code indexId}. */
    boolean needsContentSeqNo(long indexId) {
        return indexId < versionedDeletes.separateVersionsSeqNo();
    }

    /** The {@code _source} of a delete is null. {@code contentSeqNo} is the position of the row's last put. */
    void writeRow(ObjectNode row, long contentSeqNo) throws IOException {
        if (contentSeqNo < versionedDeletes.separateVersionsSeqNo()
                && !row.path("_source").isNull()) {
            markInexactVersion(row);
        }
        writeLine(row);
        if (row.path("_source").isNull()) {
            deleteCount++;
        } else {
            putCount++;
        }
    }

    /** At its new position, a document of release 0.3.0 would count as one with an exact external version. */
    private void markInexactVersion(ObjectNode row) {
        long version = row.required("_version").asLong();
        ExternalVersion external = row.has(ExternalVersion.FIELD_NAME)
                ? ExternalVersion.parseText(
                        row.required(ExternalVersion.FIELD_NAME).asString())
                : ExternalVersion.ofInexactPut(version);
        if (hasInexactOrigin && external.origin() == ExternalVersion.Origin.EARLIER_PUT && external.value() < version) {
            external = external.withOrigin(ExternalVersion.Origin.INEXACT_PUT);
        }
        row.put(ExternalVersion.FIELD_NAME, external.formatText());
    }

    long getRowCount() {
        return putCount + deleteCount;
    }

    /** Marks the export as whole, and returns a summary of its rows. */
    String writeTrailer() throws IOException {
        output.write(checksum.formatTrailer() + '\n');
        return putCount + " documents and " + deleteCount + " deletes, from after seq_no " + header.afterSeqNo()
                + " through " + header.watermark() + (header.term() == null ? "" : " in term " + header.term());
    }

    /** A source can have line breaks, but only between its tokens. */
    private void writeLine(Object value) throws IOException {
        String line = Json.MAPPER.writeValueAsString(value).replace('\n', ' ').replace('\r', ' ');
        checksum.addLine(line);
        output.write(line);
        output.write('\n');
    }
}
