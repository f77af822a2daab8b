package dev.tidemark.rig.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.rig.audit.DocumentChecker.Sample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks the contents of responses against the writes, one group of documents at a time. */
final class StateChecker {
    private final History history;
    private final Positions positions;
    private final Findings findings;
    private final WriteRules rules;
    private final Map<Integer, List<Write>> writesByDocument;
    private final Map<Integer, List<Read>> readsByGroup;

    StateChecker(History history, Positions positions, Findings findings) {
        this.history = history;
        this.positions = positions;
        this.findings = findings;
        rules = new WriteRules(
                history.limits().allowRecreate(), history.limits().clusterVersion());
        writesByDocument = history.writes().stream()
                .collect(groupingBy(write -> write.operation().document()));
        readsByGroup = Stream.concat(history.reads().stream(), history.consumerReads().stream())
                .filter(Read::isAnswered)
                .collect(groupingBy(read -> read.query().group()));
    }

    void checkHistory() {
        Set<Integer> groups = new TreeSet<>(readsByGroup.keySet());
        writesByDocument.keySet().forEach(document -> groups.add(document / AuditIndex.GROUP_SIZE));
        groups.remove(Read.NONE);
        NavigableMap<Long, TotalBounds> indexChanges = new TreeMap<>();
        List.copyOf(groups).parallelStream().map(this::checkGroup).forEachOrdered(changes -> {
            changes.forEach((position, change) -> indexChanges.merge(position, change, TotalBounds::addBounds));
        });
        checkTotals(readsByGroup.getOrDefault(Read.NONE, List.of()), indexChanges);
    }

    /** Returns the changes of the group's totals, by position. */
    private NavigableMap<Long, TotalBounds> checkGroup(int group) {
        List<Read> reads = readsByGroup.getOrDefault(group, List.of());
        NavigableMap<Long, TotalBounds> changes = new TreeMap<>();
        for (int slot = 0; slot < AuditIndex.GROUP_SIZE; slot++) {
            List<Write> writes = writesByDocument.getOrDefault(group * AuditIndex.GROUP_SIZE + slot, List.of());
            List<Sample> samples = listSamples(reads, slot);
            Map<Long, Long> observedSeqNos = new HashMap<>();
            samples.forEach(sample -> observedSeqNos.putIfAbsent(
                    sample.state().token(), sample.state().seqNo()));
            checkRefusedWrites(writes, observedSeqNos);
            samples.stream()
                    .filter(sample -> !sample.read().isFromConsumer())
                    .collect(groupingBy(sample -> sample.read().call().region()))
                    .values()
                    .forEach(this::checkVersionOrder);
            TotalBounds previous = TotalBounds.ZERO;
            for (var entry : new DocumentChecker(rules, positions, writes, samples, observedSeqNos)
                    .checkDocument(findings)
                    .entrySet()) {
                TotalBounds change = entry.getValue().addBounds(previous.negateBounds());
                changes.merge(entry.getKey(), change, TotalBounds::addBounds);
                previous = entry.getValue();
            }
        }
        checkTotals(reads, changes);
        return changes;
    }

    private static List<Sample> listSamples(List<Read> reads, int slot) {
        List<Sample> samples = new ArrayList<>();
        for (Read read : reads) {
            int index = slot - read.query().slot();
            if (index >= 0 && index < read.content().documents().size()) {
                samples.add(new Sample(read, read.content().documents().get(index)));
            }
        }
        return samples;
    }

    private void checkRefusedWrites(List<Write> writes, Map<Long, Long> observedSeqNos) {
        for (Write write : writes) {
            if (!write.isSaved() && !write.isUnknown()) {
                Long seqNo = observedSeqNos.get(write.operation().token());
                findings.check(Promise.REFUSED_NOT_SAVED, seqNo == null, () -> write + " was read at seq_no " + seqNo);
            }
        }
    }

    /** Uses real time alone, so that it holds whatever the watermarks say. */
    private void checkVersionOrder(List<Sample> samples) {
        RunningMaximum<Sample> newest = new RunningMaximum<>(
                samples,
                sample -> sample.read().call().receivedNanos(),
                sample -> sample.state().version());
        // An absence after a version was returned shows a delete of that version or of a later one.
        RunningMaximum<Sample> deleted = new RunningMaximum<>(
                samples.stream().filter(sample -> !sample.state().live()).toList(),
                sample -> sample.read().call().receivedNanos(),
                sample -> newest.getValueBefore(sample.read().call().sentNanos(), 0));
        for (Sample sample : samples) {
            if (sample.state().live()) {
                long sentNanos = sample.read().call().sentNanos();
                long version = sample.state().version();
                long deletedVersion = deleted.getValueBefore(sentNanos, 0);
                boolean resurrected =
                        deletedVersion > 0 && (!history.limits().allowRecreate() || version <= deletedVersion);
                findings.check(
                        Promise.VERSION_ORDER,
                        !resurrected && version >= newest.getValueBefore(sentNanos, 0),
                        () -> sample + "\n    follows " + (resurrected ? deleted : newest).findItemBefore(sentNanos));
            }
        }
    }

    private void checkTotals(List<Read> reads, NavigableMap<Long, TotalBounds> changes) {
        List<Read> totals = reads.stream()
                .filter(read -> read.content().documentCount() != Read.NONE)
                .sorted(Comparator.comparingLong(Read::getWatermark))
                .toList();
        TotalBounds bounds = TotalBounds.ZERO;
        long position = -1;
        for (Read read : totals) {
            TotalBounds expected = changes.subMap(position, false, read.getWatermark(), true).values().stream()
                    .reduce(bounds, TotalBounds::addBounds);
            findings.check(
                    Promise.EXACT_TOTALS,
                    expected.containsTotals(read.content()),
                    () -> read + " returned count " + read.content().documentCount() + " and sum "
                            + read.content().tokenSum() + ", expected " + expected);
            bounds = expected;
            position = read.getWatermark();
        }
    }
}
