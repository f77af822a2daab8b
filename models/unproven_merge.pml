/*
 * The floor that a relay takes from the merge of all three registers (RegisterRecovery, UnprovenMerge).
 *
 * Relays 0 and 1 have published the point 1, which relay 2 lacks. Each relay then keeps running, and so is complete, or restarts without an
 * acknowledgement marker on its own disk, an old one or an empty one. An index node may remember the point, and so may a gateway that
 * kept running. Home's leader may remember a report from before or after it, or none. The region may be cut off, be stopped by a write
 * hold, or catch up with home before or after the timeout. Home's position is always a correct floor. A region is cut off only if it
 * receives neither replies nor records. The removal of a region stops its log as a write hold does, so `held` stands for both.
 *
 * Checked: the region resumes below the point only in a case of LIMIT. After the loss of at most one disk it resumes without a catch-up
 * if it is cut off or stopped by a write hold.
 *
 * Each flag removes one rule or assumption:
 *   TRUST_MERGE        a merge with fewer than two empty registers is a floor at once
 *   NO_INDEX_WITNESS   the relay ignores the positions of the index nodes
 *   NO_GATEWAY_WITNESS the relay ignores the positions of the gateways
 *   NO_HOME_WITNESS    the relay ignores the point in the leader's last report
 *   TRUST_NO_REPORT    the timeout also ends the wait for a leader that has no report
 *   TRUST_OLD_REPORT   the timeout also ends the wait for a leader whose last report is at most the merge
 *   NO_HOLD_EXEMPTION  the relay waits for home's position during a write hold
 *   NO_TIMEOUT         the relay always waits for home
 *   NO_LIMIT           marks the limit: each such run equals a power loss before the point
 */
#define RUNNING 0
#define OWN 1
#define OLD 2
#define EMPTY 3
#define NO_REPORT 2
#define COUNT(kind) ((disk[0] == kind) + (disk[1] == kind) + (disk[2] == kind))
#define MERGE (disk[0] <= OWN || disk[1] <= OWN)

#ifdef NO_LIMIT
#define LIMIT false
#else
#define LIMIT (!served && !gateway_served && (cut_off || (held && report != 1)))
#endif

byte disk[3], report;
bit served, gateway_served, floor;
bool cut_off, held, catches_up_in_time, waits_for_home;

init {
  byte relay, kind;
  for (relay : 0 .. 2) {
    select (kind : RUNNING .. EMPTY);
    disk[relay] = kind
  }
  select (kind : 0 .. 1); served = kind;
  select (kind : 0 .. 1); gateway_served = kind;
  select (kind : 0 .. NO_REPORT); report = kind;
  select (kind : 0 .. 3); cut_off = kind == 0; held = kind == 1; catches_up_in_time = kind == 2;
  floor = MERGE;
  if
  :: COUNT(EMPTY) >= 2 -> waits_for_home = true
  :: COUNT(RUNNING) >= 2
#ifdef TRUST_MERGE
  :: COUNT(EMPTY) < 2
#endif
  :: else ->
     waits_for_home = catches_up_in_time;
#ifndef NO_INDEX_WITNESS
     waits_for_home = waits_for_home || served > floor;
#endif
#ifndef NO_GATEWAY_WITNESS
     waits_for_home = waits_for_home || gateway_served > floor;
#endif
#ifndef NO_HOME_WITNESS
     waits_for_home = waits_for_home || (!cut_off && report != NO_REPORT && report > floor);
#endif
#ifndef TRUST_NO_REPORT
     waits_for_home = waits_for_home || (!cut_off && !held && report == NO_REPORT);
#endif
#ifndef TRUST_OLD_REPORT
     waits_for_home = waits_for_home || (!cut_off && !held && report != NO_REPORT);
#endif
#ifdef NO_HOLD_EXEMPTION
     waits_for_home = waits_for_home || held;
#endif
#ifdef NO_TIMEOUT
     waits_for_home = true;
#endif
  fi;
  assert(waits_for_home || floor == 1 || LIMIT);
  assert(!waits_for_home || COUNT(OLD) + COUNT(EMPTY) >= 2 || (!cut_off && !held))
}
