package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.BlockId;
import dev.tidemark.channel.stream.StreamMessages.BlockSymbol;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Turns consecutive frames into a block of symbols with parity. An instance restores the frames of one subscription. Not thread-safe. */
final class BlockCodec {
    /** A block is sent at this size, at which it has fewer symbols than its lane has connections. */
    static final int FULL_BLOCK_BYTES = 56 << 10;

    /** Fits two packets at an MTU of 1,500, with all headers. */
    private static final int MAX_SYMBOL_BYTES = 2560;

    private static final int MIN_PARITY_COUNT = 3;

    private final Map<BlockId, Map<Integer, byte[]>> symbolsByBlock = new HashMap<>();

    static List<BlockSymbol> encodeBlock(List<Frame> frames) {
        byte[] data = Json.BINARY_MAPPER.writeValueAsBytes(frames);
        Frame last = frames.getLast();
        BlockId block = new BlockId(last.frameNumber(), last.sentNanos(), data.length);
        int dataCount = countDataSymbols(block);
        List<byte[]> symbols = ErasureCode.encodeSymbols(data, dataCount, MIN_PARITY_COUNT + dataCount / 2);
        return IntStream.range(0, symbols.size())
                .mapToObj(index -> new BlockSymbol(last.subscriptionId(), block, index, symbols.get(index)))
                .toList();
    }

    /** Returns the frames of the block if {@code symbol} completes it. All frames before {@code nextFrameNumber} have arrived. */
    List<Frame> addSymbol(BlockSymbol symbol, long nextFrameNumber) {
        BlockId block = symbol.block();
        if (block.lastFrameNumber() < nextFrameNumber) {
            return List.of();
        }
        symbolsByBlock.keySet().removeIf(known -> known.lastFrameNumber() < nextFrameNumber);
        Map<Integer, byte[]> symbols = symbolsByBlock.computeIfAbsent(block, _ -> new HashMap<>());
        int dataCount = countDataSymbols(block);
        if (symbols.size() == dataCount) {
            return List.of();
        }
        symbols.put(symbol.index(), symbol.data());
        return symbols.size() < dataCount
                ? List.of()
                : List.of(Json.BINARY_MAPPER.readValue(
                        ErasureCode.decodeSymbols(symbols), 0, block.byteCount(), Frame[].class));
    }

    private static int countDataSymbols(BlockId block) {
        return Math.ceilDiv(block.byteCount(), MAX_SYMBOL_BYTES);
    }
}
