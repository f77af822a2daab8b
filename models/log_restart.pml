/*
 * The restart rule of a log node (LogRecovery and MemberGuard in dev.tidemark.home.consensus), on top of Raft.
 *
 * A restarted node cannot tell an old disk from a current one. It takes no part in Raft until every member has
 * answered two consecutive rounds of status requests, and then obeys two floors: the highest term and the best log
 * that it heard.
 * With ACK_MARKER, a node also records its promises in memory that outlives its process (MemberAckMarker). A restart may
 * lose that record, but never rolls it back. A node that still has it takes it as its floors, and need hear nobody.
 * Later rounds never lower its log floor below the entries that it has itself acknowledged or committed.
 * With NO_REBOOTS no acknowledgement marker is lost. Safety then holds for any LOSSES, and with LOSSES=0 any majority elects a leader.
 * With MOVES, node 0 may restart on either of two machines, each with its own acknowledgement marker. An acknowledgement marker then needs answers
 * from a majority, none of which knows a later incarnation number (MemberIncarnations). A node without a valid acknowledgement marker
 * takes the next number after one complete round, and every member stores it in the two rounds that follow.
 * With ROLLBACK, nodes 0 and 1 once reboot together on old disks, which abandons the entries committed until then. Node 0 may
 * later return to the disk that it had before. A node whose last round finds no voting majority raises its term floor to the
 * wall clock, which is at least every abandoned term. Entries committed after the rollback must survive.
 * A node that rejoins under a new member id is "retired": its old id never votes or acknowledges again. The
 * membership change that admits the new id is standard Raft and is not modelled.
 *
 * Each leader appends one entry, so a log is identified by its last term. A request is delivered atomically; its
 * response (a vote or an acknowledgement) stays with the requester and may be counted arbitrarily late.
 *
 * Checked: one leader per term; every later leader holds each committed entry; and from every reachable state, a
 * leader can be elected once the faults stop.
 *
 * Parameters: N nodes, of which the first CANDIDATES may campaign; TERMS elections; RESTARTS restarts among the
 * first FAULTY nodes, of which at most LOSSES return an old disk or retire the node.
 * The rule tolerates LOSSES <= (N - 1) / 2.
 *
 * Each flag removes one part of the rule:
 *   NO_RECOVERY            a restarted node resumes at once, as in plain Raft
 *   MAJORITY_ROUND         a majority that is not recovering completes a round in place of every member
 *   ONE_ROUND              one round is enough
 *   NO_VOTE_TERM_FLOOR     it votes at or below the highest term heard
 *   NO_APPEND_TERM_FLOOR   it acknowledges a leader below the highest term heard
 *   NO_VOTE_LOG_FLOOR      it votes for a log that is behind the best heard
 *   NO_CAMPAIGN_LOG_FLOOR  it campaigns while its own log is behind the best heard
 *   NO_FLOOR_REFRESH       later rounds do not lower the log floor
 *   SILENT_RECOVERING      a recovering node does not answer
 *   SILENT_RETIRED         a retired node does not answer
 *   NONMEMBER_LOG          the log of a retired node counts toward the log floor
 *   NO_ACK_MARKER_TERM        the acknowledgement marker omits votes, and the terms of acknowledged leaders
 *   NO_ACK_MARKER_APPEND      the acknowledgement marker omits acknowledged entries
 *   NO_ACK_MARKER_COMMIT      the acknowledgement marker omits the entries that the node commits as leader
 *   NO_ACK_MARKER_FLOORS      a new acknowledgement marker omits the floors from the rounds
 *   ROUNDS_OVER_ACK_MARKER    complete rounds replace the floors of a valid acknowledgement marker
 *   FIXED_ACK_MARKER_FLOOR    later rounds do not lower a log floor that the acknowledgement marker took from earlier rounds
 *   NO_INCARNATION         an acknowledgement marker is valid whatever its incarnation number
 *   NO_ACK_MARKER_MAJORITY    a node compares the incarnation number of its acknowledgement marker with its own disk only
 *   NO_TERM_SKIP           no node raises its term floor to the wall clock
 *   SKIP_ONLY_IF_NONE_VOTES  a node does so only if it hears no voting node
 *   UNREPORTED_TERM_FLOOR  a recovered node reports its stored term, although its floor is higher
 */
#ifndef N
#define N 3
#endif
#ifndef CANDIDATES
#define CANDIDATES N
#endif
#ifndef FAULTY
#define FAULTY N
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifndef LOSSES
#define LOSSES 1
#endif

#define BIT(i) (1 << (i))
#define EVERY_NODE (BIT(N) - 1)
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define IS_MAJORITY(m) (2 * COUNT(m) > N)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define RECOVERING 3
#define RETIRED 4
#define IS_VOTING(n) (role[n] <= LEADER)

/* On disk. */
byte term[N], last_term[N];
bool voted[N];

/* In memory. responses holds a candidate's votes or a leader's acknowledgements, its own sync included. */
byte role[N], responses[N], term_floor[N], log_floor[N];
byte heard[N], heard_voting[N], best_heard[N];
bool second_round[N];

/* In the acknowledgement marker. */
byte ack_marker_term[N], ack_marker_log[N], confirmed_log[N];
bool ack_marker_lost[N];

#ifdef MOVES
/* The incarnation number of node 0: on each node's disk, in its acknowledgement marker, and taken by its current recovery. */
byte stored_incarnation[N], ack_marker_incarnation, new_incarnation;

/* The acknowledgement marker of node 0 on the machine where it does not run. */
byte other_term, other_log, other_confirmed_log, other_incarnation;
bool other_lost = true;
#define SWAP(a, b) i = a; a = b; b = i
#ifdef NO_INCARNATION
#define IS_ACK_MARKER_VALID(n) (!ack_marker_lost[n])
#else
#define IS_ACK_MARKER_VALID(n) (!ack_marker_lost[n] && (n != 0 || ack_marker_incarnation == stored_incarnation[0]))
#endif
#define NEEDS_INCARNATION(n) (n == 0 && role[0] == RECOVERING && new_incarnation == 0 && !IS_ACK_MARKER_VALID(0))
#else
#define IS_ACK_MARKER_VALID(n) (!ack_marker_lost[n])
#define NEEDS_INCARNATION(n) false
#endif
#if defined(MOVES) && !defined(NO_ACK_MARKER_MAJORITY)
#define MAY_USE_ACK_MARKER(n) (IS_ACK_MARKER_VALID(n) && IS_MAJORITY(heard[n] | BIT(n)))
#else
#define MAY_USE_ACK_MARKER(n) IS_ACK_MARKER_VALID(n)
#endif

/* History, as sets of terms: the entries of each leader's log, and the terms that committed their entry. */
byte entries[TERMS + 1], previous_term[TERMS + 1], committed;
byte restart_count, loss_count;
#ifdef ROLLBACK
bool rolled_back;
byte wall_clock, abandoned_term, abandoned_log;
#endif
hidden byte i, j, live_nodes, best, supporters, electable, floor[N];

#ifdef NO_VOTE_TERM_FLOOR
#define TERM_FLOOR_ALLOWS_VOTE(n, t) true
#else
#define TERM_FLOOR_ALLOWS_VOTE(n, t) ((t) > term_floor[n])
#endif
#ifdef NO_APPEND_TERM_FLOOR
#define TERM_FLOOR_ALLOWS_APPEND(n, t) true
#else
#define TERM_FLOOR_ALLOWS_APPEND(n, t) ((t) >= term_floor[n])
#endif
#ifdef NO_VOTE_LOG_FLOOR
#define LOG_FLOOR_ALLOWS_VOTE(n, c) true
#else
#define LOG_FLOOR_ALLOWS_VOTE(n, c) (last_term[c] >= log_floor[n])
#endif
#ifdef NO_CAMPAIGN_LOG_FLOOR
#define LOG_FLOOR_ALLOWS_CAMPAIGN(n) true
#else
#define LOG_FLOOR_ALLOWS_CAMPAIGN(n) (last_term[n] >= log_floor[n])
#endif
#ifdef NO_FLOOR_REFRESH
#define REFRESHES(n) false
#else
#define REFRESHES(n) (IS_VOTING(n) && last_term[n] < log_floor[n])
#endif
#if defined(SILENT_RECOVERING)
#define ANSWERS(n) (role[n] != RECOVERING)
#elif defined(SILENT_RETIRED)
#define ANSWERS(n) (role[n] != RETIRED)
#else
#define ANSWERS(n) true
#endif
#ifdef NONMEMBER_LOG
#define REPORTED_LOG(n) last_term[n]
#define RECEIVES_ENTRIES(n) (role[n] == RETIRED)
#else
#define REPORTED_LOG(n) (role[n] == RETIRED -> 0 : last_term[n])
#define RECEIVES_ENTRIES(n) false
#endif
#if defined(NO_TERM_SKIP)
#define SKIPS_TERMS(n) false
#elif defined(SKIP_ONLY_IF_NONE_VOTES)
#define SKIPS_TERMS(n) (heard_voting[n] == 0)
#else
#define SKIPS_TERMS(n) (!IS_MAJORITY(heard_voting[n]))
#endif
#ifdef UNREPORTED_TERM_FLOOR
#define REPORTED_TERM(n) term[n]
#else
#define REPORTED_TERM(n) (IS_VOTING(n) -> MAX(term[n], term_floor[n]) : term[n])
#endif
#ifdef ONE_ROUND
#define IS_LAST_ROUND(n) true
#else
#define IS_LAST_ROUND(n) second_round[n]
#endif
#ifdef MAJORITY_ROUND
#define IS_ROUND_COMPLETE(n) ((heard[n] | BIT(n)) == EVERY_NODE || IS_MAJORITY(heard_voting[n]))
#else
#define IS_ROUND_COMPLETE(n) ((heard[n] | BIT(n)) == EVERY_NODE)
#endif

#if !defined(ACK_MARKER) || defined(ROUNDS_OVER_ACK_MARKER)
#define PREFERS_ACK_MARKER(n) false
#define MIN_LOG_FLOOR(n) 0
#elif defined(FIXED_ACK_MARKER_FLOOR)
#define PREFERS_ACK_MARKER(n) IS_ACK_MARKER_VALID(n)
#define MIN_LOG_FLOOR(n) ack_marker_log[n]
#else
#define PREFERS_ACK_MARKER(n) IS_ACK_MARKER_VALID(n)
#define MIN_LOG_FLOOR(n) confirmed_log[n]
#endif
#define LOWERED_FLOOR(n, current, reported) MAX(MIN(current, reported), MIN(current, MIN_LOG_FLOOR(n)))

#define CONFIRM_LOG(n) \
  ack_marker_log[n] = MAX(ack_marker_log[n], last_term[n]); confirmed_log[n] = MAX(confirmed_log[n], last_term[n])
#if defined(ACK_MARKER) && !defined(NO_ACK_MARKER_TERM)
#define ACK_MARKER_TERM(n) ack_marker_term[n] = MAX(ack_marker_term[n], term[n])
#else
#define ACK_MARKER_TERM(n) skip
#endif
#if defined(ACK_MARKER) && !defined(NO_ACK_MARKER_APPEND)
#define ACK_MARKER_APPEND(n) CONFIRM_LOG(n)
#else
#define ACK_MARKER_APPEND(n) skip
#endif
#if defined(ACK_MARKER) && !defined(NO_ACK_MARKER_COMMIT)
#define ACK_MARKER_COMMIT(n) CONFIRM_LOG(n)
#else
#define ACK_MARKER_COMMIT(n) skip
#endif
#if defined(ACK_MARKER) && !defined(NO_ACK_MARKER_FLOORS)
#define ACK_MARKER_FLOORS(n) ack_marker_term[n] = term_floor[n]; ack_marker_log[n] = log_floor[n]
#else
#define ACK_MARKER_FLOORS(n) skip
#endif

inline follow(n, t) {
  if
  :: t > term[n] -> term[n] = t; voted[n] = false
  :: else
  fi;
  ACK_MARKER_TERM(n);
  role[n] = FOLLOWER;
  responses[n] = 0
}

inline clear_round(n) {
  heard[n] = 0; heard_voting[n] = 0; best_heard[n] = 0; second_round[n] = false
}

/* A leader replicates its entry before its own sync, so a power loss may drop it. */
inline restart(n) {
  restart_count++;
  if
  :: role[n] == LEADER && !(responses[n] & BIT(n)) -> last_term[n] = previous_term[term[n]]
  :: else
  fi;
  responses[n] = 0; term_floor[n] = 0; log_floor[n] = 0;
  clear_round(n);
#ifdef MOVES
  new_incarnation = (n == 0 -> 0 : new_incarnation);
#endif
#ifdef NO_RECOVERY
  role[n] = FOLLOWER
#else
  role[n] = RECOVERING
#endif
}

inline roll_back_disk(n) {
  do
  :: last_term[n] > 0 -> last_term[n] = previous_term[last_term[n]]
  :: term[n] > last_term[n] -> term[n]--
  :: break
  od
}

/* The steps that node n takes alone. */
proctype Node(byte n) {
  do
  :: d_step {
       n < CANDIDATES && role[n] <= CANDIDATE && MAX(term[n], term_floor[n]) < TERMS && LOG_FLOOR_ALLOWS_CAMPAIGN(n) ->
       term[n] = MAX(term[n], term_floor[n]) + 1;
       ACK_MARKER_TERM(n);
       voted[n] = true; role[n] = CANDIDATE; responses[n] = BIT(n)
     }
  :: d_step {
       role[n] == CANDIDATE && IS_MAJORITY(responses[n]) ->
       assert(entries[term[n]] == 0);
       entries[term[n]] = entries[last_term[n]] | BIT(term[n]);
       assert((committed & (BIT(term[n]) - 1) & ~entries[term[n]]) == 0);
       previous_term[term[n]] = last_term[n];
       last_term[n] = term[n]; role[n] = LEADER; responses[n] = 0
     }
  :: d_step { role[n] == LEADER && !(responses[n] & BIT(n)) -> responses[n] = responses[n] | BIT(n) }
  :: d_step {
       role[n] == LEADER && (responses[n] & BIT(n)) && IS_MAJORITY(responses[n]) ->
       ACK_MARKER_COMMIT(n);
       committed = committed | BIT(term[n]);
       for (i : term[n] + 1 .. TERMS) { assert(entries[i] == 0 || (entries[i] & BIT(term[n]))) }
       skip
     }
  :: d_step { n < FAULTY && restart_count < RESTARTS && role[n] != RETIRED -> restart(n) }
  :: atomic {
       n < FAULTY && restart_count < RESTARTS && loss_count < LOSSES && role[n] != RETIRED ->
       loss_count++;
       restart(n);
       voted[n] = false;
#ifdef MOVES
       do
       :: stored_incarnation[n] > 0 -> stored_incarnation[n]--
       :: break
       od;
#endif
       if
       :: role[n] = RETIRED; term[n] = 0; last_term[n] = 0
       :: roll_back_disk(n)
       fi
     }
  :: d_step {
       !IS_LAST_ROUND(n) && IS_ROUND_COMPLETE(n) && !NEEDS_INCARNATION(n) ->
       heard[n] = 0; heard_voting[n] = 0; second_round[n] = true
     }
  :: d_step {
       IS_LAST_ROUND(n) && ((role[n] == RECOVERING && !PREFERS_ACK_MARKER(n)) || REFRESHES(n)) &&
           IS_ROUND_COMPLETE(n) && !NEEDS_INCARNATION(n) ->
       if
       :: role[n] == RECOVERING ->
          term_floor[n] = MAX(term_floor[n], term[n]);
#ifdef ROLLBACK
          term_floor[n] = (SKIPS_TERMS(n) -> MAX(term_floor[n], wall_clock) : term_floor[n]);
#endif
          log_floor[n] = MAX(best_heard[n], last_term[n]);
          ACK_MARKER_FLOORS(n);
          ack_marker_lost[n] = false; confirmed_log[n] = 0;
#ifdef MOVES
          ack_marker_incarnation = (n == 0 -> stored_incarnation[0] : ack_marker_incarnation);
#endif
          role[n] = FOLLOWER
       :: else -> log_floor[n] = LOWERED_FLOOR(n, log_floor[n], best_heard[n])
       fi;
       clear_round(n)
     }
#ifdef ROLLBACK
  :: atomic {
       n == 0 && !rolled_back && role[2] != CANDIDATE && role[2] != LEADER ->
       rolled_back = true; committed = 0;
       abandoned_term = term[0]; abandoned_log = last_term[0];
       wall_clock = MAX(term[0], MAX(term[1], term[2]));
       restart(0); restart(1); clear_round(2);
       voted[0] = false; voted[1] = false;
       roll_back_disk(0); roll_back_disk(1);
       if
       :: restart(2); voted[2] = false; roll_back_disk(2)
       :: skip
       fi
     }
  :: d_step {
       n == 0 && abandoned_term > 0 && committed != 0 ->
       restart(0);
       term[0] = abandoned_term; last_term[0] = abandoned_log; voted[0] = false;
       abandoned_term = 0; abandoned_log = 0
     }
#endif
#ifdef ACK_MARKER
#ifndef NO_REBOOTS
  :: d_step {
       role[n] == RECOVERING ->
       ack_marker_lost[n] = true; ack_marker_term[n] = 0; ack_marker_log[n] = 0; confirmed_log[n] = 0
     }
#endif
  :: d_step {
       role[n] == RECOVERING && MAY_USE_ACK_MARKER(n) ->
       term_floor[n] = ack_marker_term[n]; log_floor[n] = ack_marker_log[n]; role[n] = FOLLOWER;
       clear_round(n)
     }
#endif
#ifdef MOVES
  :: d_step {
       n == 0 && role[0] == RECOVERING && heard[0] == 0 && !second_round[0] && new_incarnation == 0 ->
       SWAP(ack_marker_term[0], other_term); SWAP(ack_marker_log[0], other_log); SWAP(confirmed_log[0], other_confirmed_log);
       SWAP(ack_marker_lost[0], other_lost); SWAP(ack_marker_incarnation, other_incarnation)
     }
  :: d_step {
       NEEDS_INCARNATION(n) && IS_ROUND_COMPLETE(n) ->
       stored_incarnation[0]++; new_incarnation = stored_incarnation[0];
       clear_round(n)
     }
#endif
  od
}

/* The requests from node n to node p. */
proctype Link(byte n; byte p) {
  do
  :: d_step {
       role[n] == CANDIDATE && IS_VOTING(p) && (term[n] > term[p] || (term[n] == term[p] && !voted[p])) &&
           TERM_FLOOR_ALLOWS_VOTE(p, term[n]) && LOG_FLOOR_ALLOWS_VOTE(p, n) ->
       follow(p, term[n]);
       if
       :: last_term[n] >= last_term[p] -> voted[p] = true; responses[n] = responses[n] | BIT(p)
       :: else
       fi
     }
  :: d_step {
       role[n] == LEADER && IS_VOTING(p) && term[n] >= term[p] && TERM_FLOOR_ALLOWS_APPEND(p, term[n]) ->
       follow(p, term[n]);
       last_term[p] = last_term[n];
       ACK_MARKER_APPEND(p);
       responses[n] = responses[n] | BIT(p)
     }
  :: d_step { role[n] == LEADER && RECEIVES_ENTRIES(p) -> last_term[p] = last_term[n] }
  :: d_step {
       (role[n] == RECOVERING || REFRESHES(n)) && !(heard[n] & BIT(p)) && ANSWERS(p) ->
       heard[n] = heard[n] | BIT(p);
       best_heard[n] = MAX(best_heard[n], REPORTED_LOG(p));
#ifdef MOVES
       stored_incarnation[p] = MAX(stored_incarnation[p], stored_incarnation[n]);
       stored_incarnation[n] = stored_incarnation[p];
#endif
#if defined(MAJORITY_ROUND) || defined(ROLLBACK)
       heard_voting[n] = heard_voting[n] | (IS_VOTING(p) -> BIT(p) : 0);
#endif
       term_floor[n] = (role[n] == RECOVERING -> MAX(term_floor[n], REPORTED_TERM(p)) : term_floor[n])
     }
  od
}

/* If nodes is a majority, one of them can win an election among them, under the log floors in floor. */
inline assert_electable(nodes) {
  electable = false;
  for (i : 0 .. N - 1) {
    supporters = 0;
    for (j : 0 .. N - 1) {
      supporters = supporters | (role[j] != RETIRED && last_term[i] >= MAX(last_term[j], floor[j]) -> BIT(j) : 0)
    }
    electable = electable || ((supporters & nodes & BIT(i)) && IS_MAJORITY(supporters & nodes))
  }
  assert(electable || !IS_MAJORITY(nodes))
}

/* Progress: without further faults, every node completes its rounds, and some node then wins a new term. */
proctype Progress() {
  do
  :: d_step {
       best = 0;
       for (i : 0 .. N - 1) { best = MAX(best, REPORTED_LOG(i)) }
       for (i : 0 .. N - 1) {
         for (j : 0 .. N - 1) { assert(role[i] != RECOVERING || i == j || ANSWERS(j)) }
         if
         :: role[i] == RECOVERING -> floor[i] = (PREFERS_ACK_MARKER(i) -> LOWERED_FLOOR(i, ack_marker_log[i], best) : best)
         :: else -> floor[i] = (REFRESHES(i) -> LOWERED_FLOOR(i, log_floor[i], best) : log_floor[i])
         fi
       }
#if 2 * LOSSES < N
       assert_electable(EVERY_NODE);
#endif
#if defined(NO_REBOOTS) && LOSSES == 0
       for (i : 0 .. N - 1) { floor[i] = (role[i] == RECOVERING -> ack_marker_log[i] : log_floor[i]) }
       for (live_nodes : 1 .. EVERY_NODE) { assert_electable(live_nodes) }
#endif
       skip
     }
  od
}

init {
  atomic {
    for (i : 0 .. N - 1) {
      run Node(i);
      for (j : 0 .. N - 1) {
        if
        :: i != j -> run Link(i, j)
        :: else
        fi
      }
    }
    run Progress()
  }
}
