package dev.tidemark.rig.bench;

import dev.tidemark.core.config.Units;
import dev.tidemark.rig.bench.Measurements.Window;
import dev.tidemark.rig.workload.SearchMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The seconds of run time in which the searches come from one mix. */
record SearchPhase(SearchMix mix, Window window) {
    /** Parses {@code --search-phases}. The phases follow each other from the end of the warm-up. */
    static List<SearchPhase> parsePhases(BenchOptions options) {
        List<SearchPhase> phases = new ArrayList<>();
        int second = (int) options.warmUp.toSeconds();
        for (String text : options.searchPhases) {
            String[] parts = text.split(":", -1);
            BenchOptions.checkOption(
                    parts.length == 2, "expected --search-phases MIX:TIME, such as unique:20s, got [" + text + "]");
            Duration duration = Units.parseDuration(parts[1]);
            BenchOptions.checkOption(
                    duration.toNanosPart() == 0 && duration.toSeconds() >= 2,
                    "a search phase must last 2 or more whole seconds, got [" + text + "]");
            Window window = new Window(second, second + (int) duration.toSeconds());
            phases.add(new SearchPhase(SearchMix.parseName(parts[0]), window));
            second = window.toSecond();
        }
        BenchOptions.checkOption(
                second <= options.warmUp.plus(options.duration).toSeconds(),
                "--search-phases must not be longer than --duration");
        return phases;
    }

    /** Returns {@code defaultMix} outside of {@code phases}. */
    static SearchMix findMix(List<SearchPhase> phases, long runTime, SearchMix defaultMix) {
        int second = Measurements.toSecond(runTime);
        for (SearchPhase phase : phases) {
            if (second >= phase.window.fromSecond() && second < phase.window.toSecond()) {
                return phase.mix;
            }
        }
        return defaultMix;
    }

    /**
     * Returns this phase's total of a counter, less what the nearest phases without searches lead one to expect. Merges and
     * compilation come in bursts of many seconds, so distant phases would be a poor baseline.
     */
    double sumBeyondBaseline(List<SearchPhase> phases, Measurements measurements, String series) {
        int index = phases.indexOf(this);
        double baselineRate = Stream.of(phases.subList(0, index).reversed(), phases.subList(index, phases.size()))
                .flatMap(side -> side.stream()
                        .filter(phase -> phase.mix.equals(SearchMix.NONE))
                        .limit(1))
                .mapToDouble(phase -> phase.getRate(measurements, series))
                .average()
                .orElse(0);
        return (getRate(measurements, series) - baselineRate)
                * getMeasuredWindow().getSecondCount();
    }

    private double getRate(Measurements measurements, String series) {
        return (double) measurements.sumSeries(series, getMeasuredWindow()).getTotalCount()
                / getMeasuredWindow().getSecondCount();
    }

    /** Leaves out the first second, in which the cluster may still work on the previous phase's searches. */
    Window getMeasuredWindow() {
        return new Window(window.fromSecond() + 1, window.toSecond());
    }
}
