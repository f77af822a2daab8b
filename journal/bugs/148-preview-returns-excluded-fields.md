# 148. A `read` key gets excluded fields from a preview

**Found by:** an independent model tester of the fixes of searches.

**How it showed:** After a rebuild had added `_source.excludes`, `_search?generation=1` returned the field, also of new
documents.

**Cause:** A preview applies only the filter of its own generation, which receives every write while it is retained.

**Fix:** A preview needs `admin` unless it keeps every exclusion, and any list of inclusions, of the active generation.

**Tests:** `GenerationPreviewTest`; the script `security_preview_returns_excluded_fields`.

**Cost:** Such a preview gets 403 without `admin`, even if it asks for no source.
