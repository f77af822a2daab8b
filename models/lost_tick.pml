/*
 * The read point across a restore of home (PointProposer). point_advance.pml checks the choice of ticks within one history.
 *
 * The two histories share the ticks through BACKUP. Relay 0 and the replica have the lost one, and relays 1 and 2 follow the
 * restored home. A relay proposes the replica's tick once its own log has that position in the same epoch. The replica may at any time
 * discard its state and follow the restored history.
 *
 * Checked: a point is in the logs of two relays, and it reaches the restored home's position in the end.
 *
 * Each flag removes one rule:
 *   NO_FIRST_EPOCH   the proposing relay compares only positions
 *   NO_SECOND_EPOCH  the second relay compares only positions
 *   NO_REPLICA_EPOCH the replica names no epoch, so the proposing relay takes that of its own catalog at the same position
 */
#define BACKUP 1
#define LOST_END 2
#define TICKS 3

mtype = { SHARED, LOST, RESTORED };

byte point, synced[3], proposal[3], position = LOST_END;
mtype proposal_epoch[3], replica_history = LOST;

#define LOG_EPOCH(r, t) (t <= BACKUP -> SHARED : (r == 0 -> LOST : RESTORED))
#define HAS_TICK(r, t, epoch) (t <= synced[r] && LOG_EPOCH(r, t) == epoch)

#if defined(NO_FIRST_EPOCH) || defined(NO_REPLICA_EPOCH)
#define MAY_PROPOSE(r) (position <= synced[r])
#else
#define MAY_PROPOSE(r) HAS_TICK(r, position, replica_history)
#endif
#ifdef NO_SECOND_EPOCH
#define MAY_PUBLISH(r, p) (proposal[p] > point && proposal[p] <= synced[r])
#elif defined(NO_REPLICA_EPOCH)
#define MAY_PUBLISH(r, p) (proposal[p] > point && HAS_TICK(r, proposal[p], LOG_EPOCH(p, proposal[p])))
#else
#define MAY_PUBLISH(r, p) (proposal[p] > point && HAS_TICK(r, proposal[p], proposal_epoch[p]))
#endif
#define HAS_POINT(r, p) HAS_TICK(r, point, proposal_epoch[p])

inline publish_tick(p) {
  point = proposal[p];
  assert(HAS_POINT(0, p) + HAS_POINT(1, p) + HAS_POINT(2, p) >= 2)
}

proctype Relay(byte r, first_peer, second_peer) {
  do
  :: d_step { r != 0 && synced[r] < TICKS -> synced[r]++ }
  :: d_step {
       position > point && MAY_PROPOSE(r) && (proposal[r] != position || proposal_epoch[r] != replica_history) ->
       proposal[r] = position;
       proposal_epoch[r] = replica_history
     }
  :: d_step { MAY_PUBLISH(r, first_peer) -> publish_tick(first_peer) }
  :: d_step { MAY_PUBLISH(r, second_peer) -> publish_tick(second_peer) }
  od
}

init {
  atomic {
    point = BACKUP;
    synced[0] = LOST_END; synced[1] = BACKUP; synced[2] = BACKUP;
    run Relay(0, 1, 2); run Relay(1, 0, 2); run Relay(2, 0, 1)
  }
  do
  :: d_step { replica_history == LOST -> replica_history = RESTORED; position = BACKUP }
  :: d_step { replica_history == RESTORED && position < TICKS -> position++ }
  :: timeout -> assert(point == TICKS); break
  od
}
