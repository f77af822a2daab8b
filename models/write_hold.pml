/*
 * The end of a restored home's write hold (RegionEvidence, WriteHold).
 *
 * Position 0 is the backup, and 1 and 2 are lost. Each region holds any of them. Region 2 joined after the backup, at position 1, so
 * only an export and the leader's configuration file name it. A report may precede its relay's comparison of the histories, and a new leader has no report. The operator
 * loads the exports of two indexes in any order, from any region and at any time, or asks for the end of the hold without an export.
 * Region 2 may not know home's address, so it need not report if the export has read its logs and found no later position.
 * The hold never ends while an index lacks a position that some region holds.
 *
 * With UNCONFIGURED, that file lacks region 2. It must then be reachable if it alone holds lost writes, because nothing can name it.
 *
 * Each flag removes one rule:
 *   TRUST_FIRST_REPORT   a report without a mismatch confirms its region
 *   IGNORE_UNKNOWN       a region without a report does not block the end
 *   BACKUP_REGIONS_ONLY  home awaits only the regions of its own topology
 *   IGNORE_CONFIGURED    home does not await the regions of its configuration file
 *   KEEP_EARLIER_LOADS   an index stays loaded after a report or another export beyond its own
 */
#define UNKNOWN 9
#define ADDED 2
#define MAX(a, b) (a > b -> a : b)
#define REPORTED(region) (report[region] == UNKNOWN -> 0 : report[region])
#define LOST MAX(REPORTED(0), MAX(REPORTED(1), REPORTED(2)))
#define HELD MAX(held[0], MAX(held[1], held[2]))

#if defined(IGNORE_UNKNOWN)
#define ALL_KNOWN(namesAdded) true
#elif defined(BACKUP_REGIONS_ONLY)
#define ALL_KNOWN(namesAdded) (report[0] != UNKNOWN && report[1] != UNKNOWN)
#else
#define ALL_KNOWN(namesAdded) (report[0] != UNKNOWN && report[1] != UNKNOWN && (!(namesAdded) || report[ADDED] != UNKNOWN))
#endif

#if defined(UNCONFIGURED)
#define NONE_AWAITED(self) (ALL_KNOWN(self == ADDED) && (self == ADDED || held[ADDED] == 0 || MAX(held[0], held[1]) > 0))
#elif defined(IGNORE_CONFIGURED)
#define NONE_AWAITED(self) ALL_KNOWN(self == ADDED)
#else
#define NONE_AWAITED(self) ALL_KNOWN(true)
#endif

byte held[3], report[3] = UNKNOWN, stored[2], export_seq_no;
bool loaded[2], holds = true;

inline end_hold() {
  assert(stored[0] == HELD && stored[1] == HELD);
  holds = false
}

proctype Region(byte self) {
end:
  do
  :: holds -> report[self] = held[self]
#ifdef TRUST_FIRST_REPORT
  :: d_step { holds && report[self] == UNKNOWN -> report[self] = 0 }
#endif
  :: d_step {
       holds && LOST == 0 && NONE_AWAITED(self) ->
       end_hold()
     }
  od
}

/* An export of this index from this region. Its rows are saved even if home then refuses to record the load. */
proctype Load(byte index, region) {
end:
  do
  :: d_step { holds && held[region] > 0 -> stored[index] = MAX(stored[index], held[region]) }
  :: d_step {
       holds && held[region] > 0 && stored[index] >= held[region] && LOST <= held[region] ->
#ifndef KEEP_EARLIER_LOADS
       if
       :: export_seq_no < MAX(LOST, held[region]) -> loaded[0] = false; loaded[1] = false
       :: else
       fi;
#endif
       if
       :: loaded[1 - index] && ALL_KNOWN(held[ADDED] > held[region]) -> end_hold()
       :: !loaded[1 - index] -> loaded[index] = true; export_seq_no = held[region]
       :: else
       fi
     }
  od
}

init {
  byte region, position;
  atomic {
    for (region : 0 .. 2) {
      select (position : 0 .. 2);
      held[region] = position;
      run Region(region); run Load(0, region); run Load(1, region)
    }
  }
end:
  do
  :: d_step { holds -> report[0] = UNKNOWN; report[1] = UNKNOWN; report[2] = UNKNOWN }
  od
}
