/*
 * The copies of one shard for which the read point waits (CandidateSelector). point_advance.pml checks the agreement of the relays.
 *
 * COPIES copies apply the ticks at any speed, and all count as keeping up. A copy that lacks a tick of another one may become late,
 * which in the code takes a few milliseconds. One copy may stop without being found behind.
 *
 * Checked:
 *   - two copies hold the point, so it survives the loss of any one;
 *   - at most one copy lacks the point, so searches keep all of the others;
 *   - with three or more copies, the point reaches the last tick although one has stopped.
 *
 * Each flag removes one rule:
 *   ONE_HOLDER    one holder suffices to pass a late copy
 *   PASS_SEVERAL  the point passes any number of late copies
 *   AWAIT_LATE    the point waits for a late copy
 */
#ifndef COPIES
#define COPIES 4
#endif
#define TICKS 3
#define NONE 255

byte position[COPIES], point, stopped_copy = NONE;
bool late[COPIES];

inline count_copies(tick) {
  holder_count = 0;
  late_count = 0;
  for (c : 0 .. COPIES - 1) {
    holder_count = holder_count + (position[c] >= tick);
    late_count = late_count + (position[c] < tick && late[c])
  }
}

#if defined(ONE_HOLDER)
#define PASSES_LATE (holder_count >= 1 && late_count == 1)
#elif defined(PASS_SEVERAL)
#define PASSES_LATE (holder_count >= 2)
#elif defined(AWAIT_LATE)
#define PASSES_LATE false
#else
#define PASSES_LATE (holder_count >= 2 && late_count == 1)
#endif

inline advance_point() {
  count_copies(point + 1);
  if
  :: holder_count == COPIES || (holder_count + late_count == COPIES && PASSES_LATE) ->
     point++;
     assert(holder_count >= 2 && holder_count >= COPIES - 1)
  :: else
  fi
}

proctype Copy(byte id) {
  do
  :: d_step { id != stopped_copy && position[id] < TICKS -> position[id]++; late[id] = false }
  :: d_step { !late[id] && position[id] < position[(id + 1) % COPIES] -> late[id] = true }
  :: d_step { stopped_copy == NONE -> stopped_copy = id }
  od
}

init {
  byte c, holder_count, late_count;
  atomic { for (c : 0 .. COPIES - 1) { run Copy(c) } }
  do
  :: d_step { point < TICKS -> advance_point(); c = 0; holder_count = 0; late_count = 0 }
  :: break
  od;
  timeout;
  d_step {
    advance_point(); advance_point(); advance_point();
    assert(point == TICKS || COPIES < 3)
  }
}
