package dev.tidemark.index.updates;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The update files of one directory. {@code updates-ID} is one table between a header with that random id and a footer.
 * Thread-safe.
 */
public final class UpdateFiles {
    private static final String NAME_PREFIX = "updates-";
    private static final String FORMAT_NAME = "TidemarkUpdates";
    private static final int FORMAT_VERSION = 1;

    /** The entries of a new segment or a point in time stay on the heap up to this size. */
    static final long MIN_FILE_BYTES = 32 << 10;

    /** Learns of each file that is mapped. */
    public interface Listener {
        /** The result is closed once the file is unmapped. */
        Closeable registerFile(String fileName);
    }

    private final Directory directory;
    private final Listener listener;

    /** {@code directory} verifies a file's checksum when it opens the file. */
    public UpdateFiles(Directory directory, Listener listener) {
        this.directory = directory;
        this.listener = listener;
    }

    /** Opens one segment's {@code fileNames}, oldest first. The caller releases the result. */
    public UpdateTables openFiles(List<String> fileNames) throws IOException {
        List<UpdateTable> tables = new ArrayList<>();
        try {
            for (String fileName : fileNames) {
                tables.add(openFile(fileName, TableWriter::scanTable));
            }
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(new UpdateTables(tables)::releaseFiles);
            throw e;
        }
        return new UpdateTables(tables);
    }

    /** Returns the entries of a new segment. The caller releases the result. */
    public UpdateTables mergeSegments(TableMerge merge) throws IOException {
        long inputBytes = merge.getInputBytes();
        if (inputBytes == 0) {
            return UpdateTables.EMPTY;
        }
        return new UpdateTables(
                List.of(inputBytes < MIN_FILE_BYTES ? UpdateTable.writeToHeap(merge::writeTable) : createFile(merge)));
    }

    /** Returns {@code updates} with its heap tables in a file, if it {@link UpdateTables#isSpillable}. The caller releases the result. */
    public UpdateTables spillTables(UpdateTables updates) throws IOException {
        if (!updates.isSpillable()) {
            updates.acquireFiles();
            return updates;
        }
        List<UpdateTable> tables = updates.getTables();
        List<UpdateTable> olderFiles =
                tables.stream().takeWhile(table -> !table.isOnHeap()).toList();
        UpdateTable newFile =
                createFile(TableMerge.createCompaction(tables.subList(olderFiles.size(), tables.size()), null));
        new UpdateTables(olderFiles).acquireFiles();
        return new UpdateTables(
                Stream.concat(olderFiles.stream(), Stream.of(newFile)).toList());
    }

    /**
     * Writes each run of the heap tables of {@code updates} as a file of {@code target}. Returns the names of these files
     * and of those of the other tables, oldest first.
     */
    public static List<String> writeHeapTables(Directory target, UpdateTables updates, @Nullable Bits liveDocs)
            throws IOException {
        List<String> fileNames = new ArrayList<>();
        List<UpdateTable> tables = updates.getTables();
        int tableIndex = 0;
        while (tableIndex < tables.size()) {
            String fileName = tables.get(tableIndex).getFileName();
            if (fileName == null) {
                List<UpdateTable> run = tables.stream()
                        .skip(tableIndex)
                        .takeWhile(UpdateTable::isOnHeap)
                        .toList();
                fileName = generateFileName();
                writeFile(target, fileName, TableMerge.createCompaction(run, liveDocs)::writeTable);
                tableIndex += run.size();
            } else {
                tableIndex++;
            }
            fileNames.add(fileName);
        }
        return fileNames;
    }

    /** Writes the entries that {@code entries} passes to its visitor, whose doc values are of {@code fieldNames}. Returns the file's name. */
    public static String writeUpdates(Directory target, Set<String> fieldNames, IOConsumer<UpdateTable.Visitor> entries)
            throws IOException {
        String fileName = generateFileName();
        writeFile(target, fileName, output -> {
            TableWriter writer = new TableWriter(output, new TreeSet<>(fieldNames));
            entries.accept(writer::writeUpdate);
            return writer.finishTable();
        });
        return fileName;
    }

    UpdateTable createFile(TableMerge merge) throws IOException {
        String fileName = generateFileName();
        try {
            TableIndex index = writeFile(directory, fileName, merge::writeTable);
            return openFile(fileName, _ -> index);
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.deleteFilesIgnoringExceptions(directory, fileName);
            throw e;
        }
    }

    private static TableIndex writeFile(Directory target, String fileName, UpdateTable.Content content)
            throws IOException {
        try (IndexOutput output = target.createOutput(fileName, IOContext.DEFAULT)) {
            CodecUtil.writeIndexHeader(output, FORMAT_NAME, FORMAT_VERSION, parseFileId(fileName), "");
            TableIndex index = content.writeTable(output);
            CodecUtil.writeFooter(output);
            return index;
        }
    }

    private UpdateTable openFile(String fileName, IOFunction<IndexInput, TableIndex> indexReader) throws IOException {
        IndexInput input = directory.openInput(fileName, IOContext.DEFAULT);
        try {
            CodecUtil.checkIndexHeader(input, FORMAT_NAME, FORMAT_VERSION, FORMAT_VERSION, parseFileId(fileName), "");
            TableIndex index = indexReader.apply(input);
            RandomAccessInput bytes = (RandomAccessInput) input;
            Closeable registration = listener.registerFile(fileName);
            return new UpdateTable(
                    index,
                    (offset, target, length) -> bytes.readBytes(offset, target, 0, length),
                    fileName,
                    () -> IOUtils.close(input, registration));
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(input);
            throw e;
        }
    }

    private static String generateFileName() {
        return NAME_PREFIX + HexFormat.of().formatHex(StringHelper.randomId());
    }

    private static byte[] parseFileId(String fileName) {
        return HexFormat.of().parseHex(fileName, NAME_PREFIX.length(), fileName.length());
    }
}
