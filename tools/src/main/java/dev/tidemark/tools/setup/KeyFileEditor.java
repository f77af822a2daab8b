package dev.tidemark.tools.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Edits the file of key hashes, from which an operator may be deleting a key at the same time, without a lock. It writes only from the
 * first changed byte, and to the file that it has read even if that has been replaced. So adding a key writes no other key's line.
 */
final class KeyFileEditor {
    private KeyFileEditor() {}

    /** Applies {@code edit} to the text. Throws an {@link IllegalArgumentException} if another program has changed it too. */
    static void editFile(Path file, UnaryOperator<String> edit) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
                var _ = channel.lock()) {
            byte[] previous = Channels.newInputStream(channel).readAllBytes();
            byte[] next = edit.apply(
                            UTF_8.newDecoder().decode(ByteBuffer.wrap(previous)).toString())
                    .getBytes(UTF_8);
            int offset = Arrays.mismatch(previous, next);
            if (offset < 0) {
                return;
            }
            boolean hasSameLength = channel.size() == previous.length;
            if (hasSameLength) {
                Channels.newOutputStream(channel.position(offset)).write(next, offset, next.length - offset);
                channel.truncate(next.length).force(true);
            }
            if (!hasSameLength || !Arrays.equals(Files.readAllBytes(file), next)) {
                throw new IllegalArgumentException(
                        file + " was changed while init edited it; check it, and run init again");
            }
        }
    }
}
