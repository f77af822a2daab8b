# 215. `html_strip` drops the text after `<styled-text>`

**Found by:** a model that followed a lead of the list, by giving 2,000,000 random fragments to the filters of Lucene 10.3.2, which OpenSearch has, and 10.6.0.

**How it showed:** No word after `<styled-text>` or `<scripture>` was searchable.

**Cause:** Lucene 10.6 behaves as if a tag's name needed no white space before its attributes, so it reads those tags as `<style>` and `<script>`. That is
inferred from its output: we could not obtain its sources.

**Fix:** In indexing version 3, a preceding filter removes the first letter of such a tag, outside CDATA sections. Offsets are unchanged.

The other 149,000 differing fragments have a tag name with punctuation, such as `<ann@example.com>`. Lucene 10.6 removes it, as a browser does, and
`docs/compatibility.md` lists that. Of the rest, 15 still differ: 4 with misplaced quotes, and 11 with `<![CDATA[` inside other markup.

**Tests:** `IndexingVersionTest.keepsTheTextAfterAnUnknownTagInVersion3`; the script `search_html_strip_drops_text`.

**Cost:** One more pass over such a text; not measured. A generation of an earlier version needs a rebuild, and so does one from a rolling upgrade.

**Tried in vain:** Replacing the letter everywhere. The comparison then found 476 differences, of which the 25 shortest were changed words in CDATA sections.
