/*
 * The start of a write hold after a rollback of home's disks that no operator has announced (LostWriteDetector).
 *
 * Home's disks may be rolled back twice, each time with or without a loss. A region with lost writes reports them at any time, also after
 * further writes and leaders. The operator ends a hold after the exports, and a relay on an old disk may then report the same loss again.
 * Home accepts no write after the report of a loss that has had no hold, and begins no second hold for a loss.
 *
 * Not modelled: the writes before the report. Home cannot tell that run from a power loss during a cut.
 *
 * Each flag removes one rule:
 *   FIRST_WRITE_ENDS   a report begins a hold only until the first write after the rollback
 *   NO_KNOWN_LOSS      the catalog does not record which loss has had its hold
 */
#ifdef FIRST_WRITE_ENDS
#define DETECTS (!has_written)
#else
#define DETECTS (!has_written || rollback_seq_no > known_loss_seq_no)
#endif
#ifdef NO_KNOWN_LOSS
#define IS_NEW_LOSS true
#else
#define IS_NEW_LOSS (lost_seq_no >= known_loss_seq_no)
#endif

byte clock = 1, rollback_count, rollback_seq_no, known_loss_seq_no, lost_seq_no;
bool has_written, holds;
bool is_reported, has_had_hold;  /* history: of the latest loss */

init {
end:
  do
  :: atomic {
       rollback_count < 2 && !holds ->
       rollback_count++;
       if
       :: clock++; lost_seq_no = clock; is_reported = false; has_had_hold = false
       :: skip
       fi;
       clock++; rollback_seq_no = clock; has_written = false
     }
  :: d_step {
       lost_seq_no > 0 ->
       is_reported = true;
       if
       :: DETECTS && IS_NEW_LOSS && !holds ->
          assert(!has_had_hold);
          clock++; known_loss_seq_no = clock; holds = true; has_had_hold = true
       :: else
       fi
     }
  :: d_step { !holds -> assert(!is_reported || has_had_hold); has_written = true }
  :: holds = false
  od
}
