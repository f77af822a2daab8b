package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.WriteRules.Result;
import dev.tidemark.rig.audit.WriteRules.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether one sequential execution explains every write and read of one document.
 *
 * <p>It sweeps the positions of the log, and keeps every candidate execution that fits so far. A saved write and a read
 * each have an exact position. A refusal must fit the state at some position between the bounds of its call. A write
 * with an unknown outcome takes effect at most once, at any position after its lower bound, and if it was answered,
 * before every write that was sent its timeout later. The number of candidates is
 * exponential in the number of unknown writes, which the workload bounds. Not thread-safe.
 */
final class DocumentChecker {
    private static final int EXCERPT_WRITE_COUNT = 14;

    /** The order of events at one position. */
    private enum Phase {
        SAVED,
        OBSERVATION_START,
        READ,
        OBSERVATION_END,
        UNKNOWN_START,
        UNKNOWN_END
    }

    /** {@code index} is in {@code reads} for {@link Phase#READ}, and otherwise in {@code writes}. */
    private record Event(long position, Phase phase, int index) {}

    /** {@code unexplained} has the started observations that no state of this execution has fitted yet. */
    private record Candidate(State state, Set<Integer> appliedUnknown, List<Integer> unexplained) {}

    /** What {@code read} returned for this document. */
    record Sample(Read read, DocumentState state) {}

    private final WriteRules rules;
    private final List<Write> writes;
    private final List<Sample> reads;
    private final List<Event> events = new ArrayList<>();
    private final List<Integer> startedUnknown = new ArrayList<>();
    private Set<Candidate> candidates = Set.of();

    /** {@code observedSeqNos} has the position at which a read returned a token. */
    DocumentChecker(
            WriteRules rules,
            Positions positions,
            List<Write> writes,
            List<Sample> reads,
            Map<Long, Long> observedSeqNos) {
        this.rules = rules;
        this.writes = writes;
        this.reads = reads;
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            long lowerBound = positions.getLowerBound(write.call());
            long lastSeqNo = positions.getExpiryBound(write.call());
            Long observedSeqNo = observedSeqNos.get(write.operation().token());
            if (write.isSaved()) {
                events.add(new Event(write.seqNo(), Phase.SAVED, i));
            } else if (write.isObservation()) {
                long upperBound = Math.max(lowerBound, positions.getUpperBound(write.call()));
                events.add(new Event(lowerBound, Phase.OBSERVATION_START, i));
                events.add(new Event(upperBound, Phase.OBSERVATION_END, i));
            } else if (write.isUnknown()
                    && observedSeqNo != null
                    && observedSeqNo > lowerBound
                    && observedSeqNo <= lastSeqNo) {
                events.add(new Event(observedSeqNo, Phase.SAVED, i));
            } else if (write.isUnknown()) {
                events.add(new Event(lowerBound, Phase.UNKNOWN_START, i));
                if (lastSeqNo < Long.MAX_VALUE - 1) {
                    events.add(new Event(Math.max(lowerBound, lastSeqNo), Phase.UNKNOWN_END, i));
                }
            }
        }
        for (int i = 0; i < reads.size(); i++) {
            events.add(new Event(reads.get(i).read().getWatermark(), Phase.READ, i));
        }
        events.sort(Comparator.comparingLong(Event::position).thenComparing(Event::phase));
    }

    /** Checks the document, and returns the bounds on what it adds to a total from each position on. */
    NavigableMap<Long, TotalBounds> checkDocument(Findings findings) {
        NavigableMap<Long, TotalBounds> timeline = sweepEvents(findings);
        if (events.stream().noneMatch(event -> event.phase == Phase.UNKNOWN_START)) {
            return timeline;
        }
        // An unknown write that no complete execution applies was not saved. Without it the bounds are tighter.
        boolean removed = events.removeIf(event -> event.phase == Phase.UNKNOWN_START
                && candidates.stream().noneMatch(candidate -> candidate.appliedUnknown.contains(event.index)));
        return removed ? sweepEvents(new Findings()) : timeline;
    }

    private NavigableMap<Long, TotalBounds> sweepEvents(Findings findings) {
        NavigableMap<Long, TotalBounds> timeline = new TreeMap<>(Map.of(0L, TotalBounds.ZERO));
        startedUnknown.clear();
        candidates = Set.of(new Candidate(State.ABSENT, Set.of(), List.of()));
        long position = 0;
        for (Event event : events) {
            if (event.position > position) {
                recordBounds(timeline, position);
                applyUnknownWrites();
                recordBounds(timeline, position + 1);
                position = event.position;
            }
            switch (event.phase) {
                case SAVED -> applySavedWrite(event, findings);
                case OBSERVATION_START -> startObservation(event.index);
                case READ -> checkRead(event, findings);
                case OBSERVATION_END -> endObservation(event, findings);
                case UNKNOWN_START -> startedUnknown.add(event.index);
                case UNKNOWN_END -> startedUnknown.remove(Integer.valueOf(event.index));
            }
        }
        recordBounds(timeline, position);
        return timeline;
    }

    private void recordBounds(NavigableMap<Long, TotalBounds> timeline, long position) {
        TotalBounds bounds = candidates.stream()
                .map(candidate -> TotalBounds.fromState(candidate.state.document()))
                .reduce(TotalBounds::widenBounds)
                .orElseThrow();
        if (!bounds.equals(timeline.lastEntry().getValue())) {
            timeline.put(position, bounds);
        }
    }

    /** Adds every execution that applies some of the started unknown writes, in any order. */
    private void applyUnknownWrites() {
        if (startedUnknown.isEmpty()) {
            return;
        }
        candidates = new LinkedHashSet<>(candidates);
        ArrayDeque<Candidate> queue = new ArrayDeque<>(candidates);
        while (!queue.isEmpty()) {
            Candidate candidate = queue.remove();
            for (int index : startedUnknown) {
                Result result = rules.applyOperation(
                        candidate.state, writes.get(index).operation(), DocumentState.UNKNOWN_SEQ_NO);
                if (result.saved() && !candidate.appliedUnknown.contains(index)) {
                    Set<Integer> applied = new LinkedHashSet<>(candidate.appliedUnknown);
                    applied.add(index);
                    Candidate next = createCandidate(result.state(), applied, candidate.unexplained);
                    if (candidates.add(next)) {
                        queue.add(next);
                    }
                }
            }
        }
    }

    private void applySavedWrite(Event event, Findings findings) {
        Write write = writes.get(event.index);
        Predicate<Candidate> fits = candidate -> {
            Result result = rules.applyOperation(candidate.state, write.operation(), event.position);
            return result.saved()
                    && (write.isUnknown()
                            || (result.status() == write.call().status()
                                    && result.state().document().version() == write.version()));
        };
        retainCandidates(fits, findings, Promise.LINEARIZABLE, event, write);
        Set<Candidate> next = new LinkedHashSet<>();
        for (Candidate candidate : candidates) {
            Result result = rules.applyOperation(candidate.state, write.operation(), event.position);
            next.add(createCandidate(result.state(), candidate.appliedUnknown, candidate.unexplained));
        }
        candidates = next;
    }

    private void startObservation(int index) {
        Set<Candidate> next = new LinkedHashSet<>();
        for (Candidate candidate : candidates) {
            List<Integer> unexplained = new ArrayList<>(candidate.unexplained);
            unexplained.add(index);
            next.add(createCandidate(candidate.state, candidate.appliedUnknown, unexplained));
        }
        candidates = next;
    }

    private void endObservation(Event event, Findings findings) {
        Predicate<Candidate> fits = candidate -> !candidate.unexplained.contains(event.index);
        retainCandidates(fits, findings, Promise.LINEARIZABLE, event, writes.get(event.index));
    }

    private void checkRead(Event event, Findings findings) {
        Sample sample = reads.get(event.index);
        boolean isFinal = sample.read.query().kind() == Read.Kind.FINAL_SEARCH;
        Promise promise = isFinal ? Promise.DURABLE : Promise.EXACT_DOCUMENTS;
        retainCandidates(
                candidate -> candidate.state.document().matchesRead(sample.state), findings, promise, event, sample);
    }

    /** Keeps the candidates that fit. If none does, it reports a violation and keeps all, to go on checking. */
    private void retainCandidates(
            Predicate<Candidate> fits, Findings findings, Promise promise, Event event, Object subject) {
        Set<Candidate> fitting = candidates.stream().filter(fits).collect(Collectors.toCollection(LinkedHashSet::new));
        findings.check(promise, !fitting.isEmpty(), () -> describeViolation(event, subject));
        if (!fitting.isEmpty()) {
            candidates = fitting;
        }
    }

    private Candidate createCandidate(State state, Set<Integer> appliedUnknown, List<Integer> observations) {
        List<Integer> unexplained = observations.stream()
                .filter(index -> !explainsObservation(state, writes.get(index)))
                .toList();
        return new Candidate(state, appliedUnknown, unexplained);
    }

    private boolean explainsObservation(State current, Write write) {
        DocumentState state = current.document();
        Result result = rules.applyOperation(current, write.operation(), 0);
        boolean seqNoFits = state.seqNo() == write.seqNo() || state.seqNo() == DocumentState.UNKNOWN_SEQ_NO;
        return !result.saved()
                && result.status() == write.call().status()
                && (write.seqNo() == 0 || (state.version() == write.version() && seqNoFits));
    }

    private String describeViolation(Event event, Object subject) {
        List<State> states =
                candidates.stream().map(Candidate::state).distinct().limit(4).toList();
        List<Write> relevant = events.stream()
                .filter(other -> other.phase == Phase.SAVED || other.phase == Phase.UNKNOWN_START)
                .sorted(Comparator.comparingLong(other -> Math.abs(other.position - event.position)))
                .limit(EXCERPT_WRITE_COUNT)
                .sorted(Comparator.comparingLong(Event::position))
                .map(other -> writes.get(other.index))
                .toList();
        return subject + " fits none of the possible states at position " + event.position + ": " + states
                + relevant.stream().map(write -> "\n    " + write).collect(Collectors.joining());
    }
}
