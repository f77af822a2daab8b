/*
 * The old home returns with disks from before a move of the whole log (LogRecovery, RelayTopologyPoll and HomeMove).
 *
 * Topology 1 lists the OLD_COUNT old log nodes, 2 adds three new ones, and each later one makes an old node a spare. The Raft
 * members follow one at a time. The three voting relays of the region that will answer store topologies at any time. One of them
 * may lose its disk, and then reports topology 0.
 *
 * The old nodes' disks are copied at any moment. Once those nodes are fewer than half of the members, they reboot on the copy,
 * with its topology or a later one. They reach any of the relays, and no new log node, whose log would name the current members.
 *
 * The old nodes ask that region even if topology 1 lacks it, provided that their cluster.yaml lists it.
 *
 * Checked: the old nodes elect no leader.
 *
 * Each flag removes one rule:
 *   NO_TOPOLOGY_MAJORITY  a recovery needs only the members that its disk lists
 *   NO_RELAY_POLL         it asks no relay for the topology
 *   ONE_RELAY             the answer of one relay suffices
 *   EMPTY_RELAY_COUNTS    an empty relay counts towards a majority
 *   NO_MOVE_WAIT          an old node becomes a spare although this region has not stored the topology
 *   FIRST_STEP_WAITS      only the first old node waits for the regions
 *   SINGLE_REGION         topology 1 lacks the region, and so does cluster.yaml, or it is not consulted
 *   POLL_TIMEOUT          a recovery stops waiting for the relays if it knows no other log node
 *
 * REMOVED_REGION adds a region that is removed at any moment, hears of that and of any later topologies, and answers with the last one.
 * With COUNTS_REMOVED, that answer counts as a region's, although its topology lacks the region. An answer with a single region has that
 * effect unless the poll awaits the regions of the stored topology too.
 *
 * STALE_REGION adds a region that was rolled back or has not heard of its removal, and answers with topology 1. REQUIRED_REGION_COUNT regions must answer: 2 if
 * there are three or more other regions, and otherwise 1.
 *
 * FROZEN adds a rule that is not built: a flag in the catalog forbids every later move, and a disk with that flag asks no relay.
 */
#ifndef OLD_COUNT
#define OLD_COUNT 3
#endif
#ifndef REQUIRED_REGION_COUNT
#define REQUIRED_REGION_COUNT 1
#endif
#define LISTED_OLD(t) ((t) <= 2 -> OLD_COUNT : OLD_COUNT + 2 - (t))
#define LISTED_NEW(t) ((t) <= 1 -> 0 : 3)
#define COUNT(test) (test(0) + test(1) + test(2))

byte topology = 1, old_member_count = OLD_COUNT, new_member_count;
byte stored[3] = 1;
byte removal_topology;
bool removed_answered;
bool relay_emptied, frozen, copied_frozen;

/* The old nodes' disks, and their recovery. */
byte known_topology, copied_new_member_count;
bool rebooted, answered[3], answered_with_disk[3];

#define IS_CURRENT(relay) (stored[relay] == topology)
#define HAS_STORED (COUNT(IS_CURRENT) >= 2)
#if defined(NO_MOVE_WAIT)
#define MAY_RETIRE true
#elif defined(FIRST_STEP_WAITS)
#define MAY_RETIRE (topology > 2 || HAS_STORED)
#else
#define MAY_RETIRE HAS_STORED
#endif

#define ANSWERED(relay) answered[relay]
#define ANSWERED_WITH_DISK(relay) answered_with_disk[relay]
#if defined(NO_RELAY_POLL)
#define HAS_ANSWERED true
#elif defined(ONE_RELAY)
#define HAS_ANSWERED (COUNT(ANSWERED_WITH_DISK) >= 1)
#elif defined(EMPTY_RELAY_COUNTS)
#define HAS_ANSWERED (COUNT(ANSWERED) >= 2)
#else
#define HAS_ANSWERED (COUNT(ANSWERED_WITH_DISK) >= 2 || COUNT(ANSWERED) == 3)
#endif

#ifdef STALE_REGION
#define ANSWERED_REGION_COUNT (HAS_ANSWERED + 1)
#elif defined(COUNTS_REMOVED)
#define ANSWERED_REGION_COUNT (HAS_ANSWERED + removed_answered)
#else
#define ANSWERED_REGION_COUNT HAS_ANSWERED
#endif

#if defined(SINGLE_REGION) || defined(POLL_TIMEOUT)
#define SKIPS_POLL (known_topology == 1)
#else
#define SKIPS_POLL copied_frozen
#endif

#ifdef NO_TOPOLOGY_MAJORITY
#define HAS_TOPOLOGY_MAJORITY true
#else
#define HAS_TOPOLOGY_MAJORITY (LISTED_OLD(known_topology) > LISTED_NEW(known_topology))
#endif

active [3] proctype Relay() {
  do
  :: d_step { stored[_pid] < topology -> stored[_pid] = topology }
  :: d_step { !relay_emptied -> relay_emptied = true; stored[_pid] = 0 }
  :: d_step {
       rebooted && !answered[_pid] ->
       answered[_pid] = true; answered_with_disk[_pid] = stored[_pid] > 0;
       known_topology = (stored[_pid] > known_topology -> stored[_pid] : known_topology)
     }
  od
}

#ifdef REMOVED_REGION
active proctype RemovedRegion() {
  do
  :: d_step { removal_topology < topology -> removal_topology = topology }
  :: d_step {
       rebooted && removal_topology > 0 && !removed_answered ->
       removed_answered = true;
       known_topology = (removal_topology > known_topology -> removal_topology : known_topology)
     }
  od
}
#endif

active proctype Leader() {
  do
  :: d_step { topology == 1 && !frozen -> topology = 2 }
#ifdef FROZEN
  :: d_step { topology == 1 -> frozen = true }
#endif
  :: d_step { new_member_count < LISTED_NEW(topology) -> new_member_count++ }
  :: d_step {
       new_member_count == 3 && old_member_count > 0 && old_member_count == LISTED_OLD(topology) && MAY_RETIRE -> topology++
     }
  :: d_step { old_member_count > LISTED_OLD(topology) -> old_member_count-- }
  od
}

active proctype OldHome() {
  d_step { known_topology = topology; copied_new_member_count = new_member_count; copied_frozen = frozen }
  do
  :: d_step { known_topology < topology -> known_topology++ }
  :: old_member_count < new_member_count -> rebooted = true; break
  od;
  copied_new_member_count == 0 && (SKIPS_POLL || ANSWERED_REGION_COUNT >= REQUIRED_REGION_COUNT) && HAS_TOPOLOGY_MAJORITY;
  assert(false)
}
