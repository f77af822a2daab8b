package dev.tidemark.rig.command;

import dev.tidemark.rig.bench.CompareOptions;
import dev.tidemark.rig.bench.Comparison;
import dev.tidemark.tools.OptionalCommand;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "compare",
        description = "Runs the standard workload against Tidemark and OpenSearch, and compares answers and costs.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class CompareCommand implements Callable<Integer>, OptionalCommand {
    @Spec
    CommandSpec spec;

    @Mixin
    CompareOptions options;

    @Override
    public Integer call() throws IOException {
        CommandLine command = spec.commandLine();
        return Comparison.run(options, command.getOut(), command.getErr()::println) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
