"""Models the merge policy of shard-storage.md with expected values: instant merges, and uniform deletions."""

from dataclasses import dataclass

FLUSH_DOC_COUNT = 17_000
MAX_SEGMENT_DOC_COUNT = 8_000_000
INDEXED_DOCS_PER_WRITE = 0.35


@dataclass(eq=False)
class Segment:
    doc_count: float
    live_count: float


def select_merge(segments: list[Segment], size_ratio: float, max_deleted_ratio: float) -> list[Segment]:
    ascending = sorted(segments, key=lambda segment: segment.live_count)
    for index in reversed(range(len(ascending))):
        largest = ascending[index]
        inputs = [largest]
        live_count = largest.live_count
        for smaller in ascending[:index]:
            if live_count + smaller.live_count <= MAX_SEGMENT_DOC_COUNT:
                inputs.append(smaller)
                live_count += smaller.live_count
        has_excess_deletions = largest.live_count < (1 - max_deleted_ratio) * largest.doc_count
        if has_excess_deletions or live_count >= size_ratio * largest.live_count:
            return inputs
    return []


def simulate_shard(doc_count: int, size_ratio: float, max_deleted_ratio: float) -> str:
    base_count = -(-doc_count // MAX_SEGMENT_DOC_COUNT)
    segments = [Segment(doc_count / base_count, doc_count / base_count) for _ in range(base_count)]
    flush_count = 10 * doc_count // FLUSH_DOC_COUNT
    merged_count = segment_sum = deleted_sum = 0.0
    for _ in range(flush_count):
        for segment in segments:
            segment.live_count *= 1 - FLUSH_DOC_COUNT / doc_count
        segments.append(Segment(FLUSH_DOC_COUNT, FLUSH_DOC_COUNT))
        while inputs := select_merge(segments, size_ratio, max_deleted_ratio):
            live_count = sum(segment.live_count for segment in inputs)
            segments = [segment for segment in segments if segment not in inputs] + [Segment(live_count, live_count)]
            merged_count += live_count
        segment_sum += len(segments)
        deleted_sum += 1 - doc_count / sum(segment.doc_count for segment in segments)
    merged_per_write = INDEXED_DOCS_PER_WRITE * merged_count / (flush_count * FLUSH_DOC_COUNT)
    return f"{merged_per_write:.2f}; {segment_sum / flush_count:.1f}; {deleted_sum / flush_count:.0%}"


if __name__ == "__main__":
    for policy in [(2, 0.2), (3, 0.25), (4, 0.2), (4, 0.25), (4, 0.33), (6, 0.25)]:
        print(policy, *(simulate_shard(doc_count, *policy) for doc_count in (3_300_000, 20_000_000)), sep=" | ")
