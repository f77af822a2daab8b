/*
 * A region's read point: the max-register on three relays (MaxRegister, ExchangeClient), with its restart rule.
 *
 * Two gateways read forever. A read sends a candidate tick to a majority; if the two replies differ, it writes the
 * higher one back to a majority. A relay may restart with any older register. It then answers only at or above a
 * floor: the lower of home's commit position and the merge of both other registers. The merge also raises the relay's
 * incarnation number on both peers, and a gateway discards a pair of replies in which one shows that the other's relay
 * has restarted. A number must survive every later loss. The merge therefore stores a number only once all three relays
 * have its predecessor, and ends two above the highest that it found; and home's position counts only after one peer's reply.
 *
 * With ACK_MARKER, a relay that had reached its floor and whose register is not rolled back knows so (RegisterAckMarker). It
 * may take its floor from one other relay whose register is complete.
 * With MOVES, relay 0 moves between two machines, each with its own disk and acknowledgement marker, after a finished merge. The peers
 * then know a later incarnation number than the acknowledgement marker that it has left. With UNMERGED_MOVE it moves at any time. A
 * acknowledgement marker expires some time after its process has ended, and a relay that has not finished its merge takes home's
 * position only after that time. It need not wait if a peer knows no later number than its acknowledgement marker, and that acknowledgement marker is
 * either of a merge, however old, or unexpired. An acknowledgement marker that is not of a merge proves nothing else. An expired acknowledgement marker of
 * a merge is renewed once the relay has reached its floor and has run for that time.
 *
 * Checked: a read returns no less than any read that finished before it began, and never a tick that the shards have
 * yet to reach.
 *
 * Parameters: TICKS ticks; RESTARTS restarts; ONE_GATEWAY; ATOMIC_READS.
 * The rule assumes one disk loss at a time: the previous relay's register has reached its floor. OVERLAPPING_LOSSES drops
 * that assumption. To save states, no round of a read spans two losses, except with ROUND_SPANS_LOSSES.
 * ONLY_RELAY_0 restarts no other relay, which allows more restarts.
 *
 * Each flag removes one rule:
 *   NO_FLOOR           a restarted relay answers at once
 *   NO_INCARNATION     gateways ignore incarnation numbers
 *   NO_WRITE_BACK      a read returns the higher of two different replies at once
 *   ONE_PEER_MERGE     the merge reads one peer
 *   ONE_INCREMENT      the merge ends one above the highest number
 *   NO_LEVELING        the merge stores the next number although a peer may lack its predecessor
 *   HOME_WITHOUT_PEER  a relay takes home's position before any peer has replied
 *   STALE_HOME         home's position is read from a lagging follower
 *   ADOPT_HOME         home's position becomes the register's value in place of a floor
 *   NO_ACK_MARKER_CHECK   a relay takes a rolled-back register for proved
 *   NO_ACK_MARKER_INCARNATION  an acknowledgement marker is valid whatever its incarnation number
 *   NO_ACK_MARKER_EXPIRY  an acknowledgement marker is valid whatever its age
 *   NO_EXPIRY_WAIT     a relay takes home's position at once
 *   ACK_MARKER_SKIPS_WAIT a relay with an acknowledgement marker takes home's position before a peer has confirmed its incarnation number
 *   EARLY_RENEWAL      an expired acknowledgement marker is renewed as soon as the relay has reached its floor
 *   UNMERGED_PROOF     an acknowledgement marker that is not of a merge proves the register current
 */
#ifndef TICKS
#define TICKS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define UNKNOWN 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define ANSWERS(r, candidate) (MAX(relay[r].tick, candidate) >= relay[r].floor)

typedef Relay { byte tick; byte floor; byte incarnation[3] };
Relay relay[3];

byte home_tick;      /* committed at home */
byte held_tick;      /* reached by every shard; the bound on candidates */
byte returned_tick;  /* history: the highest result of a finished read */
bool in_round[2], spans_restart[2];  /* by gateway: between its two replies; and a restart fell there */
hidden byte i;

inline choose(variable, maximum) {
  variable = 0;
  do
  :: variable < maximum -> variable++
  :: break
  od
}

active proctype Environment() {
  byte r, candidate;
  do
  :: d_step { home_tick < TICKS -> home_tick++ }
  :: d_step { held_tick < home_tick -> held_tick++ }
  :: atomic {  /* A delayed request, or one whose gateway has died. */
       choose(r, 2); choose(candidate, held_tick);
       relay[r].tick = (ANSWERS(r, candidate) -> MAX(relay[r].tick, candidate) : relay[r].tick);
       r = 0; candidate = 0
     }
  od
}

proctype Gateway(byte g) {
  byte candidate, lower_bound, first, second, first_tick, first_incarnation[3];
  bool writing_back, finished;
start_read:
  atomic { lower_bound = returned_tick; choose(candidate, held_tick) }
first_reply:
  atomic {
    if
    :: ANSWERS(0, candidate) -> first = 0
    :: ANSWERS(1, candidate) -> first = 1
    :: ANSWERS(2, candidate) -> first = 2
    fi;
    relay[first].tick = MAX(relay[first].tick, candidate);
    first_tick = relay[first].tick; in_round[g] = true;
    for (i : 0 .. 2) { first_incarnation[i] = relay[first].incarnation[i] }
  }
  /* Any delay, and so a restart, may fall between the two replies. */
  atomic {
    choose(second, 2);
    if
    :: second != first && ANSWERS(second, candidate) ->
       relay[second].tick = MAX(relay[second].tick, candidate);
       if
#ifndef NO_INCARNATION
       :: relay[second].incarnation[first] > first_incarnation[first] ||
          first_incarnation[second] > relay[second].incarnation[second]
#else
       :: false
#endif
       :: else ->
          candidate = (writing_back -> candidate : MAX(first_tick, relay[second].tick));
#ifdef NO_WRITE_BACK
          finished = true;
#else
          finished = writing_back || first_tick == relay[second].tick;
#endif
          writing_back = !finished
       fi
    :: else
    fi;
    first = 0; second = 0; first_tick = 0; in_round[g] = false; spans_restart[g] = false;
    for (i : 0 .. 2) { first_incarnation[i] = 0 }
    if
    :: finished
    :: else -> goto first_reply
    fi
  }
  atomic {
    assert(candidate >= lower_bound);
    assert(candidate <= held_tick);
    returned_tick = MAX(returned_tick, candidate);
    candidate = 0; lower_bound = 0; finished = false;
    goto start_read
  }
}

/* A whole read in one step. It has fewer states, which allows more restarts. */
proctype AtomicReads() {
  byte candidate, first, second;
  do
  :: atomic {
       choose(first, 2); second = (first + 1) % 3; choose(candidate, held_tick);
       if
       :: ANSWERS(first, candidate) && ANSWERS(second, candidate) ->
          candidate = MAX(candidate, MAX(relay[first].tick, relay[second].tick));
          assert(candidate >= returned_tick);
          relay[first].tick = candidate; relay[second].tick = candidate; returned_tick = candidate
       :: else
       fi;
       candidate = 0; first = 0; second = 0
     }
  od
}

#if defined(OVERLAPPING_LOSSES)
#define MAY_RESTART (relay[r].floor != UNKNOWN && spans_restart[0] + spans_restart[1] == 0)
#elif defined(ROUND_SPANS_LOSSES)
#define MAY_RESTART (relay[r].tick >= relay[r].floor)
#else
#define MAY_RESTART (relay[r].tick >= relay[r].floor && spans_restart[0] + spans_restart[1] == 0)
#endif
#define FIRST_PEER (r + 1 + first_peer) % 3
#define SECOND_PEER (r + 2 - first_peer) % 3

#ifdef ONLY_RELAY_0
#define CHOOSE_RELAY r = 0
#else
/* By symmetry, relay 0 restarts first. */
#define CHOOSE_RELAY choose(r, 2); r = (restart_count == 0 -> 0 : r)
#endif

/* The steps of a merge: one round reads both peers, and each later round stores a number on both. */
#define READ_FIRST 0
#define READ_SECOND 1
#define STORE_FIRST 2
#define STORE_SECOND 3
#define MERGED 4

#ifdef MOVES
/* Neither flag: there is no acknowledgement marker. */
typedef AckMarker { bool of_merge; bool unexpired; byte incarnation };
AckMarker ack_marker[3];

/* The machine on which relay 0 does not run. */
Relay other_disk;
AckMarker other_ack_marker;

bool waited;  /* the process of relay r has run for the lifetime of an acknowledgement marker */

#define SWAP(a, b) position = a; a = b; b = position; position = 0
#ifdef UNMERGED_PROOF
#define HAS_PROOF ack_marker[r].unexpired
#else
#define HAS_PROOF (ack_marker[r].of_merge && ack_marker[r].unexpired)
#endif
#define IS_LATEST_ACK_MARKER ((ack_marker[r].of_merge || ack_marker[r].unexpired) && relay[r].incarnation[r] <= ack_marker[r].incarnation)
#endif

#ifdef UNMERGED_MOVE
#define MAY_MOVE (MAY_RESTART || (r == 0 && spans_restart[0] + spans_restart[1] == 0))
#else
#define MAY_MOVE (MAY_RESTART && merge_step == MERGED)
#endif

#ifdef HOME_WITHOUT_PEER
#define HAS_PEER_REPLY true
#else
#define HAS_PEER_REPLY (merge_step != READ_FIRST)
#endif

#if !defined(MOVES) || defined(NO_EXPIRY_WAIT)
#define MAY_USE_HOME HAS_PEER_REPLY
#elif defined(ACK_MARKER_SKIPS_WAIT)
#define MAY_USE_HOME (HAS_PEER_REPLY && waited || IS_LATEST_ACK_MARKER)
#else
#define MAY_USE_HOME (HAS_PEER_REPLY && (waited || IS_LATEST_ACK_MARKER))
#endif

#ifdef ONE_INCREMENT
#define INCREMENT 1
#else
#define INCREMENT 2
#endif

inline merge_peer(peer) {
  relay[peer].incarnation[r] = MAX(relay[peer].incarnation[r], new_incarnation);
  relay[r].tick = MAX(relay[r].tick, relay[peer].tick);
  for (i : 0 .. 2) { relay[r].incarnation[i] = MAX(relay[r].incarnation[i], relay[peer].incarnation[i]) }
  lowest_incarnation = MIN(lowest_incarnation, relay[peer].incarnation[r]);
  final_incarnation = (merge_step == READ_SECOND -> relay[r].incarnation[r] + INCREMENT : final_incarnation);
  if
  :: merge_step == READ_FIRST || merge_step == STORE_FIRST -> merge_step++
  :: merge_step == STORE_SECOND && new_incarnation == final_incarnation ->
#ifdef MOVES
     ack_marker[r].of_merge = true; ack_marker[r].unexpired = true; ack_marker[r].incarnation = new_incarnation; proved = false;
#endif
     relay[r].floor = MIN(relay[r].floor, relay[r].tick);
     merge_step = MERGED; new_incarnation = 0; final_incarnation = 0; lowest_incarnation = UNKNOWN
  :: else ->
#ifdef NO_LEVELING
     lowest_incarnation = relay[r].incarnation[r];
#endif
     new_incarnation = MAX(lowest_incarnation + 1, final_incarnation - INCREMENT);
     merge_step = STORE_FIRST; lowest_incarnation = UNKNOWN
  fi
}

inline start_process() {
  restart_count++;
#ifdef MOVES
  waited = false;
#endif
#ifndef NO_FLOOR
  relay[r].floor = UNKNOWN; merge_step = READ_FIRST;
#endif
  first_peer = 0; new_incarnation = 0; final_incarnation = 0; lowest_incarnation = UNKNOWN
}

active proctype Restarts() {
  byte r, restart_count, merge_step = MERGED, first_peer, position;
  byte new_incarnation, final_incarnation, lowest_incarnation = UNKNOWN;
  bool proved;
#ifdef MOVES
  d_step { for (i : 0 .. 2) { ack_marker[i].of_merge = true; ack_marker[i].unexpired = true }; waited = true }
#endif
  do
#ifdef MOVES
  :: d_step {
       !waited -> waited = true;
#ifndef NO_ACK_MARKER_EXPIRY
       other_ack_marker.unexpired = false
#endif
     }
#ifndef NO_ACK_MARKER_EXPIRY
  :: d_step { other_ack_marker.unexpired -> other_ack_marker.unexpired = false }
#endif
  :: d_step {
#ifdef EARLY_RENEWAL
       relay[r].tick >= relay[r].floor ->
#else
       relay[r].tick >= relay[r].floor && waited ->
#endif
       ack_marker[r].of_merge = ack_marker[r].of_merge && IS_LATEST_ACK_MARKER;
       ack_marker[r].unexpired = true; ack_marker[r].incarnation = relay[r].incarnation[r]
     }
  :: d_step {
       restart_count < RESTARTS && MAY_MOVE ->
       r = 0;
       spans_restart[0] = in_round[0]; spans_restart[1] = in_round[1];
       SWAP(relay[0].tick, other_disk.tick);
       for (i : 0 .. 2) { SWAP(relay[0].incarnation[i], other_disk.incarnation[i]) }
       SWAP(ack_marker[0].of_merge, other_ack_marker.of_merge);
       SWAP(ack_marker[0].unexpired, other_ack_marker.unexpired);
       SWAP(ack_marker[0].incarnation, other_ack_marker.incarnation);
       proved = HAS_PROOF;
       start_process()
     }
#endif
  :: atomic {  /* A disk loss. With MOVES, it also stands for a stop that outlasts the acknowledgement marker, or a reboot. */
       restart_count < RESTARTS && MAY_RESTART ->
       CHOOSE_RELAY;
       spans_restart[0] = in_round[0]; spans_restart[1] = in_round[1];
       choose(position, relay[r].tick); relay[r].tick = position; position = 0;
       for (i : 0 .. 2) { relay[r].incarnation[i] = 0 }
#ifdef NO_ACK_MARKER_CHECK
       proved = true;
#else
       proved = false;
#endif
#ifdef MOVES
       ack_marker[r].unexpired = false;
       if
       :: ack_marker[r].of_merge
       :: ack_marker[r].of_merge = false; ack_marker[r].incarnation = 0
       fi;
#endif
       start_process()
     }
#ifdef ACK_MARKER
  :: atomic {
       restart_count < RESTARTS && MAY_RESTART ->
       CHOOSE_RELAY;
#ifdef MOVES
       proved = HAS_PROOF;
#else
       proved = true;
#endif
       start_process()
     }
  :: atomic {
       proved && relay[r].floor > relay[r].tick ->
       choose(position, 1); position = (r + 1 + position) % 3;
       relay[r].tick = MAX(relay[r].tick, relay[position].tick);
       for (i : 0 .. 2) { relay[r].incarnation[i] = MAX(relay[r].incarnation[i], relay[position].incarnation[i]) }
#if defined(MOVES) && !defined(NO_ACK_MARKER_INCARNATION)
       relay[r].floor = (relay[r].incarnation[r] > ack_marker[r].incarnation -> relay[r].floor : relay[r].tick);
#else
       relay[r].floor = relay[r].tick;
#endif
       position = 0
     }
#endif
  :: atomic {
       merge_step == READ_FIRST || merge_step == STORE_FIRST ->
       choose(first_peer, 1);
       merge_peer(FIRST_PEER)
     }
  :: atomic {
       merge_step == READ_SECOND || merge_step == STORE_SECOND ->
#ifdef ONE_PEER_MERGE
       merge_peer(FIRST_PEER);
#else
       merge_peer(SECOND_PEER);
#endif
       first_peer = 0
     }
  :: atomic {
       relay[r].floor == UNKNOWN && MAY_USE_HOME ->
#if defined(STALE_HOME)
       choose(position, home_tick); relay[r].floor = position; position = 0
#elif defined(ADOPT_HOME)
       relay[r].tick = home_tick; relay[r].floor = 0
#else
       relay[r].floor = home_tick
#endif
     }
  od
}

init {
#if defined(ATOMIC_READS)
  run AtomicReads()
#elif defined(ONE_GATEWAY)
  run Gateway(0)
#else
  atomic { run Gateway(0); run Gateway(1) }
#endif
}
