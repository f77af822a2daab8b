package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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

    @Test
    void boundsTheDefinitionsOfAStalledPointAndKeepsTheCatalogsInUse() {
        SimulatedDisk disk = new SimulatedDisk();
        Simulation simulation = new Simulation(1);
        RegisterStore store = new RegisterStore(disk, Runnable::run, simulation.createLoop(), () -> {});
        store.raiseHints(new Tick(1, 1, 1), 0);
        store.raiseState(new EpochTick(new Tick(6, 6, 6), 0), Map.of());
        for (long seqNo = 1; seqNo <= 20; seqNo++) {
            store.addCatalog(createLargeCatalog(seqNo));
        }

        assertThat(store.getCatalogs()).hasSizeLessThanOrEqualTo(8).containsKeys(1L, 6L, 19L, 20L);
    }

    @Test
    void boundsTheDefinitionsThatAnEarlierReleaseHasStored() {
        SimulatedDisk disk = new SimulatedDisk();
        for (long seqNo = 1; seqNo <= 12; seqNo++) {
            new StateFile<>(
                            disk,
                            String.format(Locale.ROOT, "catalog-%019d", seqNo),
                            Catalog.FORMAT_VERSION,
                            Catalog.class)
                    .writeValue(createLargeCatalog(seqNo));
        }

        RegisterStore store = new RegisterStore(disk, Runnable::run, new Simulation(1).createLoop(), () -> {});

        assertThat(store.getCatalogs()).hasSizeLessThanOrEqualTo(8).containsKeys(1L, 12L);
    }

    private static Catalog createLargeCatalog(long seqNo) {
        Layout layout = new Layout(1, 1, false, "{}", "x".repeat(4_000_000));
        Generation generation = new Generation(1, 1, layout, Generation.Source.HOME, Map.of());
        IndexMetadata index = new IndexMetadata(1, "listings", List.of(generation), Map.of(), null);
        return Catalog.create(seqNo, History.EMPTY, new Topology("us", List.of()), List.of(index), Settings.DEFAULTS);
    }
}
