/*
 * A local rebuild of one shard from partitions (PartitionHost, PartitionCollector, PartitionPlanner, ShardApplier).
 *
 * The shard has two hashes with one id each, and REPLICAS replicas. The log has N records. Two builders hold the old shard.
 * A range is a bit mask of hashes, and a document is the epoch and position of its last record. A builder pins any position,
 * and builds one range from it. The first replica that still collects assigns the ranges that it lacks, from reports that
 * may omit a running build. Each replica fetches disjoint partitions, assembles them at the lowest of their positions, and replays.
 *
 * FAULTS bounds the sum of: a builder that restarts, with or without its disk; one that stalls for ever in a build; a replica that
 * restarts from its last commit, or on an empty disk; one that stops for ever; and the loss of the log's last record, which a
 * new epoch then replaces.
 *
 * Checked: no record overwrites a newer one; a replica that claims to be exact has the state at its position, unless
 * the history of that position is lost, which the replica detects as any other does; and every running replica becomes exact.
 *
 * Each flag removes one rule:
 *   NO_FILTER           the replay also applies records that a partition has
 *   NO_HIGHEST_MARK     the replica is exact before it has passed every partition's position
 *   NO_LOWEST_START     the replay starts at the highest position
 *   NO_DURABLE_MARKS    a commit during the replay omits the partitions' positions
 *   NO_EPOCH_CHECK      the partitions' epochs are not compared with the replayed history
 *   NO_DISJOINT_CHECK   a replica fetches a partition that overlaps one that it has
 *   NO_REPEAT           a running build is never repeated
 *   NO_SUCCESSOR        only the first replica assigns
 */
#ifndef N
#define N 2
#endif
#ifndef REPLICAS
#define REPLICAS 1
#endif
#ifndef FAULTS
#define FAULTS 1
#endif

#define HAS(range, h) ((range) & (1 << (h)))
#define RECORD(p) (log_epoch[p] * 8 + (p))
#define SEQ_NO(document) ((document) % 8)
#define STATE(h, p) (p >= 3 && log_hash[3] == h -> RECORD(3) : (p >= 2 && log_hash[2] == h -> RECORD(2) : \
                    (p >= 1 && log_hash[1] == h -> RECORD(1) : 0)))

mtype = { IDLE, RUNNING, STALLED, BUILT, COLLECTING, REPLAYING, EXACT, STOPPED };

typedef Builder { mtype phase = IDLE; byte range; byte mark; byte document[2] };

/* A mark is a record, so it has an epoch. */
typedef Shard { byte applied; byte mark[2]; byte document[2] };
typedef Replica { mtype phase = COLLECTING; byte covered; bool duplicated; Shard live; Shard stored };

Builder builder[2];
Replica replica[2];
byte log_hash[4], log_epoch[4], head, epoch, fault_count, position;

#define B builder[b]
#define R replica[r]
#define LACKS(r, range) (replica[r].phase == COLLECTING && (replica[r].covered & (range)) == 0)
#define IS_LOST(mark) (SEQ_NO(mark) > head || RECORD(SEQ_NO(mark)) != (mark))

#ifdef NO_SUCCESSOR
#define ASSIGNS (r == 0)
#else
#define ASSIGNS (r == 0 || replica[0].phase != COLLECTING)
#endif
#ifdef NO_REPEAT
#define IS_CLAIMED(range_mask) (builder[1 - b].phase != IDLE && (builder[1 - b].range & (range_mask)))
#else
#define IS_CLAIMED(range_mask) false
#endif
#ifdef NO_DISJOINT_CHECK
#define MAY_FETCH (R.phase == COLLECTING && (R.covered | B.range) != R.covered)
#else
#define MAY_FETCH LACKS(r, B.range)
#endif
#ifdef NO_HIGHEST_MARK
#define HAS_PASSED_MARKS true
#else
#define HAS_PASSED_MARKS (R.live.applied >= SEQ_NO(R.live.mark[0]) && R.live.applied >= SEQ_NO(R.live.mark[1]))
#endif
#ifdef NO_EPOCH_CHECK
#define HAS_LOST_MARK false
#else
#define HAS_LOST_MARK (IS_LOST(R.live.mark[0]) || IS_LOST(R.live.mark[1]))
#endif

inline copy_shard(source, target) {
  target.applied = source.applied;
  target.mark[0] = source.mark[0]; target.mark[1] = source.mark[1];
  target.document[0] = source.document[0]; target.document[1] = source.document[1]
}

inline clear_replica(index) {
  replica[index].phase = COLLECTING; replica[index].covered = 0; replica[index].duplicated = false;
  replica[index].live.applied = 0;
  replica[index].live.mark[0] = 0; replica[index].live.mark[1] = 0;
  replica[index].live.document[0] = 0; replica[index].live.document[1] = 0;
  copy_shard(replica[index].live, replica[index].stored)
}

inline clear_builder() { B.phase = IDLE; B.range = 0; B.mark = 0; B.document[0] = 0; B.document[1] = 0 }

inline begin_build(range_mask) {
  if :: position = 0 :: head >= 1 -> position = 1 :: head >= 2 -> position = 2 :: head >= 3 -> position = 3 fi;
  B.phase = RUNNING; B.range = range_mask; B.mark = RECORD(position);
  B.document[0] = (HAS(range_mask, 0) -> STATE(0, position) : 0);
  B.document[1] = (HAS(range_mask, 1) -> STATE(1, position) : 0);
  position = 0
}

inline fetch_hash(h) {
  if
  :: HAS(B.range, h) ->
     R.duplicated = R.duplicated || HAS(R.covered, h);
     R.live.mark[h] = B.mark; R.live.document[h] = B.document[h]
  :: else
  fi
}

/* The steps between builder b and replica r. */
proctype pair(byte b; byte r) {
  do
  :: atomic { B.phase == IDLE && ASSIGNS && LACKS(r, 1) && !IS_CLAIMED(1) -> begin_build(1) }
  :: atomic { B.phase == IDLE && ASSIGNS && LACKS(r, 2) && !IS_CLAIMED(2) -> begin_build(2) }
  :: atomic { B.phase == IDLE && ASSIGNS && LACKS(r, 3) && !IS_CLAIMED(3) -> begin_build(3) }
  :: d_step { B.phase == BUILT && MAY_FETCH -> fetch_hash(0); fetch_hash(1); R.covered = R.covered | B.range }
  od
}

proctype run_builder(byte b) {
  do
  :: d_step { B.phase == RUNNING -> B.phase = BUILT }
  :: d_step { B.phase == BUILT && !LACKS(0, B.range) && !LACKS(1, B.range) -> clear_builder() }
  :: d_step { fault_count < FAULTS && B.phase != IDLE -> fault_count++; clear_builder() }
  :: d_step { fault_count < FAULTS && B.phase == RUNNING && builder[1 - b].phase != STALLED -> fault_count++; B.phase = STALLED }
  od
}

proctype run_replica(byte r) {
  do
  :: d_step {
       R.phase == COLLECTING && R.covered == 3 ->
       R.phase = REPLAYING;
#ifdef NO_LOWEST_START
       R.live.applied = (SEQ_NO(R.live.mark[0]) > SEQ_NO(R.live.mark[1]) -> SEQ_NO(R.live.mark[0]) : SEQ_NO(R.live.mark[1]));
#else
       R.live.applied = (SEQ_NO(R.live.mark[0]) < SEQ_NO(R.live.mark[1]) -> SEQ_NO(R.live.mark[0]) : SEQ_NO(R.live.mark[1]));
#endif
       copy_shard(R.live, R.stored)
     }
  :: d_step {
       R.phase == REPLAYING && R.live.applied < head ->
       R.live.applied++;
       if
#ifndef NO_FILTER
       :: R.live.applied <= SEQ_NO(R.live.mark[log_hash[R.live.applied]])
#endif
       :: else ->
          assert(SEQ_NO(R.live.document[log_hash[R.live.applied]]) <= R.live.applied);
          R.live.document[log_hash[R.live.applied]] = RECORD(R.live.applied)
       fi
     }
  :: d_step {
       R.phase == REPLAYING && R.stored.applied < R.live.applied ->
       copy_shard(R.live, R.stored);
#ifdef NO_DURABLE_MARKS
       R.stored.mark[0] = 0; R.stored.mark[1] = 0
#endif
     }
  :: d_step { R.phase == REPLAYING && HAS_LOST_MARK -> clear_replica(r) }
  :: d_step {
       R.phase == REPLAYING && HAS_PASSED_MARKS && !HAS_LOST_MARK ->
       assert(!R.duplicated && R.live.document[0] == STATE(0, R.live.applied) && R.live.document[1] == STATE(1, R.live.applied));
       clear_replica(r); R.phase = EXACT
     }
  :: d_step { fault_count < FAULTS && R.phase == REPLAYING -> fault_count++; copy_shard(R.stored, R.live) }
  :: d_step { fault_count < FAULTS && R.phase != STOPPED -> fault_count++; clear_replica(r) }
  :: d_step { fault_count < FAULTS && R.phase != STOPPED -> fault_count++; clear_replica(r); R.phase = STOPPED }
  od
}

/* A replica that has applied the lost record is discarded, by the check that every replica has. */
inline discard_if_past_head(index) {
  if :: replica[index].phase == REPLAYING && replica[index].live.applied > head -> clear_replica(index) :: else fi
}

proctype run_home() {
  do
  :: d_step { head < N -> head++; log_hash[head] = 0; log_epoch[head] = epoch }
  :: d_step { head < N -> head++; log_hash[head] = 1; log_epoch[head] = epoch }
  :: d_step {
       fault_count < FAULTS && head > 0 ->
       fault_count++; epoch++; log_hash[head] = 0; log_epoch[head] = 0; head--;
       discard_if_past_head(0); discard_if_past_head(1)
     }
  od
}

init {
  atomic {
    run run_home(); run run_builder(0); run run_builder(1); run run_replica(0); run pair(0, 0); run pair(1, 0);
#if REPLICAS == 2
    run run_replica(1); run pair(0, 1); run pair(1, 1)
#else
    replica[1].phase = STOPPED
#endif
  }
  timeout;
  assert((replica[0].phase == EXACT || replica[0].phase == STOPPED) && (replica[1].phase == EXACT || replica[1].phase == STOPPED))
}
