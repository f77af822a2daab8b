# 257. A write fails at a change of leader once later writes have displaced its receipt

**Found by** the model that fixed bug 234, by reading.

**How it shows.** A gateway is paused with an unanswered write, the leader is killed, and 40,000 items get conflicts. The resent write gets 503, which correctly says that its outcome is
unknown. `logfaults_restarted_leader_lacks_receipt --evicted` is expected to fail.

**Cause.** A log node keeps at most 32 MiB of receipts, and the text of an error counts in full.

**Fix.** None was attempted. The store could keep its rows for longer, and the leader could look a request up there. That needs a lookup outside the sequencer's loop,
and disk space for the longest timeout.
