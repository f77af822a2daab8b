# ICU analysis, paths and compounds

2027-01-09. **Decision:** the ICU components, `path_hierarchy` and `dictionary_decompounder` are Lucene's, under OpenSearch's names. They need the cluster version 0.4, but no new indexing version, because no earlier definition could name them.

## Not done: Japanese, Polish and Ukrainian

The build could not resolve `lucene-analysis-kuromoji`, `-stempel` and `-morfologik` 10.6.0, so those types get 400. [LanguageModules.java.txt](icu-analysis/LanguageModules.java.txt) is a draft of all four modules that was never compiled.
Their dictionaries would also need notices in `licenses/`. The jar of ICU4J 77.1 has no licence text, so `licenses/icu4j.txt` is the one of ICU 78.3.

## Limits

**A wrong guess:** that ICU's work is linear in the text. These are the times to validate one document of up to 1 MB, once each on a busy machine.

| analyzer | text | first version | with the charge |
| --- | --- | --- | --- |
| `icu_analyzer` | 500,000 combining marks in a row | over 6 s | 400 after 0.08 s |
| `icu_analyzer` | 30,000 of them | 0.8 s | 400 after 0.02 s |
| `icu_analyzer` | Latin or Japanese words | 0.9 to 2.2 s | 0.9 to 1.0 s, accepted |
| `icu_transform` to Latin | Japanese words | over 6 s | 400 after 1.5 s |

The character filter now charges the square of each run of marks, so home analyzes every text of such a field, as for `html_strip`. A transform charges 512 steps for each character, which admits some 30,000 words in a document.
U+FDFA normalizes to 33 bytes, beyond the 8 that `TextMapping` assumed of any filter, so a filter now declares its growth.

## The comparison

The installed OpenSearch has no ICU plugin, so `icu_analyzer` is compared with Lucene's factories on generated texts, and was not timed beside it. The other two are in `SimilarItemsComparison`: 100 searches and 100 texts on 5 seeds, without a difference after these changes:

| difference | result |
| --- | --- |
| Lucene's factory drops overlapping parts by default. **A wrong guess** was that OpenSearch never does; it does under `only_longest_match`. | Fixed |
| Lucene 10.6 gives a part the token type `subword`. | The comparison omits types. |
