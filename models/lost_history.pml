/*
 * A region's three voting relays when home loses the end of its history (EpochGuard, MaxRegister, ReadPointService).
 *
 * Position 0 is the last that both histories share, 1 and 2 are the lost ones, and NEW is a log or a point in home's new
 * history, whose position is 1 and later 3. Relays restart at any time, and one of them once with an old or empty disk. Any
 * relay may take no further step. A read never returns less than an earlier one, nor the new history after a lost position.
 *
 * Each flag removes one rule:
 *   ENTER_WITH_ONE_PEER   one peer's status suffices to enter the new history
 *   FLOOR_BEFORE_EPOCH    a relay takes the new home's position as its floor before its log has entered that history
 *   FLOOR_BEFORE_POINT    it takes that floor although no register has a point of that history
 *   NO_POINT_CHECK        relays publish a point of the new history above a lost one
 *   NO_REGISTER_EPOCH     a register stores no epoch, so only a relay whose log has lost records names that of a lost point
 */
#define NEW 3
#define UNKNOWN 9

byte log_end[3], point[3], floor[3];
byte served;
bool rolled_back, disk_lost;

#define IS_LOST(position) (position == 1 || position == 2)
#define IS_RECOVERED(relay) (log_end[relay] >= floor[relay])
#define MAX(a, b) (a > b -> a : b)
#define HIGHEST_POINT MAX(point[self], point[peer])
#define CAN_READ (IS_RECOVERED(self) && IS_RECOVERED(peer) && HIGHEST_POINT >= MAX(floor[self], floor[peer]))

#ifdef ENTER_WITH_ONE_PEER
#define MAY_ENTER true
#else
#define MAY_ENTER (!IS_LOST(log_end[3 - self - peer]) || log_end[peer] == NEW || (CAN_READ && HIGHEST_POINT == 0))
#endif
#if defined(FLOOR_BEFORE_EPOCH)
#define MAY_TAKE_FLOOR (log_end[self] == 0)
#elif defined(FLOOR_BEFORE_POINT)
#define MAY_TAKE_FLOOR (log_end[self] == NEW)
#else
#define MAY_TAKE_FLOOR (log_end[self] == NEW && HIGHEST_POINT == NEW)
#endif
#ifdef NO_POINT_CHECK
#define CONTINUES_POINT true
#elif defined(NO_REGISTER_EPOCH)
#define CONTINUES_POINT (log_end[self] != NEW || !(IS_LOST(point[peer]) && IS_LOST(log_end[peer])))
#else
#define CONTINUES_POINT (log_end[self] != NEW || !(IS_LOST(point[self]) || IS_LOST(point[peer])))
#endif

/* The steps of relay self that need an answer from peer. */
proctype Pair(byte self, peer) {
end:
  do
  :: d_step { log_end[self] < log_end[peer] && log_end[peer] != NEW -> log_end[self]++ }
  :: d_step { rolled_back && log_end[self] == 0 && !IS_LOST(log_end[peer]) && MAY_ENTER -> log_end[self] = NEW }
  :: d_step { rolled_back && floor[self] == UNKNOWN && MAY_TAKE_FLOOR -> floor[self] = 1 }
  :: d_step {
       IS_RECOVERED(self) && IS_RECOVERED(peer) && log_end[self] == log_end[peer] && CONTINUES_POINT ->
       point[self] = MAX(point[self], log_end[self])
     }
  :: d_step {
       CAN_READ ->
       point[self] = HIGHEST_POINT;
       point[peer] = point[self];
       assert(point[self] >= served && !(point[self] == NEW && IS_LOST(served)));
       served = point[self]
     }
  od
}

proctype Relay(byte self) {
end:
  do
  :: d_step { !rolled_back && log_end[self] < 2 -> log_end[self]++ }
  :: d_step { !rolled_back && floor[self] == UNKNOWN -> floor[self] = 2 }
  :: d_step { floor[self] == UNKNOWN -> point[self] = MAX(point[0], MAX(point[1], point[2])); floor[self] = point[self] }
  :: floor[self] = UNKNOWN
  :: d_step { !disk_lost -> disk_lost = true; floor[self] = UNKNOWN; log_end[self] = 0; point[self] = 0 }
  :: d_step { !disk_lost && log_end[self] == 2 -> disk_lost = true; floor[self] = UNKNOWN; log_end[self] = 1; point[self] = 0 }
  od
}

init {
  atomic {
    run Relay(0); run Relay(1); run Relay(2);
    run Pair(0, 1); run Pair(0, 2); run Pair(1, 0); run Pair(1, 2); run Pair(2, 0); run Pair(2, 1)
  }
  rolled_back = true
}
