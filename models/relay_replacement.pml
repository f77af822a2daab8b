/*
 * The replacement of a voting relay (MaxRegister, ExchangeClient, RegionReconciler), on top of read_point.pml.
 *
 * Relay 3 replaces relay 0, which keeps running. Home changes the voting set from version 0, {0, 1, 2}, to version 1,
 * {3, 1, 2}. Each relay learns that at any time or never, and a gateway may ask any two relays, as it does with an
 * outdated topology. Every reply carries its relay's version, and a gateway discards a pair in which one reply shows
 * that the other's relay has been replaced. Relay 3 answers only at or above a floor, which it gets in one of two ways:
 *
 *   - It merges relays 1 and 2 twice, which stores version 1 on both. That is a floor if both are at their own; else home's position is.
 *   - It merges one of them, and then stores version 1 on relay 0, which stops voting and hands its register over. That
 *     is a floor if relay 0 had one, and no earlier process of relay 3 can have voted. Home's position is one otherwise.
 *
 * Relay FAULTY may also restart once with any older register and voting set, at any time. Its merge is a floor
 * only if relay 3 is at its own, or is no member.
 *
 * After a merge of the new set that is no floor, any relay may also store version 1 on relay 0 and merge it. The four registers are a floor.
 *
 * With POWER_LOSS, relay 3 may also lose its floor once, and keep its disk. That has a mark once the relay has answered a gateway,
 * and a merge that sees the mark is a floor. Relay 3 must then get one without home, and with CUT_OFF also if it has no mark.
 *
 * Checked: a read returns no less than any read that finished before it began. With DEAD, also that relay 3 gets a
 * floor while that relay is down and home is unreachable.
 *
 * Parameters: TICKS ticks; RESTARTS, 0 or 1; FAULTY, 0, 1 or 3; DEAD, 0 or 2; POWER_LOSS; CUT_OFF; GATEWAYS, 1 or 2.
 * Incarnation numbers are left to read_point.pml, so no round of a read spans the restart here.
 *
 * Each flag removes one rule:
 *   NO_FENCE            gateways ignore the versions in the replies
 *   NO_MERGE_FENCE      the merge does not store the new version on the peers
 *   JOIN_BY_HOME        the new relay may take home's position as its floor before its merge
 *   NO_HANDOVER         the new relay always needs both peers
 *   HANDOVER_FIRST      the handover may precede the merge of a peer
 *   HANDOVER_NO_FLOOR   a restarted old relay hands over a register that has no floor
 *   HANDOVER_TWICE      a restarted new relay takes the handover as its floor again
 *   ONE_ROUND           the new relay merges each peer once
 *   INCOMPLETE_MERGE    a merge is a floor although two of its registers have none
 *   NO_MARK             a merge ignores the mark
 *   NO_LEAVING_MERGE    no relay merges the old relay as a fourth register
 *   NO_MARK_RESET       the new relay keeps the mark of an earlier membership
 *   STALE_MERGE         a restarted relay completes its merge with the old set, although a peer knows the new one
 *   FLOOR_WITHOUT_LOG   a restarted relay answers at home's floor before its log has the catalog at that position
 */
#ifndef TICKS
#define TICKS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#ifndef GATEWAYS
#define GATEWAYS 2
#endif
#ifndef FAULTY
#define FAULTY 1
#endif
#ifndef DEAD
#define DEAD 255
#endif

#define OLD 0
#define NEW 3
#define UNKNOWN 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define VOTES(r, version) (r != (version -> OLD : NEW))
#define ANSWERS(r, candidate) (VOTES(r, relay[r].version) && MAX(relay[r].tick, candidate) >= relay[r].floor)
#define AT_FLOOR(r) (relay[r].tick >= relay[r].floor)
#ifdef INCOMPLETE_MERGE
#define IS_COMPLETE(r) true
#else
#define IS_COMPLETE(r) AT_FLOOR(r)
#endif

#ifdef NO_MARK
#define HAS_MARK false
#else
#define HAS_MARK new_voted
#endif
#ifdef POWER_LOSS
#define MARK_VOTE(r) new_voted = new_voted || r == NEW
#else
#define MARK_VOTE(r) skip
#endif

typedef Relay { byte tick; byte floor; bit version };
Relay relay[4];

byte home_tick;      /* committed at home; the bound on candidates */
bit home_version;
byte returned_tick;  /* history: the highest result of a finished read */
bool new_restarted;  /* an earlier process of the new relay may have voted */
#ifdef NO_MARK_RESET
bool new_voted = true;
#else
bool new_voted;      /* the mark on the new relay's disk */
#endif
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
  :: home_version = 1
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
  g < GATEWAYS;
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
    relay[first].tick = MAX(relay[first].tick, candidate); MARK_VOTE(first);
    first_tick = relay[first].tick; first_version = relay[first].version; in_round[g] = true
  }
  atomic {
    choose(second, 3);
    if
    /* One round asks the relays of one set, so never both the old and the new relay. */
    :: second != first && !(first == OLD && second == NEW) && !(first == NEW && second == OLD) &&
       ANSWERS(second, candidate) ->
       relay[second].tick = MAX(relay[second].tick, candidate); MARK_VOTE(second);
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

#ifdef HANDOVER_FIRST
#define MAY_HAND_OVER true
#elif defined(NO_HANDOVER)
#define MAY_HAND_OVER false
#else
#define MAY_HAND_OVER (merged_first || merged_second)
#endif
#ifdef NO_LEAVING_MERGE
#define MAY_MERGE_LEAVING false
#else
#define MAY_MERGE_LEAVING (DEAD != OLD)
#endif
#ifdef JOIN_BY_HOME
#define MAY_ASK_HOME true
#elif defined(CUT_OFF)
#define MAY_ASK_HOME ((handed_over || merged_twice) && !new_restarted)
#else
#define MAY_ASK_HOME ((handed_over || merged_twice) && DEAD == 255 && !(new_restarted && new_voted))
#endif

inline merge_leaving(r) {
  relay[OLD].version = 1;
  relay[r].tick = MAX(relay[r].tick, relay[OLD].tick);
  relay[r].floor = MIN(relay[r].floor, relay[r].tick)
}

proctype Join() {
  bool merged_first, merged_second, handed_over, merged_both, merged_twice, first_complete;
  relay[NEW].version;
  do
  :: d_step { !merged_first -> merge_into_new(1); merged_first = true }
  /* Relay 1 may have lost the version before relay 2 had it. Relay 2 never restarts, so its second merge is omitted. */
  :: d_step {
       merged_first && merged_second && !merged_twice ->
#ifndef ONE_ROUND
       merge_into_new(1);
#endif
       merged_twice = true; first_complete = IS_COMPLETE(1) || HAS_MARK
     }
  :: d_step { !merged_second && DEAD != 2 -> merge_into_new(2); merged_second = true }
  :: d_step {
       first_complete && !merged_both ->
       relay[NEW].floor = MIN(relay[NEW].floor, relay[NEW].tick); merged_both = true
     }
  :: d_step { merged_twice && !merged_both && MAY_MERGE_LEAVING -> merge_leaving(NEW); merged_both = true }
  :: d_step {
       !handed_over && DEAD != OLD && MAY_HAND_OVER ->
       relay[OLD].version = 1; relay[NEW].tick = MAX(relay[NEW].tick, relay[OLD].tick); handed_over = true;
#ifdef HANDOVER_NO_FLOOR
       relay[NEW].floor = (new_restarted -> relay[NEW].floor : MIN(relay[NEW].floor, relay[NEW].tick))
#else
       relay[NEW].floor =
         (new_restarted -> relay[NEW].floor : MIN(relay[NEW].floor, MAX(relay[NEW].tick, relay[OLD].floor)))
#endif
     }
  :: d_step { relay[NEW].floor == UNKNOWN && MAY_ASK_HOME -> relay[NEW].floor = home_tick }
#if FAULTY == NEW || defined(POWER_LOSS)
  :: d_step {
       RESTARTS > 0 && !new_restarted && !in_round[0] && !in_round[1] ->
       relay[NEW].tick = (FAULTY == NEW -> 0 : relay[NEW].tick); new_voted = new_voted && FAULTY != NEW;
       relay[NEW].floor = UNKNOWN;
       merged_first = false; merged_second = false; merged_both = false; handed_over = false;
       merged_twice = false; first_complete = false;
#ifndef HANDOVER_TWICE
       new_restarted = true
#endif
     }
#endif
  :: else -> assert(relay[NEW].floor != UNKNOWN); break
  od
}

/* The merge is for the set of merge_version. It starts again when the relay learns a newer one. */
inline merge_into_restarted(peer, merged) {
  relay[FAULTY].tick = MAX(relay[FAULTY].tick, relay[peer].tick);
  relay[FAULTY].version = MAX(relay[FAULTY].version, relay[peer].version);
  relay[peer].version = MAX(relay[peer].version, merge_version);
  merged = true
}

#ifdef STALE_MERGE
#define MERGE_IS_CURRENT true
#else
#define MERGE_IS_CURRENT (merge_version == relay[FAULTY].version && VOTES(FAULTY, merge_version))
#endif
#define FIRST_PEER (FAULTY == OLD -> 1 : (merge_version -> NEW : OLD))

proctype Restart() {
  byte older;
  bit merge_version;
  bool merged_first, merged_second, first_complete;
  atomic {
    RESTARTS > 0 && FAULTY != NEW && !in_round[0] && !in_round[1] ->
    choose(older, relay[FAULTY].tick); relay[FAULTY].tick = older;
    choose(older, relay[FAULTY].version); relay[FAULTY].version = older; merge_version = older;
    relay[FAULTY].floor = UNKNOWN; older = 0
  }
  do
  :: d_step {
       !merged_first ->
       older = FIRST_PEER; merge_into_restarted(older, merged_first);
       first_complete = older != NEW || IS_COMPLETE(NEW) || HAS_MARK; older = 0
     }
  :: d_step { !merged_second -> merge_into_restarted(2, merged_second) }
#ifndef STALE_MERGE
  :: d_step {
       merge_version != relay[FAULTY].version ->
       merge_version = relay[FAULTY].version; merged_first = false; merged_second = false
     }
#endif
  :: d_step {
       merged_first && merged_second && first_complete && MERGE_IS_CURRENT ->
       relay[FAULTY].floor = MIN(relay[FAULTY].floor, relay[FAULTY].tick)
     } break
  :: d_step {
       merged_first && merged_second && merge_version && MERGE_IS_CURRENT && MAY_MERGE_LEAVING -> merge_leaving(FAULTY)
     } break
  :: d_step {
       relay[FAULTY].floor == UNKNOWN ->
#ifndef FLOOR_WITHOUT_LOG
       relay[FAULTY].version = home_version;
#endif
       relay[FAULTY].floor = home_tick
     }
  od
}

init {
  atomic { relay[NEW].floor = UNKNOWN; run Environment(); run Gateway(0); run Gateway(1); run Join(); run Restart() }
}
