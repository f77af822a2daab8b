package dev.tidemark.rig.local;

import dev.tidemark.rig.wan.WanEmulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The main class of a local cluster's WAN emulator. Its arguments are the cluster's directory and, optionally, the id
 * of a process at whose end it stops the cluster.
 */
public final class WanProcess {
    static final String NAME = "wan";

    private static final Duration PARENT_POLL_INTERVAL = Duration.ofMillis(500);

    private WanProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
        WanEmulator.start(() -> directory.readState().wan());
        Files.writeString(getReadyFile(directory), "");
        if (arguments.length > 1) {
            long parentPid = Long.parseLong(arguments[1]);
            // A process is given another parent as soon as its own has ended.
            while (ProcessHandle.current()
                    .parent()
                    .filter(parent -> parent.pid() == parentPid)
                    .isPresent()) {
                Thread.sleep(PARENT_POLL_INTERVAL);
            }
            try {
                LocalCluster.attach(directory.root()).stopNodes();
            } finally {
                System.exit(0);
            }
        }
    }

    /** Returns the file that exists once every port is bound. */
    static Path getReadyFile(ClusterDirectory directory) {
        return directory.root().resolve("wan.ready");
    }
}
