-- Each change of a listing adds a row to an outbox, in the same transaction. feed.sh sends the rows to Tidemark.
CREATE TABLE listings (
    id bigint PRIMARY KEY,
    title text NOT NULL,
    price integer NOT NULL,
    status text NOT NULL DEFAULT 'active'
);

-- The version of a row is its external version. A null document is a delete.
CREATE TABLE listing_outbox (
    version bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    listing_id bigint NOT NULL,
    document jsonb
);

-- It runs after the change, while the transaction has the lock of the listing, so each id's versions rise in commit order.
CREATE FUNCTION record_listing_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP = 'DELETE' OR OLD.id <> NEW.id THEN
        INSERT INTO listing_outbox (listing_id) VALUES (OLD.id);
    END IF;
    IF TG_OP <> 'DELETE' THEN
        INSERT INTO listing_outbox (listing_id, document) VALUES (
            NEW.id,
            CASE WHEN NEW.status = 'active' THEN jsonb_build_object('title', NEW.title, 'price', NEW.price) END);
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER record_listing_change AFTER INSERT OR UPDATE OR DELETE ON listings
    FOR EACH ROW EXECUTE FUNCTION record_listing_change();
