/*
 * Votes that move without an operator (ReplacementPolicy). Five nodes are in the zones 0, 1, 2, 0 and 2.
 *
 * Relays: the leader may take any node for lost, although it keeps running. Home makes up to three replacements, so a
 * replaced relay can vote again. A read asks any two relays of any set that has existed. One relay may lose its register
 * after a restore of home, whose position then bounds no point. As in relay_replacement.pml, which has the steps of one
 * replacement and of a read, that loss does not happen during a replacement.
 *
 * With LOG, the nodes are log nodes that fail and return at any time. MEMBERS is the bit set of the first members. The catalog
 * names the log nodes and the replaced one; the Raft configuration follows in separate steps (MembershipPlanner).
 *
 * Checked: a read returns no less than an earlier one; no zone gets a majority, or half of the log's members; the log keeps three
 * members; and a spare, which health does not report as a problem, is no member.
 *
 * Each flag removes one rule:
 *   ANY_ZONE          a vote moves to any spare
 *   ANY_PEERS         a relay is replaced while another voter has not recovered
 *   LOST_IS_DRAINED   a recovering relay does not wait for a lost peer, as it does not for one that an operator drains
 *   SHRINK_ODD        a log of odd size drops its lost member without a spare
 *   ADMIT_FIRST       the successor is admitted before the replaced member is removed
 *   REMOVE_FIRST      the replaced member is removed before the successor is admitted
 *   EARLY_SPARE       the replaced member becomes a spare before its removal is committed
 */
#ifndef MEMBERS
#define MEMBERS 7
#endif
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(part, set) (2 * COUNT((part) & (set)) > COUNT(set))
#define HAS_ZONE_MAJORITY(set) (IS_MAJORITY(9, set) || IS_MAJORITY(20, set))
#ifdef ANY_ZONE
#define IS_ALLOWED(set) true
#else
#define IS_ALLOWED(set) !HAS_ZONE_MAJORITY(set)
#endif

byte a, b, next;

inline choose_nodes() { select(a : 0 .. 4); select(b : 0 .. 4) }

#ifdef LOG
#ifdef SHRINK_ODD
#define MAY_SHRINK true
#else
#define MAY_SHRINK (COUNT(log_nodes) % 2 == 0)
#endif
#ifdef ADMIT_FIRST
#define REMOVED_WITH_ADMISSION 0
#else
#define REMOVED_WITH_ADMISSION replaced
#endif
#ifdef REMOVE_FIRST
#define MAY_REMOVE true
#else
#define MAY_REMOVE ((log_nodes & ~members) == 0)
#endif
#ifdef EARLY_SPARE
#define NON_MEMBERS (~members | replaced)
#else
#define NON_MEMBERS (~members)
#endif
#define HAS_ZONE_HALF(set) (2 * COUNT(9 & (set)) >= COUNT(set) || 2 * COUNT(20 & (set)) >= COUNT(set))
byte log_nodes = MEMBERS, members = MEMBERS, replaced, up = 31;  /* bit sets */

/* A joint change needs a majority of both configurations. */
inline change_members() {
  if
  :: IS_MAJORITY(up, members) && IS_MAJORITY(up, next) ->
     assert(COUNT(next) >= 3 && !HAS_ZONE_MAJORITY(next));
     assert(HAS_ZONE_HALF(members) || !HAS_ZONE_HALF(next));
     members = next
  :: else
  fi
}

init {
  do
  :: atomic {
       choose_nodes();
       next = log_nodes & ~BIT(a);
       if
       :: up = up ^ BIT(a)
       :: !replaced && HAS(log_nodes & ~up, a) && IS_MAJORITY(up, members) ->
          if
          :: MAY_SHRINK && IS_ALLOWED(next) -> replaced = BIT(a)
          :: !MAY_SHRINK && HAS(up & ~log_nodes, b) && IS_ALLOWED(next | BIT(b)) ->
             log_nodes = log_nodes | BIT(b); replaced = BIT(a)
          :: else
          fi
       :: HAS(log_nodes & ~members & ~replaced & up, a) ->
          next = (members | BIT(a)) & ~REMOVED_WITH_ADMISSION; change_members()
       :: (members & replaced) && MAY_REMOVE -> next = members & ~replaced; change_members()
       :: replaced && HAS(log_nodes & NON_MEMBERS & (replaced | ~up), a) -> log_nodes = next; replaced = 0
       fi;
       assert((members & ~log_nodes) == 0);
       a = 0; b = 0; next = 0
     }
  od
}
#else
#define REPLACEMENTS 3
#define VOTERS voters[home_version]
/* The relay n votes in both versions, and has not left in between. */
#define SAME_VOTE(n, v, w) (HAS(voters[v] & voters[w] & voters[((v) + (w)) / 2] & voters[((v) + (w) + 1) / 2], n))
#define ACCEPTS(n, peer) (HAS(recovered, n) && (version[peer] <= version[n] || SAME_VOTE(n, version[n], version[peer])))
#define IN_SET(v) (HAS(voters[v], a) && HAS(voters[v], b))
#ifdef ANY_PEERS
#define PEERS_RECOVERED true
#else
#define PEERS_RECOVERED ((VOTERS & ~BIT(a) & (~recovered | joining)) == 0)
#endif

byte voters[REPLACEMENTS + 1], version[5], home_version;
byte recovered = 7, joining, holders;  /* bit sets; the holders have the newer of two points */
bool returned, register_lost;

inline learn_version(n) {
  recovered = (SAME_VOTE(n, version[n], home_version) -> recovered : recovered & ~BIT(n));
  version[n] = home_version
}

/* Relay a merges the relays in next, which stores the voting set on them. */
inline merge_peers() {
  for (b : 0 .. 4) {
    if
    :: HAS(next, b) -> learn_version(b)
    :: else
    fi
  }
  holders = ((holders & next) != 0 -> holders | BIT(a) : holders);
  recovered = recovered | BIT(a); joining = joining & ~BIT(a)
}

init {
  voters[0] = 7;
  do
  :: atomic {
       choose_nodes();
       next = VOTERS & ~BIT(a) | BIT(b);
       if
       :: learn_version(a)
       :: a != b && (IN_SET(0) || IN_SET(1) || IN_SET(2) || IN_SET(3)) && ACCEPTS(a, b) && ACCEPTS(b, a) ->
          assert(!returned || HAS(holders, a) || HAS(holders, b));
          holders = holders | BIT(a) | BIT(b); returned = true
       :: home_version < REPLACEMENTS && HAS(VOTERS, a) && !HAS(VOTERS, b) && PEERS_RECOVERED && IS_ALLOWED(next) ->
          home_version++; VOTERS = next; joining = BIT(b);
          assert(!HAS_ZONE_MAJORITY(next))
       :: !register_lost && !joining ->
          register_lost = true; holders = holders & ~BIT(a); recovered = recovered & ~BIT(a)
       :: HAS(VOTERS & (~recovered | joining), a) ->
#ifdef LOST_IS_DRAINED
          next = (joining -> VOTERS : VOTERS & ~BIT(b) | BIT(a));
#else
          next = VOTERS;
#endif
          merge_peers()
       fi;
       a = 0; b = 0; next = 0
     }
  od
}
#endif
