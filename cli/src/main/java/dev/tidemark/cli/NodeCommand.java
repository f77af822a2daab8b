package dev.tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node until it receives SIGTERM or SIGINT.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's cluster.yaml.")
    Path configFile;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This node's name in that file.")
    String nodeName;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "This node's data directory.")
    Path dataDirectory;

    @Option(
            names = "--force-recovery",
            description = "Lets a log node or a relay finish this recovery without all the answers that it needs. "
                    + "If its disk is not current, acknowledged writes can be lost and the read point can decrease.")
    boolean forceRecovery;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeProcess.runNodes(configFile, Map.of(nodeName, dataDirectory), forceRecovery);
        return 0;
    }
}
