package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The positions at which the parts of an index last changed. They keep the load of an export from undoing a newer change. Release
 * 0.2.0 drops them.
 *
 * @param seqNosByAlias the last addition or removal of each alias
 * @param evictedAliasSeqNo an upper bound for every alias that {@code seqNosByAlias} lacks
 * @param writeSeqNoBound every write after this position is a row of an export; 0 if no such position is known
 * @param definitionSeqNo the last change of the mappings or the analysis without a rebuild, or 0
 * @param heldRange that of the last write hold that has ended
 */
public record ChangePositions(
        Map<String, Long> seqNosByAlias,
        long evictedAliasSeqNo,
        Map<String, Long> seqNosBySetting,
        long writeSeqNoBound,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long definitionSeqNo,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable HeldRange heldRange) {
    /** From a backup through the end of the write hold that followed its restore. Every write in between is a row of an export. */
    public record HeldRange(long backupSeqNo, long endSeqNo) {}

    public static final ChangePositions NONE = new ChangePositions(Map.of(), 0, Map.of(), 0, 0, null);

    private static final int MAX_ALIAS_COUNT = 128;

    public long getAliasSeqNo(String alias) {
        return seqNosByAlias.getOrDefault(alias, evictedAliasSeqNo);
    }

    public long getSettingSeqNo(String setting) {
        return seqNosBySetting.getOrDefault(setting, 0L);
    }

    public ChangePositions recordAliases(Collection<String> aliases, long seqNo) {
        Map<String, Long> seqNos = putSeqNos(seqNosByAlias, aliases, seqNo);
        long evictedSeqNo = evictedAliasSeqNo;
        while (seqNos.size() > MAX_ALIAS_COUNT) {
            evictedSeqNo = Collections.min(seqNos.values());
            seqNos.values().remove(evictedSeqNo);
        }
        return new ChangePositions(seqNos, evictedSeqNo, seqNosBySetting, writeSeqNoBound, definitionSeqNo, heldRange);
    }

    public ChangePositions recordSettings(Collection<String> settings, long seqNo) {
        return new ChangePositions(
                seqNosByAlias,
                evictedAliasSeqNo,
                putSeqNos(seqNosBySetting, settings, seqNo),
                writeSeqNoBound,
                definitionSeqNo,
                heldRange);
    }

    public ChangePositions withWriteSeqNoBound(long seqNo) {
        return new ChangePositions(
                seqNosByAlias, evictedAliasSeqNo, seqNosBySetting, seqNo, definitionSeqNo, heldRange);
    }

    public ChangePositions recordDefinition(long seqNo) {
        return new ChangePositions(
                seqNosByAlias, evictedAliasSeqNo, seqNosBySetting, writeSeqNoBound, seqNo, heldRange);
    }

    public ChangePositions withHeldRange(HeldRange range) {
        return new ChangePositions(
                seqNosByAlias, evictedAliasSeqNo, seqNosBySetting, writeSeqNoBound, definitionSeqNo, range);
    }

    private static Map<String, Long> putSeqNos(Map<String, Long> original, Collection<String> names, long seqNo) {
        Map<String, Long> seqNos = new TreeMap<>(original);
        names.forEach(name -> seqNos.put(name, seqNo));
        return seqNos;
    }
}
