package dev.tidemark.rig.bench;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;

/** For any seq_no, the earliest time at which it or a higher one was seen. Both arrays are in ascending order. */
record FirstSeenTimes(long[] seqNos, long[] times) {
    static final long NEVER = Long.MAX_VALUE;

    static FirstSeenTimes create(NavigableMap<Long, Long> timesBySeqNo) {
        long[] seqNos = new long[timesBySeqNo.size()];
        long[] times = new long[seqNos.length];
        int index = seqNos.length;
        long earliestTime = NEVER;
        for (Map.Entry<Long, Long> entry : timesBySeqNo.descendingMap().entrySet()) {
            earliestTime = Math.min(earliestTime, entry.getValue());
            seqNos[--index] = entry.getKey();
            times[index] = earliestTime;
        }
        return new FirstSeenTimes(seqNos, times);
    }

    long findTime(long seqNo) {
        int found = Arrays.binarySearch(seqNos, seqNo);
        int index = found >= 0 ? found : -found - 1;
        return index < times.length ? times[index] : NEVER;
    }
}
