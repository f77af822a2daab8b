package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression in {@code include} or {@code exclude}. A gateway only parses it. An index node compiles all those of a
 * search within one limit on the work. Not thread-safe.
 */
public final class KeyPattern {
    static final int MAX_LENGTH = 1000;
    private static final long MAX_TRANSITION_COUNT = 2_000_000;

    /** A step builds or visits one transition, or fills one element of a transition table. */
    private static final long MAX_STEP_COUNT = 8_000_000;

    private static final int HEAP_BYTES_PER_STEP = 8;

    private final String parameterName;
    private final RegExp expression;
    private final long maxTransitionCount;
    private @Nullable CharacterRunAutomaton automaton;

    /** The characters, the ranges of characters, and the alternatives and optional parts, with all repetitions expanded. */
    private record Size(long length, long rangeCount, long branchCount) {
        Size repeatSize(long copyCount, long addedBranchCount) {
            return new Size(length * copyCount, rangeCount * copyCount, branchCount * copyCount + addedBranchCount);
        }

        Size addSize(Size other, long addedBranchCount) {
            return new Size(
                    length + other.length,
                    rangeCount + other.rangeCount,
                    branchCount + other.branchCount + addedBranchCount);
        }

        /** Each branch can copy the transitions that follow it. */
        long estimateTransitionCount() {
            return rangeCount * (1 + Math.min(length, branchCount));
        }
    }

    KeyPattern(String parameterName, String regex) {
        this.parameterName = parameterName;
        expression = new RegExp(regex);
        maxTransitionCount = measureSize(expression).estimateTransitionCount();
    }

    /** Lucene expands every repetition before its work limit applies, so a short expression can exhaust the heap. */
    private Size measureSize(RegExp part) {
        Size first = part.exp1 == null ? new Size(1, 1, 0) : measureSize(part.exp1);
        Size second = part.exp2 == null ? new Size(0, 0, 0) : measureSize(part.exp2);
        Size size = switch (part.kind) {
            case REGEXP_STRING -> first.repeatSize(Math.max(1, part.s.length()), 0);
            case REGEXP_CHAR_CLASS -> new Size(1, part.from.length, 0);
            case REGEXP_INTERVAL ->
                first.repeatSize(2L * Integer.toString(part.max).length() + part.digits, 1);
            case REGEXP_INTERSECTION ->
                new Size(
                        first.length * second.length,
                        first.estimateTransitionCount() * second.estimateTransitionCount(),
                        0);
            case REGEXP_REPEAT_MIN -> first.repeatSize(part.min + 1L, 1);
            case REGEXP_REPEAT_MINMAX -> first.repeatSize(Math.max(1, part.max), Math.max(0, part.max - part.min));
            case REGEXP_OPTIONAL, REGEXP_REPEAT, REGEXP_UNION, REGEXP_ANYSTRING -> first.addSize(second, 1);
            default -> first.addSize(second, 0);
        };
        if (size.length > MAX_LENGTH) {
            throw new IllegalArgumentException("a regular expression must have at most " + MAX_LENGTH
                    + " characters with its repetitions expanded");
        }
        if (size.estimateTransitionCount() > MAX_TRANSITION_COUNT) {
            throw createComplexityError();
        }
        return size;
    }

    private ApiException createComplexityError() {
        return ApiException.illegalArgument("the regular expression in [" + parameterName + "] is too complex");
    }

    /** Must precede {@link #matchesTerm}. {@code deadlineCheck} and {@code memoryReserver} may throw. */
    public static void compilePatterns(List<KeyPattern> patterns, Runnable deadlineCheck, LongConsumer memoryReserver) {
        StepCounter steps = new StepCounter(deadlineCheck, memoryReserver);
        for (KeyPattern pattern : patterns) {
            pattern.compileAutomaton(steps);
        }
    }

    private void compileAutomaton(StepCounter steps) {
        steps.reserveSteps(maxTransitionCount);
        Automaton expanded = expression.toAutomaton();
        steps.addSteps(expanded.getNumTransitions());
        // Lucene's work limit counts the states that it visits, each of which can have a thousand transitions.
        Automaton metered = new Automaton() {
            @Override
            public int initTransition(int state, Transition transition) {
                int transitionCount = super.initTransition(state, transition);
                steps.addSteps(transitionCount);
                return transitionCount;
            }
        };
        metered.copy(expanded);
        try {
            Automaton deterministic = expanded.isDeterministic()
                    ? expanded
                    : Operations.determinize(metered, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
            steps.addSteps((long) deterministic.getNumStates() * deterministic.getStartPoints().length);
            automaton = new CharacterRunAutomaton(deterministic);
        } catch (TooComplexToDeterminizeException _) {
            throw createComplexityError();
        }
    }

    boolean matchesTerm(BytesRef term) {
        return Objects.requireNonNull(automaton).run(term.utf8ToString());
    }

    private static final class StepCounter {
        private final Runnable deadlineCheck;
        private final LongConsumer memoryReserver;
        private long stepCount;
        private long reservedStepCount;

        StepCounter(Runnable deadlineCheck, LongConsumer memoryReserver) {
            this.deadlineCheck = deadlineCheck;
            this.memoryReserver = memoryReserver;
        }

        /** Reserves the memory of the steps so far, and of {@code count} further ones. */
        void reserveSteps(long count) {
            deadlineCheck.run();
            if (stepCount + count > reservedStepCount) {
                memoryReserver.accept((stepCount + count - reservedStepCount) * HEAP_BYTES_PER_STEP);
                reservedStepCount = stepCount + count;
            }
        }

        void addSteps(long count) {
            stepCount += count;
            if (stepCount > MAX_STEP_COUNT) {
                throw ApiException.illegalArgument(
                        "the regular expressions in [include] and [exclude] are too complex: compiling them takes more than "
                                + MAX_STEP_COUNT + " steps");
            }
            reserveSteps(0);
        }
    }
}
