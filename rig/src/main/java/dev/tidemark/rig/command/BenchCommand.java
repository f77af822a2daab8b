package dev.tidemark.rig.command;

import dev.tidemark.rig.bench.BenchOptions;
import dev.tidemark.rig.bench.Benchmark;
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
        name = "bench",
        description = "Runs the standard workload, measures lag and latency, and checks the answers.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class BenchCommand implements Callable<Integer>, OptionalCommand {
    @Spec
    CommandSpec spec;

    @Mixin
    BenchOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CommandLine command = spec.commandLine();
        return Benchmark.run(options, command.getOut(), command.getErr()::println) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
