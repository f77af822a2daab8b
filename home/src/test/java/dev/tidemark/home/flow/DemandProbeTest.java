package dev.tidemark.home.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemandProbeTest {
    private final DemandProbe probe = new DemandProbe();

    @Test
    void backsOffWhileRefusalsContinueAndRestartsAfterThem() {
        assertThat(listProbeStartTimes(0, 600)).containsExactly(10, 45, 100, 195, 370, 545);
        assertThat(listProbeStartTimes(700, 720)).containsExactly(710);
    }

    @Test
    void endsAProbeThatIsExtendedContinuously() {
        assertThat(listProbeStartTimes(0, 11)).containsExactly(10);
        for (int time = 11; time < 70; time++) {
            probe.extendProbe(time);
        }
        assertThat(probe.isProbing(69)).isTrue();
        assertThat(probe.isProbing(70)).isFalse();
    }

    /** Records one refusal in each second outside a probe. */
    private List<Integer> listProbeStartTimes(int startTime, int endTime) {
        List<Integer> startTimes = new ArrayList<>();
        for (int time = startTime; time < endTime; time++) {
            if (!probe.isProbing(time)) {
                probe.recordRefusal(time);
                if (probe.isProbing(time)) {
                    startTimes.add(time);
                }
            }
        }
        return startTimes;
    }
}
