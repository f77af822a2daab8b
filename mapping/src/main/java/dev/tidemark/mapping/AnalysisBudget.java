package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the work of parsing and analysis on the current thread. Work is counted in steps of a few nanoseconds, which depend on the
 * input alone, so that all nodes accept the same documents. A step also counts against every enclosing budget. Not thread-safe.
 */
public final class AnalysisBudget {
    static final long MAX_STEP_COUNT = 250_000_000;

    private static final long MAX_QUERY_STEP_COUNT = 25_000_000;

    private static final ScopedValue<AnalysisBudget> CURRENT = ScopedValue.newInstance();

    private final @Nullable AnalysisBudget parent = CURRENT.isBound() ? CURRENT.get() : null;
    private final Supplier<RuntimeException> failureFactory;
    private final int exemptCharacterCount;
    private final boolean limited;
    private long remainingStepCount;

    private AnalysisBudget(long stepCount, Supplier<RuntimeException> failureFactory, int exemptCharacterCount) {
        remainingStepCount = stepCount;
        limited = stepCount < Long.MAX_VALUE;
        this.failureFactory = failureFactory;
        this.exemptCharacterCount = exemptCharacterCount;
    }

    /** Calls {@code task}, and ends it with the exception of {@code failureFactory} after {@code stepCount} steps. */
    public static <T> T callWithin(long stepCount, Supplier<RuntimeException> failureFactory, Supplier<T> task) {
        return callWithin(stepCount, failureFactory, 0, task);
    }

    static <T> T callWithin(
            long stepCount, Supplier<RuntimeException> failureFactory, int exemptCharacterCount, Supplier<T> task) {
        return new AnalysisBudget(stepCount, failureFactory, exemptCharacterCount).callTask(task);
    }

    /** Calls {@code task}, and ends it with status 400 after the steps that one document may take. */
    public static <T> T callLimited(String subject, Supplier<T> task) {
        return callWithin(MAX_STEP_COUNT, () -> createLimitError(subject, MAX_STEP_COUNT), task);
    }

    /** Runs {@code task} within the enclosing budgets, and returns the steps that it has taken. */
    public static long countSteps(Runnable task) {
        return callUnlimited(0, () -> {
            task.run();
            return Long.MAX_VALUE - CURRENT.get().remainingStepCount;
        });
    }

    public static AnalysisBudget createQueryBudget() {
        return new AnalysisBudget(
                MAX_QUERY_STEP_COUNT, () -> createLimitError("the query texts", MAX_QUERY_STEP_COUNT), 0);
    }

    /** Calls {@code task} with the remaining steps of this budget. */
    public <T> T callTask(Supplier<T> task) {
        return ScopedValue.where(CURRENT, this).call(task::get);
    }

    /** For input that has passed its limits. {@code exemptCharacterCount} is the length to which character filters may expand any text. */
    static <T, X extends Throwable> T callUnlimited(int exemptCharacterCount, ScopedValue.CallableOp<T, X> task)
            throws X {
        return ScopedValue.where(
                        CURRENT, new AnalysisBudget(Long.MAX_VALUE, IllegalStateException::new, exemptCharacterCount))
                .call(task);
    }

    /** Outside of any budget, as in a search, each caller gets a new one. */
    static AnalysisBudget getCurrent() {
        return CURRENT.isBound()
                ? CURRENT.get()
                : new AnalysisBudget(MAX_STEP_COUNT, () -> createLimitError("a text", MAX_STEP_COUNT), 0);
    }

    /** Returns whether this thread runs within a limit, as for new input. */
    static boolean isLimited() {
        AnalysisBudget budget = CURRENT.isBound() ? CURRENT.get() : null;
        while (budget != null && !budget.limited) {
            budget = budget.parent;
        }
        return budget != null;
    }

    void chargeSteps(long stepCount) {
        if (parent != null) {
            parent.chargeSteps(stepCount);
        }
        remainingStepCount -= stepCount;
        if (remainingStepCount < 0) {
            throw failureFactory.get();
        }
    }

    int getExemptCharacterCount() {
        return exemptCharacterCount;
    }

    static ApiException createLimitError(String subject, long stepCount) {
        return ApiException.illegalArgument("the analysis of " + subject + " takes more than " + stepCount
                + " steps; shorten its texts and tokens, or use fewer filters");
    }
}
