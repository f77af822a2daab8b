/*
 * Votes that move without an operator (ReplacementPolicy). Five nodes are in the zones 0, 1, 2, 0 and 2.
 *
 * Relays: the leader may take any node for lost, although it keeps running. Home makes up to three replacements, so a
 * replaced relay can vote again. A read asks any two relays of any set that has existed. One relay may lose its register
 * after a restore of home, whose position then bounds no point. As in relay_replacement.pml, which has the steps of one
 * replacement and of a read, that loss does not happen during a replacement.
 *
 * With LOG, the nodes are log nodes that fail and return at any time. MEMBERS is the bit set of the first members.
 *
 * Checked: a read returns no less than an earlier one; no zone gets a majority; the log keeps three members, and a step
 * never takes its majority of running members away.
 *
 * Each flag removes one rule:
 *   ANY_ZONE          a vote moves to any spare
 *   ANY_PEERS         a relay is replaced while another voter has not recovered
 *   LOST_IS_DRAINED   a recovering relay does not wait for a lost peer, as it does not for one that an operator drains
 *   SHRINK_ODD        a log of odd size drops its lost member without a spare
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
#define MAY_SHRINK (COUNT(members) % 2 == 0)
#endif
byte members = MEMBERS, up = 31;

init {
  do
  :: atomic {
       choose_nodes();
       next = members & ~BIT(a);
       if
       :: up = up ^ BIT(a)
       :: HAS(members & ~up, a) && IS_MAJORITY(up, members) ->
          if
          :: MAY_SHRINK -> members = (IS_ALLOWED(next) -> next : members)
          :: else ->
             next = next | BIT(b);
             members = (HAS(up & ~members, b) && IS_ALLOWED(next) -> members | BIT(b) : members)
          fi;
          assert(COUNT(members) >= 3 && IS_MAJORITY(up, members));
          assert(!HAS_ZONE_MAJORITY(members))
       fi;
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
