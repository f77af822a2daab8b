/*
 * The replacement of a voting relay (MaxRegister, ExchangeClient, RegionReconciler), on top of read_point.pml.
 *
 * Relay 3 replaces relay 0, which keeps running. Home changes the voting set from version 0, {0, 1, 2}, to version 1,
 * {3, 1, 2}. Each relay learns that at any time or never, and a gateway may ask any two relays, as it does with an
 * outdated topology. Every reply carries its relay's version, and a gateway discards a pair in which one reply shows
 * that the other's relay has been replaced. Relay 3 answers only after it has merged relays 1 and 2, which stores
 * version 1 on both. Relay 1 may also restart once with any older register and voting set, before or after that.
 *
 * Checked: a read returns no less than any read that finished before it began.
 *
 * Parameters: TICKS ticks; RESTARTS, 0 or 1. A replacement counts as a disk loss, and the rule assumes one at a time, as
 * in read_point.pml. OVERLAPPING_LOSSES lets the restart overlap the replacement. Incarnation numbers are left to
 * read_point.pml, so no round of a read spans the restart here.
 *
 * Each flag removes one rule:
 *   NO_FENCE            gateways ignore the versions in the replies
 *   NO_MERGE_FENCE      the merge does not store the new version on the peers
 *   JOIN_BY_HOME        the new relay may take home's position as its floor before its merge
 *   STALE_MERGE         a restarted relay completes its merge with the old set, although a peer knows the new one
 *   FLOOR_WITHOUT_LOG   a restarted relay answers at home's floor before its log has the catalog at that position
 */
#ifndef TICKS
#define TICKS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define OLD 0
#define NEW 3
#define UNKNOWN 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define VOTES(r, version) (r != (version -> OLD : NEW))
#define ANSWERS(r, candidate) (VOTES(r, relay[r].version) && MAX(relay[r].tick, candidate) >= relay[r].floor)
#define AT_FLOOR(r) (relay[r].tick >= relay[r].floor)

typedef Relay { byte tick; byte floor; bit version };
Relay relay[4];

byte home_tick;      /* committed at home; the bound on candidates */
bit home_version;
byte returned_tick;  /* history: the highest result of a finished read */
bool in_round[2];    /* by gateway: between its two replies */

inline choose(variable, maximum) {
  variable = 0;
  do
  :: variable < maximum -> variable++
  :: break
  od
}

proctype Environment() {
  byte r, candidate;
  do
  :: d_step { home_tick < TICKS -> home_tick++ }
#ifdef OVERLAPPING_LOSSES
  :: home_version = 1
#else
  :: d_step { AT_FLOOR(1) -> home_version = 1 }
#endif
  :: atomic { choose(r, 3); relay[r].version = home_version; r = 0 }  /* A relay's log reaches the catalog. */
  :: atomic {  /* A delayed request, or one whose gateway has died. */
       choose(r, 3); choose(candidate, home_tick);
       relay[r].tick = (ANSWERS(r, candidate) -> MAX(relay[r].tick, candidate) : relay[r].tick);
       r = 0; candidate = 0
     }
  od
}

proctype Gateway(byte g) {
  byte candidate, lower_bound, first, second, first_tick;
  bit first_version;
  bool writing_back, finished;
start_read:
  atomic { lower_bound = returned_tick; choose(candidate, home_tick) }
first_reply:
  atomic {
    if
    :: ANSWERS(0, candidate) -> first = 0
    :: ANSWERS(1, candidate) -> first = 1
    :: ANSWERS(2, candidate) -> first = 2
    :: ANSWERS(3, candidate) -> first = 3
    fi;
    relay[first].tick = MAX(relay[first].tick, candidate);
    first_tick = relay[first].tick; first_version = relay[first].version; in_round[g] = true
  }
  atomic {
    choose(second, 3);
    if
    /* One round asks the relays of one set, so never both the old and the new relay. */
    :: second != first && !(first == OLD && second == NEW) && !(first == NEW && second == OLD) &&
       ANSWERS(second, candidate) ->
       relay[second].tick = MAX(relay[second].tick, candidate);
       if
#ifndef NO_FENCE
       :: (first == OLD && relay[second].version) || (second == OLD && first_version)
#else
       :: false
#endif
       :: else ->
          finished = writing_back || first_tick == relay[second].tick;
          candidate = (writing_back -> candidate : MAX(first_tick, relay[second].tick));
          writing_back = !finished
       fi
    :: else
    fi;
    first = 0; second = 0; first_tick = 0; first_version = 0; in_round[g] = false;
    if
    :: finished
    :: else -> goto first_reply
    fi
  }
  atomic {
    assert(candidate >= lower_bound);
    returned_tick = MAX(returned_tick, candidate);
    candidate = 0; lower_bound = 0; finished = false;
    goto start_read
  }
}

inline merge_into_new(peer) {
#ifndef NO_MERGE_FENCE
  relay[peer].version = 1;
#endif
  relay[NEW].tick = MAX(relay[NEW].tick, relay[peer].tick)
}

proctype Join() {
  byte first_peer;
#ifdef JOIN_BY_HOME
  d_step { relay[NEW].version -> relay[NEW].floor = home_tick }
#endif
  atomic { relay[NEW].version -> choose(first_peer, 1); merge_into_new(1 + first_peer) }
  d_step { merge_into_new(2 - first_peer); relay[NEW].floor = MIN(relay[NEW].floor, relay[NEW].tick); first_peer = 0 }
}

/* The merge is for the set of merge_version. It starts again when the relay learns a newer one. */
inline merge_into_restarted(peer, merged) {
  relay[1].tick = MAX(relay[1].tick, relay[peer].tick);
  relay[1].version = MAX(relay[1].version, relay[peer].version);
  relay[peer].version = MAX(relay[peer].version, merge_version);
  merged = true
}

#ifdef STALE_MERGE
#define MERGE_IS_CURRENT true
#else
#define MERGE_IS_CURRENT (merge_version == relay[1].version)
#endif
#ifdef OVERLAPPING_LOSSES
#define MAY_RESTART true
#else
#define MAY_RESTART (!home_version || AT_FLOOR(NEW))
#endif

proctype Restart() {
  byte older;
  bit merge_version;
  bool merged_first, merged_second;
  atomic {
    RESTARTS > 0 && MAY_RESTART && !in_round[0] && !in_round[1] ->
    choose(older, relay[1].tick); relay[1].tick = older;
    choose(older, relay[1].version); relay[1].version = older; merge_version = older;
    relay[1].floor = UNKNOWN; older = 0
  }
  do
  :: d_step { !merged_first -> older = (merge_version -> NEW : OLD); merge_into_restarted(older, merged_first); older = 0 }
  :: d_step { !merged_second -> merge_into_restarted(2, merged_second) }
  :: d_step { !MERGE_IS_CURRENT -> merge_version = relay[1].version; merged_first = false; merged_second = false }
  :: d_step {
       merged_first && merged_second && MERGE_IS_CURRENT -> relay[1].floor = MIN(relay[1].floor, relay[1].tick)
     } break
  :: d_step {
       relay[1].floor == UNKNOWN -> relay[1].floor = home_tick;
#ifndef FLOOR_WITHOUT_LOG
       relay[1].version = home_version
#endif
     }
  od
}

init {
  atomic { relay[NEW].floor = UNKNOWN; run Environment(); run Gateway(0); run Gateway(1); run Join(); run Restart() }
}
