/*
 * A replica's way back to the read point while a re-seed supersedes that point (SupersededLogClient, ReplayRequest).
 *
 * Two histories share the ticks through BACKUP. The point belongs to the one that relays 1 and 2 hold, of which one may lose its
 * disk. Relay 0 holds the other. Each relay passes the re-seed at any time, and then serves no subscription before it. The replica
 * may commit at any time, and returns to its commit at a power loss. That commit may belong to the other history.
 *
 * Checked: the replica never combines records of both histories, nor reaches the point's position in the other one. Unless its commit
 * is of the other history, it holds the point in the end.
 *
 * Each flag removes one rule:
 *   NO_REPLAY          only subscriptions deliver records
 *   NO_LOG_HISTORY     a relay does not compare its records with the point's history
 *   NO_COMMIT_HISTORY  the replica does not compare its commit with the point's history
 */
#define BACKUP 1
#define POINT 4
#define MAX_POWER_LOSSES 2

bool reseeded[3], wiped[3], diverged;
byte position, commit_position, power_loss_count;

#define IS_OTHER(r, t) (r == 0 && t > BACKUP)
#define MAY_SUBSCRIBE(r) (r != 0 && !reseeded[r] && !diverged)

#if defined(NO_REPLAY)
#define MAY_REPLAY(r) false
#elif defined(NO_LOG_HISTORY)
#define MAY_REPLAY(r) (!diverged)
#elif defined(NO_COMMIT_HISTORY)
#define MAY_REPLAY(r) (!IS_OTHER(r, position + 1))
#else
#define MAY_REPLAY(r) (!diverged && !IS_OTHER(r, position + 1))
#endif

proctype Relay(byte r) {
  do
  :: d_step { !reseeded[r] -> reseeded[r] = true }
  :: d_step { !wiped[0] && !wiped[1] && !wiped[2] -> wiped[r] = true }
  :: d_step {
       position < POINT && !wiped[r] && (MAY_SUBSCRIBE(r) || ((reseeded[0] || reseeded[1] || reseeded[2]) && MAY_REPLAY(r))) ->
       position++;
       assert(!diverged && !IS_OTHER(r, position))
     }
  od
}

init {
  atomic {
    if
    :: position = POINT
    :: position = BACKUP + 1; commit_position = position; diverged = true
    fi;
    run Relay(0); run Relay(1); run Relay(2)
  }
  do
  :: d_step { commit_position < position -> commit_position = position }
  :: d_step { power_loss_count < MAX_POWER_LOSSES -> power_loss_count++; position = commit_position }
  :: timeout -> assert(position == POINT || diverged); break
  od
}
