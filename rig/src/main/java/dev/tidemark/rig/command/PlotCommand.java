package dev.tidemark.rig.command;

import dev.tidemark.rig.bench.TimeSeriesPlot;
import dev.tidemark.tools.OptionalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "plot", description = "Prints an SVG plot of lag and search latency from a file of 'bench --csv'.")
public final class PlotCommand implements Callable<Integer>, OptionalCommand {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "CSV_FILE")
    Path csvFile;

    @Option(names = "--title", paramLabel = "TEXT", description = "The heading.")
    String title = "";

    @Option(names = "--mark", paramLabel = "SECOND=TEXT", description = "Marks an event. Repeatable.")
    Map<Integer, String> labelsBySecond = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        output.print(TimeSeriesPlot.drawPlot(csvFile, title, labelsBySecond));
        output.flush();
        return ExitCode.OK;
    }
}
