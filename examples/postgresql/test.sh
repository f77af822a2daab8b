#!/usr/bin/env bash
# Usage: pg_virtualenv -t ./test.sh URL LISTING_COUNT
# Tests feed.sh on an empty database. After each step, the index must equal the active listings.
set -euo pipefail
cd "$(dirname "$0")"
listing_count=$2
index_url=$1/postgresql-$listing_count

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1 "$@"; }
send_request() { curl --silent --show-error --fail-with-body --header 'Content-Type: application/json' "$@"; }

list_documents() {
  local last_seq_no=0 page
  while page=$(send_request "$index_url/_search" -d '{"size": 10000, "sort": "_seq_no", "search_after": ['"$last_seq_no"']}') &&
    last_seq_no=$(jq --exit-status '.hits.hits[-1].sort[0]' <<<"$page"); do
    jq --raw-output '.hits.hits[] | "\(._id)|\(._source.title)|\(._source.price)"' <<<"$page"
  done
}

check_feed() {
  local row_count start_millis elapsed_millis
  row_count=$(run_sql -c 'SELECT count(*) FROM listing_outbox')
  start_millis=$(date +%s%3N)
  ./feed.sh "$index_url"
  elapsed_millis=$(($(date +%s%3N) - start_millis))
  send_request -X POST "$index_url/_refresh" >/dev/null
  diff <(run_sql -c "SELECT id, title, price FROM listings WHERE status = 'active'" | sort) <(list_documents | sort)
  echo "$1: $row_count changes, $(send_request "$index_url/_count" | jq .count) documents ($elapsed_millis ms)"
}

send_request -X PUT "$index_url" >/dev/null -d '{"settings": {"allow_recreate": true},
  "mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "integer"}}}}'
run_sql -f schema.sql -f - <<'SQL'
CREATE TABLE sent_rows (LIKE listing_outbox);
CREATE FUNCTION keep_sent_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO sent_rows VALUES (OLD.*); RETURN NULL; END $$;
CREATE TRIGGER keep_sent_row AFTER DELETE ON listing_outbox FOR EACH ROW EXECUTE FUNCTION keep_sent_row();
SQL

run_sql <<<"INSERT INTO listings SELECT id, 'Oak \"table\" \\ é ' || id, 50 FROM generate_series(1, $listing_count) AS id"
check_feed Listed

run_sql <<'SQL'
UPDATE listings SET price = 40 WHERE id % 4 = 1;
UPDATE listings SET status = 'sold' WHERE id % 4 = 2;
DELETE FROM listings WHERE id % 4 = 3;
SQL
check_feed 'Repriced and sold'

run_sql <<SQL
UPDATE listings SET status = 'active', price = 30 WHERE id % 8 = 2;
INSERT INTO listings SELECT id, 'Lamp', 20 FROM generate_series(3, $listing_count, 8) AS id;
SQL
if ./feed.sh "$index_url-missing" 2>/dev/null; then
  echo "feed.sh succeeded without an index" >&2
  exit 1
fi
check_feed 'Relisted after a failed run'

run_sql <<'SQL' >/dev/null
CREATE FUNCTION sell_listing(listing_id bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE listings SET status = 'sold' WHERE id = listing_id $$;
INSERT INTO listings VALUES (-1, 'Chair', 50), (-2, 'Desk', 50);
UPDATE listings SET id = -3 WHERE id = -2;
WITH repriced AS (UPDATE listings SET price = 40 WHERE id < 0 RETURNING id) SELECT sell_listing(id) FROM repriced;
SQL
check_feed 'Repriced and sold in one statement'

# The rows are sold again below, so that the later steps have the same documents.
run_sql <<'SQL'
CREATE ROLE importer;
CREATE ROLE seller;
GRANT SELECT, INSERT ON listings TO importer;
GRANT SELECT, UPDATE ON listings TO seller;
SET ROLE importer;
INSERT INTO listings VALUES (-4, 'Shelf', 50, 'active'), (-5, 'Stool', 50, 'draft');
RESET ROLE;
ALTER TABLE listings ENABLE ROW LEVEL SECURITY;
CREATE POLICY read_all ON listings FOR SELECT USING (true);
CREATE POLICY edit_drafts ON listings FOR UPDATE USING (status = 'draft') WITH CHECK (true);
SET ROLE seller;
UPDATE listings SET status = 'active' WHERE id = -5;
SQL
check_feed 'Listed by roles with few privileges'

run_sql <<'SQL'
CREATE TEMPORARY TABLE listings AS SELECT * FROM public.listings;
UPDATE public.listings SET status = 'sold' WHERE id IN (-4, -5);
SQL
check_feed 'Sold beside a temporary table of the same name'

run_sql <<<'INSERT INTO listing_outbox OVERRIDING SYSTEM VALUE SELECT * FROM sent_rows WHERE document IS NOT NULL AND version <= '"$listing_count"
check_feed 'Replayed the first versions'

run_sql <<<'INSERT INTO listing_outbox OVERRIDING SYSTEM VALUE SELECT DISTINCT * FROM sent_rows WHERE document IS NULL'
check_feed 'Replayed the sales'

run_sql <<<'INSERT INTO listing_outbox OVERRIDING SYSTEM VALUE SELECT DISTINCT * FROM sent_rows'
check_feed 'Replayed everything'

# The titles exceed the limits of a document and of a batch.
run_sql <<'SQL'
UPDATE listings SET title = repeat('word ', 220000) WHERE id = 1;
UPDATE listings SET title = repeat('word ', 1100000) WHERE id = 1;
UPDATE listings SET title = 'Brass lamp' WHERE id = 1;
UPDATE listings SET status = 'sold' WHERE id = 4;
SQL
check_feed 'Corrected after rejected rows'
diff <(echo '2|0') <(run_sql -c "SELECT count(*), (SELECT count(*) FROM listing_outbox) FROM listing_rejections WHERE reason <> ''")
