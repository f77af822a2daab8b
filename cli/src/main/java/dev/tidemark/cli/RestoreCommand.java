package dev.tidemark.cli;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.backup.LogNodeRestore;
import dev.tidemark.home.backup.RestoredTopology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "restore", description = "Prepares the data directory of a stopped log node from a backup.")
final class RestoreCommand implements Callable<Integer> {
    /** The log node to prepare. */
    static final class Target {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's cluster.yaml.")
        Path configFile;

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The log node's name.")
        String nodeName;

        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The node's data directory.")
        Path dataDirectory;

        @Option(names = "--replace", description = "Renames the node's existing log directory, instead of failing.")
        boolean replace;

        @Option(
                names = "--replace-topology",
                description = "Takes the cluster's nodes from cluster.yaml, instead of the backup.")
        boolean replaceTopology;

        @Option(
                names = "--home",
                paramLabel = "REGION",
                description = "Makes that region the home, with its log nodes in cluster.yaml. The others are fenced.")
        @Nullable
        String homeRegion;

        @Option(
                names = "--skip-exports",
                description =
                        "Lets home accept writes at once, instead of after the exports are loaded. Pass it on every log node or on none.")
        boolean skipExports;
    }

    @Spec
    CommandSpec spec;

    @Option(names = "--from", required = true, paramLabel = "DIR", description = "The backup.")
    Path backupDirectory;

    @Option(names = "--verify-only", description = "Checks the files of the backup, and needs no other option.")
    boolean verifyOnly;

    @ArgGroup(exclusive = false)
    @Nullable
    Target target;

    @Override
    public Integer call() throws IOException {
        if (verifyOnly == (target != null)) {
            throw new ParameterException(
                    spec.commandLine(), "expected either --verify-only, or --config, --name and --data-dir");
        }
        if (target != null && target.replaceTopology && target.homeRegion != null) {
            throw new ParameterException(spec.commandLine(), "--home cannot be combined with --replace-topology");
        }
        Backup backup = Backup.openBackup(backupDirectory);
        PrintWriter output = spec.commandLine().getOut();
        if (target == null) {
            backup.verifyFiles();
            output.println("verified " + BackupCommand.describeBackup(backup));
        } else {
            restoreNode(backup, target, output);
        }
        return ExitCode.OK;
    }

    private static RestoredTopology selectNodes(Target target) {
        if (target.homeRegion != null) {
            return new RestoredTopology.NewHome(target.homeRegion);
        }
        return target.replaceTopology ? new RestoredTopology.Configured() : new RestoredTopology.Saved();
    }

    /** The existing data is renamed only once its replacement is complete, and is never deleted. */
    private static void restoreNode(Backup backup, Target target, PrintWriter output) throws IOException {
        ClusterConfig config = ClusterConfig.readFile(target.configFile, KnownSettings.REGISTRY::validateValue);
        NodeSpec node = config.topology().getNode(target.nodeName);
        Path nodeDirectory = target.dataDirectory.resolve(node.name());
        if (Files.isDirectory(nodeDirectory)
                && Stream.of(Role.values()).noneMatch(role -> role.toString().equals(node.name()))) {
            throw new IllegalArgumentException("--data-dir must be that of the command 'node', but "
                    + target.dataDirectory + " has a directory with the node's name; pass " + nodeDirectory);
        }
        Path directory = target.dataDirectory.toAbsolutePath().resolve(Role.LOG.toString());
        Path partial = directory.resolveSibling(Role.LOG + ".partial");
        try (var _ =
                DataDirectory.open(target.dataDirectory, new DataDirectory.Owner(config.clusterId(), node.name()))) {
            if (Files.exists(directory) && !target.replace) {
                throw new IllegalStateException(directory + " already exists; pass --replace to rename it");
            }
            IOUtils.rm(partial);
            try {
                long seqNo = new LogNodeRestore(backup, config, selectNodes(target), !target.skipExports)
                        .writeDirectory(node, partial);
                if (Files.exists(directory)) {
                    Path replaced = directory.resolveSibling(
                            Role.LOG + ".replaced-" + Instant.now().toEpochMilli());
                    Files.move(directory, replaced);
                    output.println("renamed the previous data to " + replaced);
                }
                Files.move(partial, directory, StandardCopyOption.ATOMIC_MOVE);
                FileDisk.syncDirectory(target.dataDirectory);
                output.println("restored " + BackupCommand.describeBackup(backup));
                if (!target.skipExports) {
                    output.println(
                            "home will hold writes until 'tidemark load' has loaded the export of each index, or until 'tidemark resume-writes'");
                }
                output.println("log node [" + node.name() + "] continues after seq_no " + seqNo);
            } finally {
                IOUtils.rm(partial);
            }
        }
    }
}
