#!/usr/bin/env python3
"""The trigger of examples/postgresql needs the UPDATE privilege and policy on `listings`, which that of 0.4.0 did not.

It reads the row `FOR KEY SHARE` with the caller's rights. One role may only insert listings; another has a row policy
that lets it edit only drafts, and publishes one. Expected: the outbox has both documents. Got: the insert fails with
"permission denied", and the published listing is recorded as a delete. --control runs both statements as the owner.
"""

from clients_feed_support import start_postgresql
from harness import IS_CONTROL, run_reproduction

SETUP_SQL = """
CREATE ROLE importer; CREATE ROLE seller;
GRANT SELECT, INSERT ON listings TO importer;
GRANT SELECT, UPDATE ON listings TO seller;
GRANT INSERT ON listing_outbox TO importer, seller;
INSERT INTO listings VALUES (2, 'Desk', 50, 'draft');
"""
POLICY_SQL = """
ALTER TABLE listings ENABLE ROW LEVEL SECURITY;
CREATE POLICY read_all ON listings FOR SELECT USING (true);
CREATE POLICY edit_drafts ON listings FOR UPDATE USING (status = 'draft') WITH CHECK (true);
"""


def reproduce() -> list[str]:
    violations = []
    importer, seller = ("NONE", "NONE") if IS_CONTROL else ("importer", "seller")
    with start_postgresql() as server:
        server.run_sql(SETUP_SQL)
        try:
            server.run_sql(f"SET ROLE {importer}; INSERT INTO listings VALUES (1, 'Chair', 50);")
        except RuntimeError as error:
            if "permission denied" not in str(error):
                raise
            violations.append("a role with SELECT and INSERT cannot insert a listing: permission denied")
        server.run_sql(POLICY_SQL + f"SET ROLE {seller}; UPDATE listings SET status = 'active' WHERE id = 2;")
        if server.run_sql("SELECT status FROM listings WHERE id = 2") != "active":
            raise RuntimeError("listing 2 was not published")
        if not server.run_sql("SELECT document FROM listing_outbox WHERE listing_id = 2 ORDER BY version DESC LIMIT 1"):
            violations.append("listing 2 is active, but its last row in the outbox is a delete")
    return violations


run_reproduction(reproduce)
