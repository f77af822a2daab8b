# 131. A paced backfill makes no progress under many writes to its shard

**Found by** an independent model tester of the core.

**How it showed.** At 15,600 updates/s to one shard and `backfill.max_rate: 5mbit`, a rebuild stood at 70,000 of 240,000 documents.

**Cause.** A backfill remembers the ids that change in its requested range. At 100,000 it dropped every request, the next one to be answered too, and sent a whole new window, which queued behind the dropped ones and met the same limit.

**Fix.** It drops only the later half of its requests, or narrows the only one, and keeps the smaller window until few ids remain. The earliest request survives, so the cursor advances.

**Tests.** `BackfillTest`, and `core_backfill_livelock_under_writes.py`.

**Cost.** A smaller window on such a shard; not measured. Dropped requests still use their share of the rate, because the protocol cannot cancel them.
