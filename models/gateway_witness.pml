/*
 * A gateway that has served a history which home and every disk of its region have lost (GatewayWitness, ReadPointService).
 *
 * Home's new history has the positions BEFORE_HOLD, IN_HOLD and AFTER_HOLD, and the operator may re-seed or accept the loss at any time. The relays publish any
 * position of their log. The gateway is reachable, so that it reports before the relays' timeout, or is paused for any time. It may restart
 * after its report. A second gateway has restarted, and knows nothing. No document is read within the hold.
 *
 * Checked: before the re-seed, the first gateway reads no document of the new history, and the second none unless the first was paused. The
 * relays can publish a position within the hold, which the recovery commands need, and one after the re-seed. The hold ends
 * only once the operator has accepted the loss. A region that reads documents of the new history keeps publishing.
 *
 * Each flag removes one rule or assumption:
 *   NO_REPORT_WAIT       the relays publish before a gateway can have reported
 *   NO_GATEWAY_CHECK     the gateway accepts every published point
 *   NO_CANDIDATE_CHECK   while their log ends in the hold, the relays also publish the positions before it
 *   NO_HOLD_EXEMPTION    the gateway's report also blocks the positions within the hold
 *   NO_HOLD_WAIT         the hold ends without the gateway's report
 *   NO_RETAINED_REPORT   the report of the gateway's next process replaces the first
 *   NO_OVERRIDE          a late report stops a region that already reads documents of the new history
 *   NO_LIMIT             marks the limit: nothing tells the second gateway what a paused one has served
 */
#define BEFORE_HOLD 1
#define IN_HOLD 2
#define AFTER_HOLD 3
#define RESEEDED 4
#define HAS_LOST_DOCUMENTS(position) (position == BEFORE_HOLD || position == AFTER_HOLD)

#ifdef NO_REPORT_WAIT
#define HAS_WAITED true
#else
#define HAS_WAITED (reported || paused)
#endif
#if defined(NO_CANDIDATE_CHECK)
#define IS_EXEMPT(position) (log_end == IN_HOLD)
#elif defined(NO_HOLD_EXEMPTION)
#define IS_EXEMPT(position) false
#else
#define IS_EXEMPT(position) (log_end == IN_HOLD && position == IN_HOLD)
#endif
#ifdef NO_OVERRIDE
#define HAS_CONFLICT retained
#else
#define HAS_CONFLICT (retained && !HAS_LOST_DOCUMENTS(point))
#endif
#ifdef NO_HOLD_WAIT
#define MAY_END_HOLD (accepted || !retained)
#else
#define MAY_END_HOLD (accepted || (reported && !retained))
#endif
#define MAY_PUBLISH(position) (HAS_WAITED && (!HAS_CONFLICT || IS_EXEMPT(position) || position == RESEEDED))
#ifdef NO_GATEWAY_CHECK
#define GATEWAY_READS (point != IN_HOLD)
#else
#define GATEWAY_READS (point == RESEEDED)
#endif
#ifdef NO_LIMIT
#define LIMIT false
#else
#define LIMIT paused
#endif

byte log_end = BEFORE_HOLD, point, candidate;
bool paused, reported, retained, restarted, accepted;

init {
  if
  :: paused = true
  :: skip
  fi;
  do
  :: d_step { log_end < RESEEDED && (log_end != IN_HOLD || MAY_END_HOLD) -> log_end++ }
  :: accepted = true
  :: d_step { !restarted -> reported = true; retained = true }
  :: d_step {
       reported -> restarted = true;
#ifdef NO_RETAINED_REPORT
       retained = false
#endif
     }
  :: assert(log_end <= IN_HOLD || accepted)
  :: assert(!HAS_LOST_DOCUMENTS(point) || MAY_PUBLISH(log_end))
  :: atomic {
       select (candidate : BEFORE_HOLD .. log_end);
       if
       :: candidate > point && MAY_PUBLISH(candidate) -> point = candidate
       :: else
       fi
     }
  :: d_step { GATEWAY_READS -> assert(!HAS_LOST_DOCUMENTS(point)) }
  :: assert(!HAS_LOST_DOCUMENTS(point) || LIMIT)
  :: assert(!reported || HAS_LOST_DOCUMENTS(log_end) || MAY_PUBLISH(log_end))
  od
}
