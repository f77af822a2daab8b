-- Needs PostgreSQL 14 or later.
-- Each change of a listing adds a row to an outbox, in the same transaction. feed.sh sends the rows to Tidemark.
CREATE TABLE IF NOT EXISTS listings (
    id bigint PRIMARY KEY,
    title text NOT NULL,
    price integer NOT NULL,
    status text NOT NULL DEFAULT 'active'
);

-- The version of a row is its external version. A null document is a delete.
CREATE TABLE IF NOT EXISTS listing_outbox (
    version bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    listing_id bigint NOT NULL,
    document jsonb
);

-- feed.sh moves a row of the outbox here if repeating it cannot succeed.
CREATE TABLE IF NOT EXISTS listing_rejections (LIKE listing_outbox, reason text NOT NULL);

-- Unless the search path names pg_temp, a caller's temporary table of the same name hides listings from the function.
DO $$ BEGIN PERFORM set_config('search_path', current_setting('search_path') || ', pg_temp', false); END $$;

-- It runs after the change, while the transaction has the lock of the listing, so each id's versions rise in commit order.
-- It reads the table instead of NEW, because the triggers of a nested statement run before those of the outer one.
-- Under REPEATABLE READ, the row lock raises a serialization failure if the snapshot has a deleted row of that id.
-- It runs as its owner, because that lock needs the UPDATE privilege, and a row that a policy hides would count as deleted.
CREATE OR REPLACE FUNCTION record_listing_change() RETURNS trigger LANGUAGE plpgsql
    SECURITY DEFINER SET search_path FROM CURRENT SET row_security = off AS $$
BEGIN
    INSERT INTO listing_outbox (listing_id, document)
    SELECT changed.id, (
        SELECT CASE WHEN status = 'active' THEN jsonb_build_object('title', title, 'price', price) END
        FROM listings WHERE listings.id = changed.id FOR KEY SHARE)
    FROM (SELECT OLD.id UNION SELECT NEW.id) AS changed (id)
    WHERE changed.id IS NOT NULL;
    RETURN NULL;
END $$;

REVOKE EXECUTE ON FUNCTION record_listing_change() FROM PUBLIC;

CREATE OR REPLACE TRIGGER record_listing_change AFTER INSERT OR UPDATE OR DELETE ON listings
    FOR EACH ROW EXECUTE FUNCTION record_listing_change();
