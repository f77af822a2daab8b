/*
 * A region's read point: the max-register on three relays (MaxRegister, ExchangeClient), with its restart rule.
 *
 * Two gateways read forever. A read sends a candidate tick to a majority; if the two replies differ, it writes the
 * higher one back to a majority. A relay may restart with any older register. It then answers only at or above a
 * floor: the lower of home's commit position and the merge of both other registers. The merge also raises the relay's
 * incarnation number on both peers, and a gateway discards a pair of replies in which one shows that the other's relay
 * has restarted.
 *
 * With WITNESS, a relay that had reached its floor and whose register is not rolled back knows so (RegisterWitness). It
 * may take its floor from one other relay whose register is complete.
 * With MOVES, relay 0 moves between two machines, each with its own disk and witness, after a finished merge. The peers
 * then know a later incarnation number than the witness that it has left. With UNMERGED_MOVE it moves at any time. A
 * witness expires some time after its process has ended, and a relay that has not finished its merge takes home's
 * position only after that time.
 *
 * Checked: a read returns no less than any read that finished before it began, and never a tick that the shards have
 * yet to reach.
 *
 * Parameters: TICKS ticks; RESTARTS restarts; ONE_GATEWAY.
 * The rule assumes one disk loss at a time: the previous relay's register
 * has reached its floor, and no round of a read spans two losses. OVERLAPPING_LOSSES and ROUND_SPANS_LOSSES each drop
 * one of these assumptions.
 * An open bug shows with three losses: the incarnation number of an unfinished merge is lost with the only peer that
 * stored it, and is then used twice. MERGED_LOSSES excludes that trace, so that a search can find others.
 *
 * Each flag removes one rule:
 *   NO_FLOOR           a restarted relay answers at once
 *   NO_INCARNATION     gateways ignore incarnation numbers
 *   NO_WRITE_BACK      a read returns the higher of two different replies at once
 *   ONE_PEER_MERGE     the merge reads one peer
 *   STALE_HOME         home's position is read from a lagging follower
 *   ADOPT_HOME         home's position becomes the register's value in place of a floor
 *   NO_WITNESS_CHECK   a relay takes a rolled-back register for proved
 *   NO_WITNESS_INCARNATION  a witness is valid whatever its incarnation number
 *   NO_WITNESS_EXPIRY  a witness is valid whatever its age
 *   NO_EXPIRY_WAIT     a relay takes home's position at once
 *   WITNESS_SKIPS_WAIT a relay with a witness takes home's position before a peer has confirmed its incarnation number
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

#if defined(OVERLAPPING_LOSSES)
#define MAY_RESTART (relay[r].floor != UNKNOWN && spans_restart[0] + spans_restart[1] == 0)
#elif defined(ROUND_SPANS_LOSSES)
#define MAY_RESTART (relay[r].tick >= relay[r].floor)
#else
#define MAY_RESTART (relay[r].tick >= relay[r].floor && spans_restart[0] + spans_restart[1] == 0)
#endif
#ifdef MERGED_LOSSES
bool merging[3];
#define SET_MERGING(value) merging[r] = value
#define MAY_LOSE_DISK (MAY_RESTART && merging[0] + merging[1] + merging[2] == 0)
#else
#define SET_MERGING(value) skip
#define MAY_LOSE_DISK MAY_RESTART
#endif
#define FIRST_PEER (r + 1 + first_peer) % 3
#define SECOND_PEER (r + 2 - first_peer) % 3

#ifdef MOVES
typedef Witness { bool exists = true; byte incarnation };
Witness witness[3];

/* The machine on which relay 0 does not run. */
Relay other_disk;
bool other_witness_exists, other_witness_expired = true;
byte other_witness_incarnation;

#define SWAP(a, b) position = a; a = b; b = position; position = 0
#endif

#ifdef UNMERGED_MOVE
#define MAY_MOVE (MAY_RESTART || (r == 0 && spans_restart[0] + spans_restart[1] == 0))
#else
#define MAY_MOVE (MAY_RESTART && merge_step == 4)
#endif

#if !defined(MOVES) || defined(NO_EXPIRY_WAIT)
#define MAY_USE_HOME true
#elif defined(WITNESS_SKIPS_WAIT)
#define MAY_USE_HOME (other_witness_expired || proved)
#else
#define MAY_USE_HOME other_witness_expired
#endif

/* Step 0 and 1 of a merge learn the previous incarnation number; step 2 and 3 store a higher one on the peers. */
inline merge_peer(peer) {
  relay[peer].incarnation[r] = MAX(relay[peer].incarnation[r], new_incarnation);
  relay[r].tick = MAX(relay[r].tick, relay[peer].tick);
  for (i : 0 .. 2) { relay[r].incarnation[i] = MAX(relay[r].incarnation[i], relay[peer].incarnation[i]) }
  merge_step++;
  if
  :: merge_step == 2 -> new_incarnation = relay[r].incarnation[r] + 1
  :: merge_step == 4 ->
     SET_MERGING(false);
#ifdef MOVES
     witness[r].exists = true; witness[r].incarnation = new_incarnation; proved = false;
#endif
     relay[r].floor = MIN(relay[r].floor, relay[r].tick); new_incarnation = 0
  :: else
  fi
}

active proctype Restarts() {
  byte r, restart_count, merge_step = 4, first_peer, new_incarnation, position;
  bool proved;
  do
#ifdef MOVES
  :: d_step { !other_witness_expired -> other_witness_expired = true }
  :: d_step {
       restart_count < RESTARTS && MAY_MOVE ->
       r = 0; restart_count++; SET_MERGING(true);
       spans_restart[0] = in_round[0]; spans_restart[1] = in_round[1];
#ifndef NO_WITNESS_EXPIRY
       other_witness_exists = other_witness_exists && !other_witness_expired;
#endif
       SWAP(relay[0].tick, other_disk.tick);
       for (i : 0 .. 2) { SWAP(relay[0].incarnation[i], other_disk.incarnation[i]) }
       SWAP(witness[0].exists, other_witness_exists);
       SWAP(witness[0].incarnation, other_witness_incarnation);
       other_witness_expired = false; proved = witness[0].exists;
       relay[0].floor = UNKNOWN; merge_step = 0; first_peer = 0; new_incarnation = 0
     }
#endif
  :: atomic {
       restart_count < RESTARTS && MAY_LOSE_DISK ->
       choose(r, 2); r = (restart_count == 0 -> 0 : r);  /* By symmetry, relay 0 restarts first. */
       restart_count++; SET_MERGING(true);
       spans_restart[0] = in_round[0]; spans_restart[1] = in_round[1];
       choose(position, relay[r].tick); relay[r].tick = position; position = 0;
       for (i : 0 .. 2) { relay[r].incarnation[i] = 0 }
       new_incarnation = 0;
#ifdef NO_WITNESS_CHECK
       proved = true;
#else
       proved = false;
#endif
#ifdef MOVES
       witness[r].exists = false; witness[r].incarnation = 0;
#endif
#ifndef NO_FLOOR
       relay[r].floor = UNKNOWN; merge_step = 0
#endif
     }
#ifdef WITNESS
  :: atomic {
       restart_count < RESTARTS && MAY_RESTART ->
       choose(r, 2); r = (restart_count == 0 -> 0 : r);
       restart_count++; SET_MERGING(true);
       relay[r].floor = UNKNOWN; merge_step = 0; new_incarnation = 0;
#ifdef MOVES
       proved = witness[r].exists
#else
       proved = true
#endif
     }
  :: atomic {
       proved && relay[r].floor > relay[r].tick ->
       choose(position, 1);
       relay[r].tick = MAX(relay[r].tick, relay[(r + 1 + position) % 3].tick);
#if defined(MOVES) && !defined(NO_WITNESS_INCARNATION)
       relay[r].incarnation[r] = MAX(relay[r].incarnation[r], relay[(r + 1 + position) % 3].incarnation[r]);
       relay[r].floor = (relay[r].incarnation[r] > witness[r].incarnation -> relay[r].floor : relay[r].tick);
#else
       relay[r].floor = relay[r].tick;
#endif
       position = 0
     }
#endif
  :: atomic {
       merge_step == 0 || merge_step == 2 ->
       choose(first_peer, 1);
       merge_peer(FIRST_PEER)
     }
  :: atomic {
       merge_step == 1 || merge_step == 3 ->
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
#ifdef ONE_GATEWAY
  run Gateway(0)
#else
  atomic { run Gateway(0); run Gateway(1) }
#endif
}
