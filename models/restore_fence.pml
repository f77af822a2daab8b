/*
 * The fence after a restore in another region (SpareFence). The old group has three nodes that may crash, elect a leader, and begin a
 * write hold at any time. The new group is one node, whose first leader follows the old group's by the wall clock.
 *
 * With OLD_RESTORED, the old group came from a restore too, and has the new nodes as spares, so fences travel both ways. A restored group's
 * rank is the position at which its first leader continued. A node reads it from the catalog, which a crash returns to the last flush.
 *
 * The leader sends its fence to the spares that the backup knows, if the direct link works. The topology gossip carries the new history to
 * any old node, from any node that has that history. A node compares it with its catalog, so one without a catalog is fenced once it has
 * applied the log again. The old group's positions may skip to the clock, and so pass those of the new group.
 *
 * The new group may stop at any time. A region passes its history on while it runs, and afterwards only if it had ended its write hold.
 *
 * Checked: a group that has stopped during its hold fences no node afterwards; the new group is never fenced, even with a late clock, if it has heard of the old group's restore; an old node is fenced at its
 * first contact with the new history; and no node serves the old group after that contact.
 *
 * Not covered: a crash between the first catalog of a restored group and the flush that it starts. That node is fenced once it has
 * applied the catalog again. Nor a late clock in a group that has not heard of the earlier restore.
 *
 * Each flag removes one rule:
 *   RANK_ALWAYS      a group that was never restored is compared by its catalog too, which an empty store lacks
 *   HOLD_RAISES      a write hold raises the rank
 *   NO_FIRST_FLUSH   the first catalog after a restore starts no flush
 *   VOLATILE_FENCE   a crash removes the fence
 *   NO_GOSSIP_FENCE  only the leader's message fences a node
 *   SEQ_NO_FIRST     the gossip carries a history only to a node with a lower position
 *   CLOCK_RANK       the rank is the clock, whatever restore the new group has heard of
 *   ADOPTS_HELD      a region takes the snapshot of a restore during its hold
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

#ifdef SEQ_NO_FIRST
#define IS_GOSSIPED (old_seq_no < new_rank)
#else
#define IS_GOSSIPED true
#endif
#ifdef NO_GOSSIP_FENCE
#define IS_GOSSIP_FENCED(n) false
#else
#define IS_GOSSIP_FENCED(n) (HAS(informed, n) && rank[n] != UNKNOWN && IS_REPLACED(n))
#endif

byte rank[3] = 1, stored_rank[3] = FIRST_STORED_RANK, committed_rank = 1, new_rank = UNKNOWN, clock = 1, old_seq_no = 1;
bool held = true, stopped, region_adopted;
byte fenced, contacted, informed, n;  /* three bit sets, and a node */

init {
  do
  :: atomic {
       select(n : 0 .. 2);
       if
       :: stored_rank[n] = rank[n]
       :: rank[n] = stored_rank[n];
          informed = informed & ~(1 << n);
#ifdef VOLATILE_FENCE
          fenced = fenced & ~(1 << n)
#else
          /* A node that crashes before it has a catalog needs another contact. */
          contacted = (HAS(fenced, n) -> contacted : contacted & ~(1 << n))
#endif
       :: IS_MAJORITY(~fenced) && !HAS(fenced, n) ->  /* n leads or follows, and applies the log */
          rank[n] = committed_rank;
          fenced = (IS_GOSSIP_FENCED(n) -> fenced | (1 << n) : fenced);
          assert(HAS(fenced, n) || !HAS(contacted, n));
#ifdef OLD_RESTORED
          assert(committed_rank < new_rank)
#endif
#ifdef HOLD_RAISES
       :: IS_MAJORITY(~fenced) && clock < 4 -> clock++; committed_rank = clock
#endif
       :: IS_MAJORITY(~fenced) && clock < 4 -> clock++; old_seq_no = clock
       :: new_rank == UNKNOWN -> clock++; new_rank = clock
#ifdef OLD_RESTORED
       :: new_rank == UNKNOWN ->  /* the new group's clock is late, but it has heard of the old group's restore */
#ifdef CLOCK_RANK
          new_rank = 0
#else
          new_rank = committed_rank + 1
#endif
#endif
       :: new_rank != UNKNOWN && !stopped -> held = false
       :: new_rank != UNKNOWN -> stopped = true
#ifdef ADOPTS_HELD
       :: new_rank != UNKNOWN && !stopped -> region_adopted = true
#else
       :: new_rank != UNKNOWN && !stopped && !held -> region_adopted = true
#endif
       :: new_rank != UNKNOWN && !stopped ->  /* the leader's fence */
          contacted = contacted | (1 << n);
          fenced = (IS_REPLACED(n) -> fenced | (1 << n) : fenced);
          assert(HAS(fenced, n))
       :: new_rank != UNKNOWN && (!stopped || region_adopted) ->  /* the gossip, over any route */
          assert(!(stopped && held));
          contacted = contacted | (1 << n);
          informed = (IS_GOSSIPED -> informed | (1 << n) : informed);
          fenced = (IS_GOSSIP_FENCED(n) -> fenced | (1 << n) : fenced);
          assert(HAS(fenced, n) || rank[n] == UNKNOWN)
       fi;
       n = 0
     }
  od
}
