# 167. `load` rejected an exported document that was relisted under a temporary setting

**Found by** an independent model tester of the operator's tools, from a lead.

**How it showed.** An id was created again while `allow_recreate` was briefly on. After a restore, its row got 410 at every load.

**Cause.** Home judged the row by the final setting, although it had already confirmed that write under an earlier one.

**Fix.** The rows of an export carry `allow_recreate`, which needs the role `admin`. The version and `if_max_seq_no` still apply, so a delete at the
recovered home wins.

**Tests.** `BackupIT`; the scripts `operator_load_rejects_relisted_id` and `operator_load_after_later_changes`.

**Cost.** One optional component in a write's condition.

**Considered in vain.** Turning the setting on during the load would let other writers revive deleted ids.
