/*
 * Log nodes in several regions: the loss of one region, the return of the leadership, and a move of home (HomeMove,
 * MembershipPlanner, HomePreference and MemberSupervisor in dev.tidemark.home).
 *
 * Raft is reduced to the set of nodes that hold the last committed entry; log_restart has its terms and floors. A change of
 * the members adds or removes one node, and needs a majority before and after. The leader polls only the nodes that the
 * catalog lists, so only those count when it plans a change.
 *
 * By default, five nodes are placed 2+2+1. One region loses its disks at any moment, and its nodes may return empty.
 * Home may move once. With MOVE, all of OLD_COUNT nodes are at home, the log moves to three nodes of a second region, the
 * move may be reversed once, and one node may stop for good.
 *
 * Checked: every leader holds the last committed entry. Once nothing more can happen, a leader has a majority; it is at
 * home if a member there is up; and without a stopped node, a move has left exactly the nodes of home as members.
 *
 * Each flag removes one rule:
 *   TWO_REGIONS   the five nodes are placed 3+2
 *   EMPTY_VOTES   a node with an empty disk votes before it has caught up
 *   NO_RETURN     a leader outside home keeps leading
 *   RETIRE_ALL    the next node becomes a spare before the previous one has left the group
 *   STOP_EARLY    a spare stops its server before it has left the group
 */
#ifndef OLD_COUNT
#define OLD_COUNT 3
#endif
#define BIT(i) (1 << (i))
#if defined(MOVE)
#define N (OLD_COUNT + 3)
#define REGION(r) ((r) == 0 -> BIT(OLD_COUNT) - 1 : ((r) == 1 -> 7 << OLD_COUNT : 0))
#define FIRST_MEMBERS (BIT(OLD_COUNT) - 1)
#define MAX_MOVES 2
#else
#define N 5
#ifdef TWO_REGIONS
#define REGION(r) ((r) == 0 -> 7 : ((r) == 1 -> 24 : 0))
#else
#define REGION(r) ((r) == 0 -> 3 : ((r) == 1 -> 12 : 16))
#endif
#define FIRST_MEMBERS 31
#define MAX_MOVES 1
#endif
#define COUNT4(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define COUNT(m) (COUNT4(m) + COUNT4((m) >> 4))
#define IS_MAJORITY(m, group) (2 * COUNT((m) & (group)) > COUNT(group))
#define HAS(m, n) (((m) & BIT(n)) != 0)
#define CAN_COMMIT (HAS(voting, leader) && IS_MAJORITY(voting, members))

/* In the catalog. */
byte listed = FIRST_MEMBERS, home;
bool moving;

/* Sets of nodes. A node that is up votes unless it is recovering. */
byte members = FIRST_MEMBERS, holders = FIRST_MEMBERS, voting = FIRST_MEMBERS, up = BIT(N) - 1;
byte leader, move_count, commit_count;
bool failed;

#ifdef RETIRE_ALL
#define MAY_RETIRE true
#else
#define MAY_RETIRE ((members & ~listed) == 0)
#endif
#ifdef STOP_EARLY
#define MAY_STOP(n) true
#else
#define MAY_STOP(n) !HAS(members, n)
#endif

active [N] proctype Node() {
  do
  :: d_step {
       CAN_COMMIT && HAS(up & listed, _pid) && !HAS(holders & voting, _pid) ->
       holders = holders | BIT(_pid); voting = voting | BIT(_pid)
     }
     /* The next entry commits without this node. */
  :: d_step {
       commit_count < 3 && CAN_COMMIT && _pid != leader && HAS(holders, _pid) &&
           IS_MAJORITY(holders & voting & ~BIT(_pid), members) ->
       commit_count++; holders = holders & voting & ~BIT(_pid)
     }
  :: d_step {
       !HAS(voting, leader) && HAS(voting & members, _pid) &&
           IS_MAJORITY((HAS(holders, _pid) -> voting : voting & ~holders), members) ->
       assert(HAS(holders, _pid));
       leader = _pid
     }
#ifndef NO_RETURN
  :: d_step {
       CAN_COMMIT && !HAS(REGION(home), leader) && HAS(REGION(home) & members & holders & voting, _pid) -> leader = _pid
     }
#endif
  :: d_step {
       CAN_COMMIT && HAS(listed & holders & voting & ~members, _pid) && IS_MAJORITY(holders & voting, members) ->
       members = members | BIT(_pid)
     }
  :: d_step {
       CAN_COMMIT && _pid != leader && HAS(members & ~listed, _pid) &&
           IS_MAJORITY(holders & voting & listed, members & ~BIT(_pid)) ->
       members = members & ~BIT(_pid)
     }
#ifdef MOVE
  :: d_step {
       CAN_COMMIT && moving && HAS(listed & ~REGION(home), _pid) && HAS(REGION(home), leader) &&
           (REGION(home) & ~(members & voting)) == 0 && MAY_RETIRE ->
       listed = listed & ~BIT(_pid); moving = listed != REGION(home)
     }
  :: d_step { HAS(voting & ~listed, _pid) && MAY_STOP(_pid) -> voting = voting & ~BIT(_pid) }
  :: d_step { !failed && commit_count < 3 -> failed = true; up = up & ~BIT(_pid); voting = voting & up }
#else
  :: d_step {
       !HAS(up, _pid) && commit_count < 3 ->
#ifdef EMPTY_VOTES
       voting = voting | BIT(_pid);
#endif
       up = up | BIT(_pid)
     }
  :: d_step {
       !failed && _pid < 3 && commit_count < 3 ->
       failed = true; up = up & ~REGION(_pid); voting = voting & up; holders = holders & up;
       leader = (HAS(up, leader) -> leader : N)
     }
#endif
  od
}

active proctype Operator() {
  do
  :: d_step {
       move_count < MAX_MOVES && CAN_COMMIT && commit_count < 3 ->
       move_count++; home = 1 - home; listed = listed | REGION(home); moving = true
     }
     /* Ends the commits, faults, returns and moves. */
  :: d_step { commit_count < 3 -> commit_count = 3 }
  :: timeout ->
     assert(CAN_COMMIT);
     assert(HAS(REGION(home), leader) || (REGION(home) & members & up) == 0);
#ifdef MOVE
     assert(failed || members == REGION(home));
#endif
     break
  od
}
