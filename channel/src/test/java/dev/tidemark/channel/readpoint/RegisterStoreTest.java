package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegisterStoreTest {
    @Test
    void startsEmptyIfTheRegisterIsUnreadable(@TempDir Path directory) throws IOException {
        // Reading a directory fails with an I/O error, also for root.
        Path register = Files.createDirectory(directory.resolve("register"));

        RegisterStore store =
                new RegisterStore(new FileDisk(directory), Runnable::run, new Simulation(1).createLoop(), () -> {});

        assertThat(store.getDurableState()).isEqualTo(RegisterState.EMPTY);
        assertThat(register).doesNotExist();
    }
}
