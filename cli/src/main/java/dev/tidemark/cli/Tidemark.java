package dev.tidemark.cli;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.Units;
import dev.tidemark.tools.OptionalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The command line. The exit code is 0 on success, 1 on a failure and 2 on a usage error. */
@Command(
        name = "tidemark",
        description = "Keeps read-only copies of a search index current in distant regions.",
        version = "Tidemark 0.5.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpWidth = 110,
        subcommands = {
            InitCommand.class,
            NodeCommand.class,
            BootstrapCommand.class,
            LoadCommand.class,
            ChangesCommand.class,
            StatusCommand.class,
            ClusterCommand.class,
            RebuildCommand.class,
            VerifyCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            ExportCommand.class,
            ReseedCommand.class,
            ResumeWritesCommand.class,
        })
public final class Tidemark {
    private Tidemark() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new Tidemark());
        // The settings below apply only to the subcommands that were added before them.
        ServiceLoader.load(OptionalCommand.class).forEach(commandLine::addSubcommand);
        return commandLine
                .addSubcommand(new CommandLine.HelpCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Tidemark::convertDuration)
                .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
                .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command.getErr()));
    }

    private static Duration convertDuration(String text) {
        try {
            return Units.parseDuration(text);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static int reportUsageError(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        errorOutput.println("tidemark: " + failure.getMessage());
        if (command.getSubcommands().isEmpty()) {
            errorOutput.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
        } else if (!UnmatchedArgumentException.printSuggestions(failure, errorOutput)) {
            command.usage(errorOutput);
        }
        return ExitCode.USAGE;
    }

    /** Prints the message of an expected failure, and the stack trace of any other. */
    private static int reportFailure(Throwable failure, PrintWriter errorOutput) {
        switch (Futures.unwrapFailure(failure)) {
            case NoSuchFileException e -> errorOutput.println("tidemark: no such file: " + e.getFile());
            case AccessDeniedException e -> errorOutput.println("tidemark: permission denied: " + e.getFile());
            case IOException e -> errorOutput.println("tidemark: " + (e.getMessage() == null ? e : e.getMessage()));
            case UncheckedIOException e -> errorOutput.println("tidemark: " + e.getMessage());
            case RuntimeException e
            when e instanceof IllegalArgumentException
                    || e instanceof IllegalStateException
                    || e instanceof ApiException -> errorOutput.println("tidemark: " + e.getMessage());
            case Throwable e -> e.printStackTrace(errorOutput);
        }
        return ExitCode.SOFTWARE;
    }
}
