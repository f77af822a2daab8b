/*
 * The reads of one region during a restored home's write hold (CandidateSelector, RegionReader).
 *
 * A state is the number of writes that it includes: 0 precedes the backup, 1 is the backup, and 2 has the lost writes. The region has
 * served any of them. It keeps its disks or loses them, and home's own region can also return on old disks. A region follows the restored
 * home unless it still has the lost writes, or after a re-seed. No read returns less than an earlier one, none is fresh without the
 * lost writes, and a remote region that has kept its disks answers until it is re-seeded.
 *
 * Not modelled: reads on old disks before the hold has reached the region, old disks in a remote region (see read_point), and
 * a hold that ends without the exports.
 *
 * Each flag removes one rule:
 *   READ_HELD_POINT   a gateway answers at a point whose catalog has the hold
 *   ENTER_HOLD        a remote region's point enters the hold
 *   KEEP_HOME_POINT   home's region also keeps its point
 */
#define BACKUP 1
#define LATEST 2
#define NONE 9

#if defined(ENTER_HOLD)
#define KEEPS_POINT false
#elif defined(KEEP_HOME_POINT)
#define KEEPS_POINT (point != NONE && !point_held && !reseeded)
#else
#define KEEPS_POINT (point != NONE && !point_held && !reseeded && !is_home)
#endif
#ifdef READ_HELD_POINT
#define ANSWERS (point != NONE)
#else
#define ANSWERS (point != NONE && !point_held)
#endif

byte served, point, home_state = BACKUP;
bool is_home, intact, old_disks, point_held, point_current, reseeded, holds = true;

init {
  select (served : 0 .. LATEST);
  if
  :: is_home = true
  :: skip
  fi;
  if
  :: point = served; intact = true
  :: point = NONE
  :: is_home && served > 0 -> point = served - 1; old_disks = true
  fi;
end:
  do
  :: holds -> reseeded = true
  :: d_step { holds -> home_state = LATEST; holds = false; reseeded = true }
  :: d_step {
       point != LATEST || reseeded ->
       old_disks = false;
       if
       :: holds && KEEPS_POINT
       :: else -> point = home_state; point_held = holds; point_current = true
       fi
     }
  :: d_step { ANSWERS && !old_disks -> assert(point >= served && (!point_current || point == LATEST)); served = point }
  :: d_step { !ANSWERS -> assert(!intact || is_home || reseeded) }
  od
}
