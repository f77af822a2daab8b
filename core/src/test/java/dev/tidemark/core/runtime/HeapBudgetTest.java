package dev.tidemark.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final List<Role> ALL_ROLES = List.of(Role.values());

    @Test
    void poolsOfAllRolesAddUpToNineTenthsOfTheHeap() {
        for (long heapBytes : List.of(4L << 30, 8L << 30, 32L << 30)) {
            assertThat((double) sumPoolBytes(heapBytes) / heapBytes).isCloseTo(0.9, within(1e-6));
        }
    }

    @Test
    void poolsOfAllRolesFitEveryHeapFromOneGigabyte() {
        for (long heapBytes = 1L << 30; heapBytes < 4L << 30; heapBytes += 64 << 20) {
            assertThat((double) sumPoolBytes(heapBytes) / heapBytes).isCloseTo(0.9, within(1e-6));
        }
    }

    private static long sumPoolBytes(long heapBytes) {
        HeapBudget budget = HeapBudget.computeBudget(heapBytes, ALL_ROLES);
        return Stream.of(Pool.values()).mapToLong(budget::getBytes).sum()
                + Stream.of(FixedPool.values())
                        .mapToLong(pool -> pool.computeBytes(heapBytes))
                        .sum();
    }

    @Test
    void aGatewayKeepsItsShareAloneAndRoomForTheLargestRequestBesideOtherRoles() {
        assertThat(HeapBudget.computeBudget(4000L << 20, List.of(Role.GATEWAY)).getBytes(Pool.HTTP_BODIES))
                .isEqualTo(1200L << 20);
        assertThat(HeapBudget.computeBudget(1L << 30, ALL_ROLES).getBytes(Pool.HTTP_BODIES))
                .isBetween(256L << 20, 257L << 20);
    }

    @Test
    void anExplicitRatioIsNotScaled() {
        HeapBudget budget = HeapBudget.computeBudget(4000L << 20, ALL_ROLES);
        Setting<Double> ratio = Pool.SEARCH_CACHE.createSetting("ratio");
        assertThat(budget.getBytes(Pool.SEARCH_CACHE, new Settings(Map.of("ratio", "0.25")), ratio))
                .isEqualTo(1000L << 20);
        assertThat(budget.getBytes(Pool.SEARCH_CACHE, Settings.DEFAULTS, ratio)).isLessThan(1000L << 20);
    }
}
