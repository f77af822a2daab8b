package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Units;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The settings of the sequencer and the document store. */
public final class HomeSettings {
    /** Flow control never admits less per second. A write counts once per KiB of its record, and at least once. */
    public static final Setting<Integer> MIN_WRITE_RATE = Setting.ofInt("write.min_rate", 2_000, 1);

    /** The least time between two batches that are not full, under load. It shrinks to a fifth at low rates. */
    public static final Setting<Duration> BATCH_INTERVAL = Setting.ofDuration("write.batch_interval", "10ms");

    /** How long a write waits for admission before it gets status 429. */
    public static final Setting<Duration> QUEUE_TIMEOUT = Setting.ofDuration("write.queue_timeout", "10s");

    /** The position of the first record of a new cluster. */
    public static final Setting<Long> FIRST_SEQ_NO = new Setting<>("log.first_seq_no", "1", text -> {
        if (!text.matches("[1-9]\\d{0,17}")) {
            throw new IllegalArgumentException("expected a positive integer of at most 18 digits, got [" + text + "]");
        }
        return Long.parseLong(text);
    });

    /** The native memory for the store's memtables and caches; {@code 0b} selects half of the heap size. */
    public static final Setting<Long> STORE_MEMORY = Setting.ofBytes("store.memory", "0b");

    /**
     * Gives one index documents that are computed instead of stored, which saves a log node 0.55 GB of disk per million. It is off
     * because they are synthetic. Turn it on for a benchmark that exceeds the disk; see journal/generated-store.md.
     */
    public static final Setting<String> GENERATED_ROWS = new Setting<>("store.generated_rows", "", text -> text);

    /** The time between two verifications of all checksums in the store. */
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration("store.scrub_interval", "6h");

    /** Overrides every index's {@code number_of_replicas} in the named regions, as in {@code eu:0,ap:2}. */
    public static final Setting<Map<String, Integer>> REPLICAS_BY_REGION =
            new Setting<>("index.replicas_by_region", "", HomeSettings::parseReplicaCounts);

    /**
     * No shard of a region moves while this many of its replicas are being copied or are behind. With 0, the limit is
     * the count of its nodes that can be copied from, and at least 2.
     */
    public static final Setting<Integer> MAX_CONCURRENT_MOVES = Setting.ofInt("placement.max_concurrent_moves", 0, 0);

    /** A node that is down for this long has its replicas and votes moved to other nodes. */
    public static final Setting<Duration> REPLACE_AFTER = new Setting<>("placement.replace_after", "5m", text -> {
        Duration duration = Units.parseDuration(text);
        if (duration.toSeconds() < 1) {
            throw new IllegalArgumentException("expected at least 1s, got [" + text + "]");
        }
        return duration;
    });

    /** A new index or rebuild that would place more replicas on one index node is refused. */
    public static final Setting<Integer> MAX_REPLICAS_PER_NODE =
            Setting.ofInt("limits.max_replicas_per_node", 1_000, 1);

    private HomeSettings() {}

    private static Map<String, Integer> parseReplicaCounts(String text) {
        Map<String, Integer> replicaCounts = new TreeMap<>();
        for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            if (!entry.matches("[^:\\s]+:\\d{1,4}")) {
                throw new IllegalArgumentException("expected entries of the form region:count, got [" + entry + "]");
            }
            int separatorIndex = entry.indexOf(':');
            replicaCounts.put(entry.substring(0, separatorIndex), Integer.valueOf(entry.substring(separatorIndex + 1)));
        }
        return replicaCounts;
    }
}
