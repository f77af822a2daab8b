/*
 * The dependencies between a region's read point and its placement (CandidateSelector, RegionReconciler).
 *
 * Each of INDEXES indexes has one shard with one copy. Home commits up to one cutover of index 0. A copy can be lost with
 * its node, and can fall back to a backfill, as after a gap. The operator may drain a lost copy's node, and home then
 * places the copy on a live node, which restores it. Every step of home is a catalog that the point must pass.
 *
 * Checked, whenever the system itself can take no further step:
 *   - every drained copy has been restored, and
 *   - the point is at home's position, unless every index is lost.
 * Checked when the point passes the cutover: the new generation is current, or it is lost and another index is current.
 *
 * With RESTORE, home restores index 0 after its deletion instead of the cutover. The point then never waits for that
 * index's backfill, and passes the restore even if no other index exists.
 *
 * Each flag removes one rule:
 *   AWAIT_RESTORE            the point treats a restore as a cutover
 *   PLACEMENT_AWAITS_POINT   home moves a copy only when the point has reached the newest catalog
 *   CUTOVER_BLOCKS_ALL       the point never passes a cutover to a lost shard
 *   PASS_RESTORING           the point passes a cutover to a shard that is being restored
 *   PASS_WITHOUT_HOLDER      the point moves although no index gains from it
 */
#ifndef INDEXES
#define INDEXES 2
#endif

mtype = { CURRENT, RESTORING, LOST, DRAINED, ABSENT };

mtype copy[2];
byte home_position, point, cutover_position, fault_count;

#define IS_DOWN(i) (copy[i] == LOST || copy[i] == DRAINED)
#define ANY_CURRENT (copy[0] == CURRENT || copy[1] == CURRENT)
#define CUTOVER_PENDING (cutover_position > point)

#if defined(RESTORE) && !defined(AWAIT_RESTORE)
#define PASSES_RESTORE CUTOVER_PENDING
#else
#define PASSES_RESTORE false
#endif
#if defined(CUTOVER_BLOCKS_ALL)
#define CUTOVER_BLOCKS (copy[0] != CURRENT)
#elif defined(PASS_RESTORING)
#define CUTOVER_BLOCKS false
#else
#define CUTOVER_BLOCKS (copy[0] == RESTORING)
#endif
#ifdef PASS_WITHOUT_HOLDER
#define HAS_HOLDER true
#else
#define HAS_HOLDER ANY_CURRENT
#endif
#ifdef PLACEMENT_AWAITS_POINT
#define MAY_PLACE(i) (copy[i] == DRAINED && point == home_position)
#else
#define MAY_PLACE(i) (copy[i] == DRAINED)
#endif
#define MAY_ADVANCE (PASSES_RESTORE || (point < home_position && HAS_HOLDER && !(CUTOVER_PENDING && CUTOVER_BLOCKS)))
#define HAS_STEP(i) (MAY_PLACE(i) || copy[i] == RESTORING)

proctype Shard(byte i) {
  do
  :: d_step { fault_count < 3 && !IS_DOWN(i) -> copy[i] = LOST; fault_count++ }
  :: d_step { fault_count < 3 && copy[i] == CURRENT -> copy[i] = RESTORING; fault_count++; home_position++ }
  :: d_step { copy[i] == LOST -> copy[i] = DRAINED; home_position++ }
  :: d_step { MAY_PLACE(i) -> copy[i] = RESTORING; home_position++ }
  :: d_step { copy[i] == RESTORING -> copy[i] = CURRENT }
  od
}

init {
  atomic {
    copy[0] = CURRENT; run Shard(0);
#if INDEXES > 1
    copy[1] = CURRENT; run Shard(1)
#else
    copy[1] = ABSENT
#endif
  }
  do
#ifdef RESTORE
  :: d_step { cutover_position == 0 -> copy[0] = RESTORING; home_position++; cutover_position = home_position }
  :: d_step { !MAY_ADVANCE -> assert(!CUTOVER_PENDING && (point == home_position || copy[1] != CURRENT)) }
#else
  :: d_step { cutover_position == 0 && copy[0] == CURRENT -> home_position++; cutover_position = home_position }
#endif
  :: d_step {
       MAY_ADVANCE ->
       assert(PASSES_RESTORE || !CUTOVER_PENDING || copy[0] == CURRENT || (IS_DOWN(0) && copy[1] == CURRENT));
       point = home_position
     }
  :: d_step {
       !MAY_ADVANCE && !HAS_STEP(0) && !HAS_STEP(1) ->
       assert(copy[0] != DRAINED && copy[1] != DRAINED);
       assert(point == home_position || !ANY_CURRENT)
     }
  od
}
