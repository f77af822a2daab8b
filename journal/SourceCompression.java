import com.github.luben.zstd.*;
import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.ListingGenerator;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.lucene.store.*;
import org.apache.lucene.util.compress.LZ4;

/** Compresses sources one by one, with a dictionary from other sources. The optional argument is a file of one source per line. */
public final class SourceCompression {
    interface Transform {
        int transformBytes(byte[] input, int originalLength, byte[] output) throws Exception;
    }

    record Codec(String name, Transform compressor, Transform decompressor) {}

    public static void main(String[] arguments) throws Exception {
        ListingGenerator listings = new ListingGenerator(7, 100_000_000);
        List<byte[]> all = new ArrayList<>(arguments.length > 0
                ? Files.readAllLines(Path.of(arguments[0])).stream().map(String::getBytes).toList()
                : IntStream.range(0, 40_000).mapToObj(id -> Json.MAPPER.writeValueAsBytes(listings.createListing(id, 0))).toList());
        Collections.shuffle(all, new Random(1));
        List<byte[]> samples = all.subList(0, all.size() / 2), sources = all.subList(all.size() / 2, all.size());
        List<Codec> codecs = List.of(createZstd("zstd, no dictionary", new byte[0], 1), createZstd("zstd 1, 32 KB", trainDictionary(samples, 32), 1),
                createZstd("zstd 3, 512 KB", trainDictionary(samples, 512), 3), createLz4(trainDictionary(samples, 48)));
        byte[] buffer = new byte[1 << 20];
        var threads = ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 4; round++) {
            for (Codec codec : codecs) {
                List<byte[]> compressed = new ArrayList<>();
                long startNanos = threads.getCurrentThreadCpuTime();
                for (byte[] source : sources) {
                    compressed.add(Arrays.copyOf(buffer, codec.compressor().transformBytes(source, source.length, buffer)));
                }
                long middleNanos = threads.getCurrentThreadCpuTime();
                for (int i = 0; i < sources.size(); i++) {
                    int length = codec.decompressor().transformBytes(compressed.get(i), sources.get(i).length, buffer);
                    if (!Arrays.equals(buffer, 0, length, sources.get(i), 0, sources.get(i).length)) {
                        throw new AssertionError(codec.name() + " changed source " + i);
                    }
                }
                System.out.printf("round %d, %-20s %.0f to %.0f bytes, compression %.1f us, decompression %.2f us%n", round, codec.name(),
                        computeMeanLength(sources), computeMeanLength(compressed), (middleNanos - startNanos) / 1e3 / sources.size(),
                        (threads.getCurrentThreadCpuTime() - middleNanos) / 1e3 / sources.size());
            }
        }
    }

    static double computeMeanLength(List<byte[]> values) {
        return values.stream().mapToInt(value -> value.length).average().orElseThrow();
    }

    static byte[] trainDictionary(List<byte[]> samples, int kilobytes) {
        ZstdDictTrainer trainer = new ZstdDictTrainer(32 << 20, kilobytes << 10);
        samples.forEach(trainer::addSample);
        return trainer.trainSamples();
    }

    static Codec createZstd(String name, byte[] dictionary, int level) {
        ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(level).setDictID(false).loadDict(new ZstdDictCompress(dictionary, level));
        ZstdDecompressCtx decompressor = new ZstdDecompressCtx().loadDict(new ZstdDictDecompress(dictionary));
        return new Codec(name, (input, _, output) -> compressor.compress(output, input), (input, _, output) -> decompressor.decompress(output, input));
    }

    /** Lucene's compressor hashes the dictionary again for each source, so only its size and decompression count. */
    static Codec createLz4(byte[] dictionary) {
        byte[] window = Arrays.copyOf(dictionary, 1 << 20);
        var table = new LZ4.FastCompressionHashTable();
        return new Codec("LZ4, 48 KB", (input, length, output) -> {
            System.arraycopy(input, 0, window, dictionary.length, length);
            ByteArrayDataOutput stream = new ByteArrayDataOutput(output);
            LZ4.compressWithDictionary(window, 0, dictionary.length, length, stream, table);
            return stream.getPosition();
        }, (input, length, output) -> {
            LZ4.decompress(new ByteArrayDataInput(input), length, window, dictionary.length);
            System.arraycopy(window, dictionary.length, output, 0, length);
            return length;
        });
    }
}
