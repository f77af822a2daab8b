#!/usr/bin/env bash
# Usage: feed.sh INDEX_URL [CURL_OPTION...]
# Sends the outbox of schema.sql to an index with [allow_recreate: true], and exits once the outbox is empty.
# A row is removed only after its response. External versions make repeated and reordered rows harmless, so after
# any failure, run it again. The variables PGHOST, PGDATABASE and PGUSER select the database.
set -euo pipefail
index_url=$1
shift
export PGCLIENTENCODING=UTF8
max_batch_bytes=5000000
# Ends a request on a connection that was cut silently. A CURL_OPTION --max-time overrides it.
request_timeout_seconds=120

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1 "$@"; }

# The first line has the versions of the batch, and the others are its bulk request. It has at least one row, if any exists.
read_batch() {
  run_sql --set max_batch_bytes="$max_batch_bytes" <<'SQL'
WITH RECURSIVE outbox AS NOT MATERIALIZED (
    SELECT version, concat_ws(E'\n',
        jsonb_build_object(CASE WHEN document IS NULL THEN 'delete' ELSE 'index' END,
            jsonb_build_object('_id', listing_id::text, 'version', version, 'version_type', 'external')),
        document) AS lines
    FROM listing_outbox
), batch AS (
    (SELECT *, 1 AS row_count, octet_length(lines) AS byte_count FROM outbox ORDER BY version LIMIT 1)
    UNION ALL
    SELECT next.*, row_count + 1, byte_count + octet_length(next.lines)
    FROM batch, LATERAL (SELECT * FROM outbox WHERE version > batch.version ORDER BY version LIMIT 1) AS next
    WHERE row_count < 5000 AND byte_count + octet_length(next.lines) <= :max_batch_bytes
)
SELECT string_agg(version::text, ',' ORDER BY version) || E'\n' || string_agg(lines, E'\n' ORDER BY version) FROM batch
SQL
}

# Applies $1, which has a version, a status and any error per line. Prints each temporary error, whose row stays, and each rejected row.
# Status 409 means that the index has this version or a later one. A delete with the result not_found has no error.
save_results() {
  run_sql --single-transaction --file - <<SQL
CREATE TEMPORARY TABLE results (version bigint, status integer, error text);
COPY results FROM STDIN (NULL '');
$1
\.
DELETE FROM results WHERE error IS NOT NULL AND status NOT IN (400, 409, 410, 413) RETURNING 'temporary', error;
WITH removed AS (DELETE FROM listing_outbox WHERE version = ANY (ARRAY(SELECT version FROM results)) RETURNING *)
INSERT INTO listing_rejections
SELECT removed.*, error FROM removed JOIN results USING (version) WHERE error IS NOT NULL AND status <> 409
RETURNING 'rejected', listing_id, reason;
SQL
}

while true; do
  batch=$(read_batch)
  [[ -n $batch ]] || exit 0
  read -r versions <<<"$batch"

  # The last three characters are the status.
  response=$(tail -n +2 <<<"$batch" |
    curl --silent --show-error --max-time "$request_timeout_seconds" --write-out '%{http_code}' "$@" "$index_url/_bulk" \
      --header 'Content-Type: application/x-ndjson' --data-binary @-)
  status=${response: -3}
  if [[ $status == 413 && $versions == *,* ]]; then
    max_batch_bytes=$((max_batch_bytes / 2))
    continue
  elif [[ $status == 413 ]]; then
    results=$versions$'\t413\tthe row exceeds the limit of a request'
  elif [[ $status == 200 ]]; then
    results=$(jq --null-input --raw-output --arg versions "$versions" '
      [($versions | split(",")), [input.items[][]]] | transpose[]
      | [.[0], (.[1].status // error("the response lacks an item")), (.[1].error | if . then tojson else . end)] | @tsv' \
      <<<"${response:0:-3}")
  else
    echo "The batch stays in the outbox. Its request got status $status: ${response:0:-3}" >&2
    exit 1
  fi
  errors=$(save_results "$results")
  grep '^rejected' <<<"$errors" >&2 || true
  if [[ $errors == temporary* ]]; then
    echo "Some rows stay in the outbox. The first error: ${errors%%$'\n'*}" >&2
    exit 1
  fi
done
