/*
 * The fence after a restore in another region (SpareFence). The old group has three nodes that may crash, elect a leader, and begin a
 * write hold at any time. The new group is one node, whose first leader follows the old group's by the wall clock.
 *
 * With OLD_RESTORED, the old group came from a restore too, and has the new nodes as spares, so fences travel both ways. A restored group's
 * rank is the position at which its first leader continued. A node reads it from the catalog, which a crash returns to the last flush.
 *
 * Checked: the new group is never fenced; an old node is fenced at its first contact with the new leader; and once that leader has reached
 * a majority, the old group saves no write.
 *
 * Not covered: a crash between the first catalog of a restored group and the flush that it starts. That node is fenced once it has
 * applied the catalog again.
 *
 * Each flag removes one rule:
 *   RANK_ALWAYS      a group that was never restored is compared by its catalog too, which an empty store lacks
 *   HOLD_RAISES      a write hold raises the rank
 *   NO_FIRST_FLUSH   the first catalog after a restore starts no flush
 *   VOLATILE_FENCE   a crash removes the fence
 */
#define UNKNOWN 255
#define HAS(set, n) (((set) >> (n)) & 1)
#define IS_MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)
#if defined(OLD_RESTORED) || defined(RANK_ALWAYS)
#define IS_REPLACED(n) (new_rank > rank[n])
#else
#define IS_REPLACED(n) true
#endif
#if defined(OLD_RESTORED) && !defined(NO_FIRST_FLUSH)
#define FIRST_STORED_RANK 1
#else
#define FIRST_STORED_RANK UNKNOWN
#endif

byte rank[3] = 1, stored_rank[3] = FIRST_STORED_RANK, committed_rank = 1, new_rank = UNKNOWN, clock = 1;
byte fenced, contacted, n;  /* two bit sets, and a node */

init {
  do
  :: atomic {
       select(n : 0 .. 2);
       if
       :: stored_rank[n] = rank[n]
       :: rank[n] = stored_rank[n];
#ifdef VOLATILE_FENCE
          fenced = fenced & ~(1 << n)
#endif
       :: IS_MAJORITY(~fenced) && !HAS(fenced, n) ->  /* n leads or follows, and applies the log */
          assert(!IS_MAJORITY(contacted));
          rank[n] = committed_rank;
#ifdef OLD_RESTORED
          assert(committed_rank <= new_rank)
#endif
#ifdef HOLD_RAISES
       :: IS_MAJORITY(~fenced) && clock < 4 -> clock++; committed_rank = clock
#endif
       :: new_rank == UNKNOWN -> clock++; new_rank = clock
       :: new_rank != UNKNOWN ->
          contacted = contacted | (1 << n);
          fenced = (IS_REPLACED(n) -> fenced | (1 << n) : fenced);
          assert(HAS(fenced, n))
       fi;
       n = 0
     }
  od
}
