package dev.tidemark.cli;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.Units;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.OptionalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
        version = "Tidemark 0.6.0",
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
    private static final Pattern ARGUMENT_NAME = Pattern.compile("[a-z-]+(?==|$)");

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
                .registerConverter(URI.class, Tidemark::convertUrl)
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

    /** The error omits {@code text}, which may contain a key. */
    private static URI convertUrl(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new TypeConversionException("expected a URL: " + e.getReason() + " at index " + e.getIndex());
        }
    }

    /** {@code message} may quote input. Its further lines are indented, so that none can pass for other output. */
    static void printError(PrintWriter errorOutput, String message) {
        errorOutput.println(message.lines()
                .map(line -> LiveDisplay.escapeControls(line.replace('\t', ' ')))
                .collect(Collectors.joining(System.lineSeparator() + "  ", "tidemark: ", "")));
    }

    private static int reportUsageError(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        printError(
                errorOutput,
                failure instanceof UnmatchedArgumentException unmatched
                        ? describeUnmatchedArgument(unmatched)
                        : String.valueOf(failure.getMessage()));
        if (command.getSubcommands().isEmpty()) {
            errorOutput.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
        } else if (!UnmatchedArgumentException.printSuggestions(failure, errorOutput)) {
            command.usage(errorOutput);
        }
        return ExitCode.USAGE;
    }

    /** Quotes only the name of an option or a command, because a value may be a key. */
    private static String describeUnmatchedArgument(UnmatchedArgumentException failure) {
        Matcher name = ARGUMENT_NAME.matcher(failure.getUnmatched().getFirst());
        return (failure.isUnknownOption() ? "Unknown option" : "Unexpected argument")
                + (name.lookingAt() ? ": '" + name.group() + "'" : "");
    }

    /** Prints the message of an expected failure, and the stack trace of any other. */
    private static int reportFailure(Throwable failure, PrintWriter errorOutput) {
        printError(
                errorOutput,
                switch (Futures.unwrapFailure(failure)) {
                    case NoSuchFileException e -> "no such file: " + e.getFile();
                    case AccessDeniedException e -> "permission denied: " + e.getFile();
                    case Exception e
                    when e instanceof IOException
                            || e instanceof UncheckedIOException
                            || e instanceof IllegalArgumentException
                            || e instanceof IllegalStateException
                            || e instanceof ApiException -> Objects.requireNonNullElse(e.getMessage(), e.toString());
                    case Throwable e -> {
                        StringWriter stackTrace = new StringWriter();
                        e.printStackTrace(new PrintWriter(stackTrace));
                        yield stackTrace.toString();
                    }
                });
        return ExitCode.SOFTWARE;
    }
}
