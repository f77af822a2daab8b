# 19. A `read` key gets the fields that the mapping excludes

**Found by:** a design review; an independent model tester reproduced it.

**How it showed:** `"_source": {"ignore_mapping": true}` returned `seller_email` to a `read` key. Looking for the same leak
elsewhere showed that `highlight` with `no_match_size` returned it too, also through a `copy_to` target.

**Cause:** The option was added for `export` without a check of the role. Highlights were built from the whole stored source.

**Fix:** The option needs `admin`. The check is where the gateway executes a parsed search or lookup, so it covers
`_msearch`, `_mget`, `top_hits`, `inner_hits` and the body inside a scroll id, which a client can forge. Highlights use the
source as the mapping filters it. Indexed values stay open to queries, aggregations and `docvalue_fields`, as in OpenSearch.

**Tests:** `ReadRoutesTest`; the script `security_read_key_sees_excluded_fields`.

**Cost:** `export` needs an `admin` key. A hit with both highlights and `docvalue_fields` parses its source twice; not
measured.
