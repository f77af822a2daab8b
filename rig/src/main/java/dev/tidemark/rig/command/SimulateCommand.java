package dev.tidemark.rig.command;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import dev.tidemark.rig.simulation.SeedRange;
import dev.tidemark.rig.simulation.SeedRun;
import dev.tidemark.tools.OptionalCommand;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds of the deterministic simulation. */
@Command(
        name = "simulate",
        description = "Runs seeded fault simulations of a whole cluster in this process. Exits with 1 if one fails.")
public final class SimulateCommand implements Callable<Integer>, OptionalCommand {
    private static final int PROGRESS_INTERVAL = 1_000;

    @Option(names = "--first-seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(names = "--seeds", description = "The count of consecutive seeds (default: ${DEFAULT-VALUE}).")
    private int seedCount = 1_000;

    @Option(names = "--threads", description = "The count of threads (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints the faults and every node's log, with the simulated time.")
    private boolean traced;

    private int runCount;
    private int failureCount;
    private long eventCount;
    private long readCount;
    private long fingerprint;
    private Duration simulatedTime = Duration.ZERO;

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            throw new IllegalArgumentException(
                    "--seeds and --threads must be at least 1, got " + seedCount + " and " + threadCount);
        }
        configureLogging();
        new SeedRange(firstSeed, seedCount).runSeeds(traced ? 1 : threadCount, traced, this::recordRun);
        return failureCount == 0 ? 0 : 1;
    }

    private void recordRun(SeedRun run) {
        runCount++;
        eventCount += run.eventCount();
        readCount += run.exactReadCount();
        fingerprint = 31 * fingerprint + run.fingerprint();
        simulatedTime = simulatedTime.plus(run.simulatedTime());
        if (run.failure() != null) {
            failureCount++;
            System.out.println(run.describeFailure());
            if (traced) {
                run.failure().printStackTrace(System.out);
            }
        }
        if (runCount % PROGRESS_INTERVAL == 0 || runCount == seedCount) {
            System.out.printf(
                    "%d seeds, %d failed, %d simulated seconds, %d events, %d exact reads, fingerprint %016x%n",
                    runCount, failureCount, simulatedTime.toSeconds(), eventCount, readCount, fingerprint);
        }
    }

    private void configureLogging() {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.reset();
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern("%X{" + SeedRun.TIME_KEY + "} %level %logger{0}: %msg%n%ex{6}");
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setEncoder(encoder);
        appender.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        root.setLevel(traced ? Level.DEBUG : Level.OFF);
    }
}
