/*
 * The generation numbers of one rebuild with retention (CatalogEditor).
 *
 * Layout 0 is the previous one and layout 1 the new one. Each step is one catalog: a cutover, the rollback of one region or
 * of all, the end of the retention, an abort, or the removal and return of a region (RegionRemoval). A read point may stop at any catalog, so each catalog is checked:
 *   - the number that a region serves never decreases,
 *   - a number names one layout, in all regions and at all times, and
 *   - a region serves only a layout that it has built and kept, and none serves an aborted one.
 *
 * Each flag removes one rule:
 *   KEEP_PREVIOUS_NUMBER   the rollback of one region does not raise the number of the previous layout
 *   KEEP_TARGET_NUMBER     it does not raise that of the new layout
 *   NO_RETENTION_CHECK     it is allowed after the retention has ended
 *   ABORT_BY_PUBLIC_NUMBER an abort compares the regions' fixed numbers with the target's public number
 *   KEEP_NUMBERS_AT_REMOVAL the removal of a region that is ahead of another raises no number
 */
#define REGIONS 3
#define MAX_NUMBER 10

byte public_number[2], active_layout[REGIONS], served_number[REGIONS];
/* The layout plus one, or 0 for an unused number. */
byte layout_of_number[MAX_NUMBER + 2];
byte target = 1, highest_number = 2, i;
bool built[2 * REGIONS], retained = true, aborted;

#define BUILT(region, layout) built[2 * (region) + (layout)]
#define IS_SERVED(layout) (active_layout[0] == layout || active_layout[1] == layout || active_layout[2] == layout)
#ifdef NO_RETENTION_CHECK
#define HAS_PREVIOUS (retained || IS_SERVED(0))
#else
#define HAS_PREVIOUS retained
#endif
#ifdef ABORT_BY_PUBLIC_NUMBER
#define MAY_ABORT (!IS_SERVED(1) || public_number[1] != 2)
#else
#define MAY_ABORT (!IS_SERVED(1))
#endif

inline raise_number(layout) {
  highest_number++;
  public_number[layout] = highest_number
}

inline check_catalog() {
  for (i : 0 .. REGIONS - 1) {
    assert(BUILT(i, active_layout[i]) && !(aborted && active_layout[i] == 1));
    assert(public_number[active_layout[i]] >= served_number[i]);
    served_number[i] = public_number[active_layout[i]];
    assert(layout_of_number[served_number[i]] != 2 - active_layout[i]);
    layout_of_number[served_number[i]] = 1 + active_layout[i];
    BUILT(i, 1 - target) = BUILT(i, 1 - target) && (retained || active_layout[i] != target)
  }
  i = 0
}

proctype Region(byte region) {
  do
  :: d_step { !BUILT(region, target) -> BUILT(region, target) = true }
  :: d_step { active_layout[region] != target && BUILT(region, target) -> active_layout[region] = target; check_catalog() }
  :: d_step {
       target == 1 && active_layout[region] == 1 && HAS_PREVIOUS && highest_number + 2 <= MAX_NUMBER ->
#ifndef KEEP_PREVIOUS_NUMBER
       raise_number(0);
#endif
#ifndef KEEP_TARGET_NUMBER
       raise_number(1);
#endif
       active_layout[region] = 0;
       check_catalog()
     }
  /* The region returns with the layout of one that has not switched. */
  :: d_step {
       target == 1 && active_layout[region] == 1 && IS_SERVED(0) && highest_number + 2 <= MAX_NUMBER ->
#ifndef KEEP_NUMBERS_AT_REMOVAL
       raise_number(0);
       raise_number(1);
#endif
       active_layout[region] = 0;
       BUILT(region, 0) = true;
       check_catalog()
     }
  od
}

init {
  atomic {
    public_number[0] = 1;
    public_number[1] = 2;
    for (i : 0 .. REGIONS - 1) { BUILT(i, 0) = true; run Region(i) }
    check_catalog()
  }
  do
  :: d_step { retained -> retained = false; check_catalog() }
  :: d_step { target == 1 && (retained || IS_SERVED(0)) -> target = 0; retained = false; raise_number(0); check_catalog() }
  :: d_step { target == 1 && MAY_ABORT -> target = 0; retained = false; aborted = true; check_catalog() }
  od
}
