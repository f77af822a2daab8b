# 212. A rollback exposes hidden fields unconfirmed

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** A rebuild with `keep_previous` added `_source.excludes: [seller_email]`, and only then was the field written. After
`--rollback`, every get returned it.

**Cause:** The confirmation of [185](185-rebuild-exposes-hidden-fields.md) applied only to the start of a rebuild.

**Fix:** `RollbackCheck` compares the two filters for both kinds of rollback, which then need `confirm_field_changes=_source`.

**Tests:** `RebuildTest.requiresAConfirmationForARollbackThatExposesHiddenFields`; the script `security_rollback_exposes_hidden_fields`, also with `--region`.

**Cost:** One more component in two messages. A gateway of 0.2.0 cannot confirm such a rollback, and a leader of 0.2.0 does not ask.

**Rejected:** Confirming every breaking change of a rollback. Dropping the fields that the rebuild added is its purpose.
