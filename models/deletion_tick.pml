/*
 * Which tick the read point may take for the deletion of an index alone (CandidateSelector). Another index cuts over to a lost shard.
 *
 * The log has N catalogs after the point, each with the ticks 2c and 2c + 1. The deletion and the cutover are in any of them, as after a
 * re-seed also in the same one, and the cutover may lie beyond the log. A relay has skipped one gap of any size, and so lacks its catalogs,
 * except the last. Of the remaining ticks, it knows the newest, and any that a replica holds.
 *
 * Checked: the point passes the cutover only if it precedes the deletion. Without a gap, it then reaches the deletion, as it always
 * does without a cutover.
 *
 * Each flag replaces the rule that a known catalog must have both the cutover and the index:
 *   FIRST_KNOWN_TICK     the first known tick after the deletion may pass the cutover
 *   TICK_AFTER_CATALOG   the first tick of any catalog may
 *   NEVER_PASS           no tick may
 */
#define N 4

byte deletion, cutover, gap_start, gap_end, c, tick;
bool has_evidence;

#define IS_KNOWN(catalog) ((catalog) < gap_start || (catalog) >= gap_end)
#if defined(FIRST_KNOWN_TICK)
#define MAY_PASS true
#elif defined(TICK_AFTER_CATALOG)
#define MAY_PASS (tick % 2 == 0)
#elif defined(NEVER_PASS)
#define MAY_PASS false
#else
#define MAY_PASS has_evidence
#endif

init {
  select(deletion : 1 .. N); select(cutover : 1 .. N + 1);
  select(gap_start : 1 .. N); select(gap_end : gap_start .. N);
  for (tick : 2 .. 2 * N + 1) {
    c = tick / 2;
    if
    :: IS_KNOWN(c) && c >= deletion && (c < cutover || MAY_PASS) ->
       assert(c < cutover || cutover < deletion);
       goto done
    :: !IS_KNOWN(c) || c < deletion || (c >= cutover && !MAY_PASS)
    :: tick < 2 * N + 1  /* no replica holds it */
    fi;
    has_evidence = has_evidence || (IS_KNOWN(c) && c >= cutover && c < deletion)
  }
  assert(cutover <= N && (cutover >= deletion || gap_start < gap_end));
done:
  skip
}
