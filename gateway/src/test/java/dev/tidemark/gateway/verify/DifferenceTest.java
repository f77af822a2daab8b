package dev.tidemark.gateway.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.protocol.verify.DocumentDigest;
import dev.tidemark.protocol.verify.RangeChecksums;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class DifferenceTest {
    private static DocumentDigest createPut(String id, long seqNo, String source) {
        return DocumentDigest.ofRecord(
                new DocumentRecord.Put(seqNo, 1, id, 1, source.getBytes(StandardCharsets.UTF_8)));
    }

    private static DocumentDigest createDelete(String id, long seqNo) {
        return DocumentDigest.ofRecord(new DocumentRecord.Delete(seqNo, 1, id, 2));
    }

    @Example
    void namesDifferencesAndSkipsDocumentsWrittenAfterTheReplicaPosition() {
        List<DocumentDigest> home = List.of(
                createPut("equal", 1, "a"),
                createPut("lost", 10, "a"),
                createPut("old", 9, "a"),
                createPut("altered", 2, "a"),
                createPut("twice", 3, "a"),
                createDelete("undeleted", 8),
                createDelete("deleted", 7),
                createPut("created later", 11, "a"),
                createPut("edited later", 12, "b"),
                createDelete("deleted later", 13));
        List<DocumentDigest> replica = List.of(
                createPut("equal", 1, "a"),
                createPut("old", 4, "a"),
                createPut("altered", 2, "b"),
                createPut("twice", 3, "a"),
                createPut("twice", 3, "a"),
                createPut("undeleted", 5, "a"),
                createPut("unknown", 5, "a"),
                createPut("edited later", 6, "a"),
                createPut("deleted later", 6, "a"));

        assertThat(Difference.compareDocuments(home, replica, 10))
                .extracting(difference -> difference.kind() + " " + difference.id())
                .containsExactlyInAnyOrder(
                        "MISSING lost",
                        "STALE old",
                        "STALE altered",
                        "STALE twice",
                        "RESURRECTED undeleted",
                        "RESURRECTED unknown");
    }

    @Property(seed = "1")
    void theDifferingRangeContainsTheDocument(
            @ForAll String id, @ForAll @IntRange(max = 200) int before, @ForAll @IntRange(min = 1) int after) {
        long hash = HashRange.hashId(id);
        HashRange range = new HashRange(Math.max(0, hash - before), Math.min(HashRange.HASH_COUNT, hash + after));
        RangeChecksums checksums = RangeChecksums.createEmpty(range);
        checksums.addDocument(createPut(id, 1, "{}"));
        assertThat(checksums.listDifferingRanges(RangeChecksums.createEmpty(range)))
                .singleElement()
                .matches(part -> part.contains(hash));
    }
}
