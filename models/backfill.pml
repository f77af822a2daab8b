/*
 * A shard's backfill beside its live stream (Backfill, BackfillWriter, BackfillProgress).
 *
 * The model covers every history of N puts, attribute updates and deletes on two keys. A record's version is its
 * seq_no, every position is a tick, and a slice is one key. The shard starts empty or as an exact old state, and
 * subscribes at any later position.
 *
 * Live records overwrite without a comparison, but a put of a key that is not yet requested is skipped. A
 * chunk may be read at any position of its source, and is indexed at any time after its acceptance. The shard may
 * commit at any moment, crash once, and miss GAPS intervals of the live stream.
 *
 * An update has no source. It is skipped as a put is. In a requested slice it is applied if the shard has its content,
 * and the key's last one is kept, to be applied to the chunk's put. A crash loses the kept updates.
 *
 * Checked: whenever no slice is pending, the shard equals home's state at the shard's position. No update is applied
 * to other content than its own, and one before the cursor always finds that content.
 *
 * Each flag removes one rule:
 *   NO_MINIMUM_MARK    a chunk may be older than the position at which it was requested
 *   NO_MARK_WAIT       a chunk is accepted before the live stream has reached its mark
 *   NO_RECENT_IDS      a chunk overwrites a key that the live stream has changed since its mark
 *   NO_CURSOR_ORDER    the cursor passes a slice that is not indexed yet
 *   NO_RESCAN          after a gap, the keys before the cursor are not scanned again
 *   NO_DURABLE_SINCE   a commit does not store since per range
 *   NO_LIVE_FROM_RESET a gap does not move the position after which the live stream has applied every delete
 *   NO_EARLY_DELETES   a delete of a key that is not yet requested is skipped too
 *   NO_TOMBSTONE_NEED  a shard that holds documents may use the local source, which has no tombstones
 *   NO_RECENT_UPDATES  an update is not kept for the chunk
 *   NO_EAGER_UPDATES   an update is only kept, although the chunk omits a document that has not changed by its mark
 *   NO_SEPARATE_UPDATES an update makes the chunk's record outdated, as a put does
 *   NO_CONTENT_CHECK   an update is applied to any version of its document
 *   NO_CUMULATIVE_PATCH an update has only the fields that its own write has changed
 * ACK_MARKER asserts that no run completes after a crash and a gap, and must be violated.
 */
#ifndef N
#define N 3
#endif
#ifndef GAPS
#define GAPS 1
#endif
#define KEYS 2

#define UNREQUESTED 0
#define REQUESTED 1
#define ACCEPTED 2
#define INDEXED 3

/* Home's log. */
byte record_key[N + 1];
bool is_delete[N + 1];
byte content_seq_no[N + 1];
#define IS_UPDATE(s) (content_seq_no[s] != s)

/* What a commit stores. A version of 0 is an absent document. */
typedef Shard { byte version[KEYS]; byte since[KEYS]; byte position, cursor, live_from; bool needs_tombstones };
Shard shard, commit;

/* In memory. */
byte slice[KEYS], minimum_mark[KEYS], chunk_record[KEYS], recent[KEYS], recent_update[KEYS];
bool crashed;
byte gap_count;

/* Scratch variables, zero between steps. */
byte key, seq_no, latest;
hidden byte i, j;

inline choose(variable, minimum, maximum) {
  variable = minimum;
  do
  :: variable < maximum -> variable++
  :: break
  od
}

inline find_latest(k, position_bound) {
  latest = 0;
  for (j : 1 .. position_bound) { latest = (record_key[j] == k -> j : latest) }
}

inline write_record(s) {
  shard.version[record_key[s]] = (is_delete[s] -> 0 : s)
}

inline write_update(s) {
  assert(content_seq_no[shard.version[key]] == content_seq_no[s]);
#ifdef NO_CUMULATIVE_PATCH
  find_latest(key, s - 1);
  shard.version[key] = (shard.version[key] == latest -> s : shard.version[key])
#else
  shard.version[key] = s
#endif
}

inline copy_shard(destination, source) {
  for (i : 0 .. KEYS - 1) { destination.version[i] = source.version[i]; destination.since[i] = source.since[i] }
  destination.position = source.position; destination.cursor = source.cursor;
  destination.live_from = source.live_from; destination.needs_tombstones = source.needs_tombstones
}

inline drop_slices() {
  for (i : 0 .. KEYS - 1) {
    slice[i] = UNREQUESTED; minimum_mark[i] = 0; chunk_record[i] = 0; recent[i] = 0; recent_update[i] = 0
  }
}

inline finish_step() {
  for (i : 0 .. KEYS - 1) {
    find_latest(i, shard.position);
    assert(shard.cursor < KEYS || shard.version[i] == (is_delete[latest] -> 0 : latest))
  }
#ifdef ACK_MARKER
  assert(!(shard.cursor == KEYS && crashed && gap_count == GAPS));
#endif
  key = 0; seq_no = 0; latest = 0
}

#define AWAITS_CHUNK (slice[key] == REQUESTED || slice[key] == ACCEPTED)

inline apply_live_update() {
  if
  :: key >= shard.cursor && slice[key] == UNREQUESTED
#ifdef NO_CONTENT_CHECK
  :: key >= shard.cursor && shard.version[key] == 0
#else
  :: key >= shard.cursor && content_seq_no[shard.version[key]] != content_seq_no[shard.position]
#endif
#ifdef NO_EAGER_UPDATES
  :: AWAITS_CHUNK
#endif
  :: else -> write_update(shard.position)
  fi;
#ifdef NO_SEPARATE_UPDATES
  recent[key] = (AWAITS_CHUNK -> shard.position : 0);
#endif
#ifndef NO_RECENT_UPDATES
  recent_update[key] = (AWAITS_CHUNK -> shard.position : 0);
#endif
}

inline apply_live_put_or_delete() {
  if
#ifdef NO_EARLY_DELETES
  :: key >= shard.cursor && slice[key] == UNREQUESTED
#else
  :: key >= shard.cursor && slice[key] == UNREQUESTED && !is_delete[shard.position]
#endif
  :: else -> write_record(shard.position)
  fi;
#ifndef NO_RECENT_IDS
  recent[key] = (AWAITS_CHUNK -> shard.position : 0);
#endif
}

inline apply_live_record() {
  shard.position++;
  key = record_key[shard.position];
  if
  :: IS_UPDATE(shard.position) -> apply_live_update()
  :: else -> apply_live_put_or_delete()
  fi
}

inline accept_chunk() {
#if defined(NO_MINIMUM_MARK)
  choose(seq_no, 0, shard.position);
#elif defined(NO_MARK_WAIT)
  choose(seq_no, minimum_mark[key], N);
#else
  choose(seq_no, minimum_mark[key], shard.position);
#endif
  find_latest(key, seq_no);
  chunk_record[key] = (latest > shard.since[key] -> latest : 0);
  if
#ifdef NO_TOMBSTONE_NEED
  :: is_delete[latest] -> chunk_record[key] = 0
#else
  :: is_delete[latest] && !shard.needs_tombstones -> chunk_record[key] = 0
#endif
  :: true
  fi;
  slice[key] = ACCEPTED; minimum_mark[key] = 0
}

inline index_chunk() {
  if
  :: chunk_record[key] > recent[key] && (!is_delete[chunk_record[key]] || chunk_record[key] <= shard.live_from) ->
     write_record(chunk_record[key]);
     if
     :: recent_update[key] > chunk_record[key] -> write_update(recent_update[key])
     :: else
     fi
  :: else
  fi;
  slice[key] = INDEXED; chunk_record[key] = 0; recent[key] = 0; recent_update[key] = 0
}

inline skip_live_records() {
  gap_count++;
#ifdef NO_RESCAN
  if
  :: shard.cursor < KEYS -> goto resubscribe
  :: else
  fi;
#endif
  for (i : 0 .. shard.cursor - 1) { shard.since[i] = shard.position }
  shard.cursor = 0;
resubscribe:
  choose(seq_no, shard.position + 1, N);
  shard.position = seq_no;
#ifndef NO_LIVE_FROM_RESET
  shard.live_from = seq_no;
#endif
  shard.needs_tombstones = true;
  drop_slices()
}

init {
  atomic {
    for (seq_no : 1 .. N) {
      choose(record_key[seq_no], 0, KEYS - 1);
      find_latest(record_key[seq_no], seq_no - 1);
      if
      :: content_seq_no[seq_no] = seq_no; choose(is_delete[seq_no], 0, 1)
      :: latest > 0 && !is_delete[latest] -> content_seq_no[seq_no] = content_seq_no[latest]
      fi
    }
    choose(seq_no, 0, N);  /* 0 is a rebuild; any other position is a catch-up. */
    for (i : 0 .. KEYS - 1) {
      find_latest(i, seq_no);
      shard.version[i] = (is_delete[latest] -> 0 : latest); shard.since[i] = seq_no
    }
    shard.needs_tombstones = seq_no > 0;
    choose(shard.position, seq_no, N);
    shard.live_from = shard.position;
    copy_shard(commit, shard);
    finish_step()
  }
  do
  :: atomic { shard.position < N -> apply_live_record(); finish_step() }
  :: atomic {
       shard.cursor < KEYS ->
       choose(key, shard.cursor, KEYS - 1);
       if
       :: slice[key] == UNREQUESTED -> slice[key] = REQUESTED; minimum_mark[key] = shard.position
       :: slice[key] == REQUESTED ->
          slice[key] = UNREQUESTED; minimum_mark[key] = 0; recent[key] = 0; recent_update[key] = 0
       :: slice[key] == REQUESTED -> accept_chunk()
       :: slice[key] == ACCEPTED -> index_chunk()
#ifdef NO_CURSOR_ORDER
       :: slice[key] == INDEXED -> shard.cursor = key + 1
#else
       :: slice[key] == INDEXED && key == shard.cursor -> shard.cursor++
#endif
       :: else
       fi;
       finish_step()
     }
  :: atomic { !crashed -> copy_shard(commit, shard); finish_step() }
  :: atomic {
       !crashed -> crashed = true;
       copy_shard(shard, commit);
       drop_slices();
#ifdef NO_DURABLE_SINCE
       for (i : 0 .. KEYS - 1) { shard.since[i] = (shard.since[i] > 0 -> shard.position : 0) }
#endif
       /* The commit is never read again; clearing it merges equivalent states. */
       for (i : 0 .. KEYS - 1) { commit.version[i] = 0; commit.since[i] = 0 }
       commit.position = 0; commit.cursor = 0; commit.live_from = 0; commit.needs_tombstones = false;
       finish_step()
     }
  :: atomic { gap_count < GAPS && shard.position < N -> skip_live_records(); finish_step() }
  od
}
