#!/usr/bin/env bash
# Usage: feed.sh INDEX_URL [CURL_OPTION...]
# Sends the outbox of schema.sql to an index with [allow_recreate: true], and exits once the outbox is empty.
# A row is removed only after its response. External versions make repeated and reordered rows harmless, so after
# any failure, run it again. The variables PGHOST, PGDATABASE and PGUSER select the database.
set -euo pipefail
index_url=$1
shift
export PGCLIENTENCODING=UTF8

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --set ON_ERROR_STOP=1; }

while true; do
  # The first line has the versions of the batch, and the others are its bulk request.
  batch=$(run_sql <<'SQL'
SELECT string_agg(version::text, ',') || E'\n' || string_agg(concat_ws(E'\n',
    jsonb_build_object(CASE WHEN document IS NULL THEN 'delete' ELSE 'index' END,
        jsonb_build_object('_id', listing_id::text, 'version', version, 'version_type', 'external')),
    document), E'\n')
FROM (SELECT * FROM listing_outbox ORDER BY version LIMIT 5000) AS batch
SQL
  )
  [[ -n $batch ]] || exit 0
  read -r versions <<<"$batch"

  # Status 409 means that the index has this version or a later one. A delete with the result not_found is saved too.
  errors=$(tail -n +2 <<<"$batch" |
    curl --silent --show-error --fail "$@" "$index_url/_bulk" --header 'Content-Type: application/x-ndjson' --data-binary @- |
    jq --null-input --compact-output 'input.items[][] | select(.error and .status != 409)')
  if [[ -n $errors ]]; then
    echo "The batch stays in the outbox. Its first failed item: ${errors%%$'\n'*}" >&2
    exit 1
  fi
  run_sql <<<"DELETE FROM listing_outbox WHERE version IN ($versions)"
done
