/*
 * The choice of the next read point (CandidateSelector, PointProposer). read_point.pml checks the register that stores it.
 *
 * Two indexes have one shard with one copy each, which holds every tick from the point to its position. Relays sync and
 * copies apply at any speed. A relay proposes a tick from its own view, and a second relay publishes it if it has synced
 * that tick too and knows no shard for which the point must wait.
 *
 * Faults: one relay stops, or hears nothing from copy 0. Copy 0 falls silent or cannot write its disk, and then returns
 * or counts as lost after a timeout. The region is either fresh or catching up. A copy that returns behind the point may replay
 * without end, and a catch-up may begin meanwhile. A copy that loses its disk may also replay without end, and has the same timeout.
 * Index 1 may have a second shard that is lost throughout, so that it answers no search.
 *
 * Checked:
 *   - a point is synced on two relays, and any two live relays can confirm it;
 *   - the point passes a copy only for the sake of another index, only after a fault of that copy, and during a catch-up
 *     only once the copy is lost or has been passed;
 *   - a copy that cannot write answers until the point passes it, which it does only for an index without a lost shard;
 *   - when the system can take no further step, the point is at home's position, unless neither index could answer a search there.
 *
 * Each flag removes one rule:
 *   NO_SECOND_SYNC        the second relay need not have synced the tick
 *   NO_SECOND_VIEW        the second relay ignores its own reports
 *   CONFIRM_AFTER_SYNC    a register accepts only a tick that its own relay has synced
 *   SILENT_IS_LOST        a catch-up does not wait for a silent or failed copy
 *   NO_LOSS_TIMEOUT       a catch-up waits for it for ever
 *   AWAIT_PASSED          a catch-up waits for a copy that the point has passed
 *   NO_REPLAY_TIMEOUT     a catch-up waits for ever for a copy that replays far behind the point
 *   FAILURE_CLOSES_READER a copy that cannot write releases its ticks
 *   PASS_FOR_LOST_INDEX   an index with a lost shard justifies passing a copy that can answer
 */
#define TICKS 2
#define NONE 3

mtype = { FOLLOWING, SILENT, FAILED, REPLAYING, PASSED };

mtype state = FOLLOWING;  /* of copy 0 */
byte point, synced[3], proposal[3], position[2], stopped_relay = NONE, isolated_relay = NONE;
bool catching_up, timed_out, has_reader = true, had_fault, has_lost_shard;

#define IS_UP(r) (r != stopped_relay)
#define SEES_FOLLOWING(r) (state == FOLLOWING && r != isolated_relay)
#define SEES_FAILED(r) ((state == FAILED || state == REPLAYING) && r != isolated_relay)

/* For the isolated relay, the copy has timed out long ago. */
#if defined(SILENT_IS_LOST)
#define MAY_RETURN(r) false
#elif defined(AWAIT_PASSED)
#define MAY_RETURN(r) (catching_up && !timed_out && r != isolated_relay)
#elif defined(NO_REPLAY_TIMEOUT)
#define MAY_RETURN(r) (catching_up && (!timed_out || state == REPLAYING) && state != PASSED && r != isolated_relay)
#elif defined(NO_LOSS_TIMEOUT)
#define MAY_RETURN(r) catching_up
#else
#define MAY_RETURN(r) (catching_up && !timed_out && state != PASSED && r != isolated_relay)
#endif

#ifdef PASS_FOR_LOST_INDEX
#define KEEPS_POINT(r) false
#else
#define KEEPS_POINT(r) (has_lost_shard && SEES_FAILED(r))
#endif

#define PROPOSER_WAITS(r, t) (position[0] < t && (SEES_FOLLOWING(r) || MAY_RETURN(r) || KEEPS_POINT(r)))
#define MAY_PROPOSE(r, t) (IS_UP(r) && t > point && t != proposal[r] && t <= synced[r] && t <= position[1] && !PROPOSER_WAITS(r, t))

/* The second relay waits only for what is reported to it: after its own restart, every dead node has just fallen silent. */
#ifdef NO_SECOND_VIEW
#define SECOND_WAITS(r, t) false
#else
#define SECOND_WAITS(r, t) (position[0] < t && (SEES_FOLLOWING(r) || (SEES_FAILED(r) && MAY_RETURN(r))))
#endif
#ifdef NO_SECOND_SYNC
#define HAS_SYNCED(r, t) true
#else
#define HAS_SYNCED(r, t) (t <= synced[r])
#endif
#define MAY_PUBLISH(r, t) (IS_UP(r) && t > point && HAS_SYNCED(r, t) && !SECOND_WAITS(r, t))

#ifdef CONFIRM_AFTER_SYNC
#define CONFIRMS(r) (IS_UP(r) && synced[r] >= point)
#else
#define CONFIRMS(r) IS_UP(r)
#endif

inline publish_tick(t) {
  point = t;
  assert((synced[0] >= point) + (synced[1] >= point) + (synced[2] >= point) >= 2);
  assert(position[1] >= point);
  assert(position[0] >= point || state != FAILED || !has_lost_shard);
  assert(position[0] >= point || (had_fault && (!catching_up || timed_out || state == PASSED)))
}

proctype Relay(byte r) {
  do
  :: d_step { IS_UP(r) && synced[r] < TICKS -> synced[r]++ }
  :: d_step { MAY_PROPOSE(r, 2) -> proposal[r] = 2 }
  :: d_step { MAY_PROPOSE(r, 1) && proposal[r] == 0 -> proposal[r] = 1 }
  :: d_step { MAY_PUBLISH(r, proposal[(r + 1) % 3]) -> publish_tick(proposal[(r + 1) % 3]) }
  :: d_step { MAY_PUBLISH(r, proposal[(r + 2) % 3]) -> publish_tick(proposal[(r + 2) % 3]) }
  od
}

init {
  atomic {
    if :: catching_up = true :: skip fi;
    if :: has_lost_shard = true :: skip fi;
    if :: isolated_relay = 0 :: skip fi;
    run Relay(0); run Relay(1); run Relay(2)
  }
  do
  :: d_step { state == FOLLOWING && position[0] < TICKS -> position[0]++ }
  :: d_step { position[1] < TICKS -> position[1]++ }
  :: d_step { isolated_relay == NONE && stopped_relay == NONE -> stopped_relay = 0 }
  :: atomic {
       isolated_relay == NONE && !had_fault ->
       had_fault = true;
       if :: state = SILENT :: state = FAILED :: state = REPLAYING; position[0] = 0 fi;
#ifdef FAILURE_CLOSES_READER
       has_reader = state != FAILED
#endif
     }
  :: d_step { (state == SILENT || state == FAILED) && !timed_out -> state = FOLLOWING; has_reader = true }
  :: d_step { (state == SILENT || state == FAILED || state == REPLAYING) && !timed_out -> timed_out = true }
  :: d_step { state == FOLLOWING && position[0] < point -> state = PASSED }
  :: d_step { state == PASSED && !catching_up -> catching_up = true }
  :: d_step { CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) < 2 -> assert(false) }
  :: d_step { position[0] >= point && !has_reader -> assert(has_reader) }
  :: timeout -> assert(point == TICKS || (has_lost_shard && (state == FAILED || state == REPLAYING) && point >= position[0])); break
  od
}
