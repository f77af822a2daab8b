# Reproduction scripts that Java tests replace

CI ran 12 of about 300 [reproduction scripts](internals/reproductions.md), so the others could break unnoticed. A script was deleted if, for each of its cases, a Java test in CI has the same trigger and asserts the same outcome.
That was judged by reading both; no fix was reverted to see the test fail again. Most of these tests run the responsible module in one JVM, where the script used a cluster.

A script stays if it needs root or a fault on real processes, measures a real heap or elapsed time, belongs to an open bug, or has a case that no Java test has. Git has the deleted ones.

| script | Java test and methods |
| --- | --- |
| `clients_load_alters_codes_and_ids` | `DocumentReaderTest`: `keepsCodesThatLookLikeExponents`, `prefersTheExactNameOfTheIdField`, `rejectsAnIdOrVersionThatTheSampledRowsLack`, `stopsAtATimeSlot` |
| `clients_load_alters_values` | `DocumentReaderTest`: `keepsALeadingZeroAfterTheSampledRows`, `takesNeitherATimeRangeNorASerialNumberForAnOffset`, `roundsNoIntegerBeyond64Bits` |
| `clients_load_guesses_ambiguous_table` | `DocumentReaderTest`: `stopsIfATableBelowTitlesMayBeOneColumnOfLists`, `stopsIfTwoQuotesMayEncloseRows` |
| `clients_load_merges_ids_and_misreads_delimiter` | `DocumentReaderTest`: `keepsIdsThatLookLikeOneNumberDistinct`, `takesNoListInACellForColumns` |
| `clients_load_misreads_dates` | `DocumentReaderTest`: `rejectsADateThatOnlyAContradictingFormatReads`, `appliesTheDateFormatToJsonValuesThatTheServerWouldMisread` |
| `clients_load_reads_hour_range_as_offset` | `DocumentReaderTest`: `stopsAtATimeSlot` |
| `clients_load_replaces_and_drops_currency` | `ToolCommandsIT`: `loadReplacesOnlyLoadedDocumentsAndContinuesPastADeletedId`; `DocumentReaderTest`: `acceptsOneCurrencyInAField` |
| `clients_load_wrong_delimiter` | `DocumentReaderTest`: `reportsAStrayQuoteInsteadOfChoosingAnotherDelimiter`, `choosesTheDelimiterOfTheHeaderDespiteShortRows`, `ignoresADelimiterInsideMultiLineCells`, `keepsTheRowsBetweenStrayQuotesOfTabSeparatedText` |
| `core_delete_by_query_hides_conflicts` | `DeleteByQueryTest`: `reportsAConflictForAMatchThatChangesBeforeItsPage` |
| `rebuild_delete_by_query_ignores_widened_field` | `AddedFieldTest`: `refusesADeletionThatMissesNewValuesOfAnExistingField` |
| `rebuild_delete_by_query_ignores_widened_type` | `AddedFieldTest`: `refusesADeletionThatMissesTheValuesOfAWiderType` |
| `rebuild_drops_values_unconfirmed` | `MappingChangesTest`: `findsFieldsThatAreNoLongerIndexed`; `RebuildTest`: `refusesDroppedAndRetypedFieldsUnlessEachIsConfirmed` |
| `recheck_float_sort_paging` | `SortValuesTest`: `pagesThroughEveryDocumentOfARunOfEqualValues` |
| `recheck_load_date_order_and_headers` | `DocumentReaderTest`: `appliesTheDateOrderToDottedDates`, `stopsAtADateFormatThatLeavesTheTimeOpen`, `dropsTheDotsOfAnAbbreviatedColumnAndNamesOtherInvalidFields`, `takesTheIdOfAnIntegerFieldFromItsValue` |
| `search_date_range_numeric_bounds` | `AggregationParametersTest`: `readsANumericBoundOfADateRangeInTheFormatOfTheField`, `acceptsAFractionAsTheMissingValueOfAnInteger`, `continuesTheLastBucketAfterTheClocksGoBack`; `ScrollTest`: `returnsTopHitsAndSuggestionsWithTheFirstPageAndNoUnrequestedSortValues`; `ReplicaScoresTest`: `countsAKeywordWithNormsAndFrequenciesAsOneToken` |
| `search_excluded_point_drops_highlights` | `SearchParametersTest`: `highlightsADocumentWhosePointTheMappingPartlyExcludes` |
| `search_geohash_box_omits_matches` | `SearchParametersTest`: `matchesAsOpenSearchDoes` |
| `search_missing_and_max_docs_differ` | `SortValuesTest`: `readsAQuotedMissingDateAsMilliseconds`; `DeleteByQueryTest`: `refusesTwoDifferentLimits` |
| `security_read_key_sees_excluded_fields` | `ReadRoutesTest`: `returnsExcludedFieldsOnlyToAnAdmin` |

## Second reading

An independent model, which wrote none of the tests, read 32 scripts that were proposed for deletion, and their tests. It found the tests of the 19 above as strict.
Each has the script's triggers, and observes the code that had the bug. What the script ran besides, such as the exit code of `load` after a rejected row, does not depend on the trigger.

The other 13 stay, because their tests are weaker:

| script | Java test | what the test lacks |
| --- | --- | --- |
| `history_rebuild_refuses_null_sort` | `LayoutsTest` | It calls the parser. No Java test sends a null index setting through the gateway to home. |
| `rebuild_aborted_rebuild_loses_strict_rollback` | `InterruptedRebuildTest` | It edits a catalog in memory, with no cut, no heal and no reports of regions after them. |
| `rebuild_date_field_loses_template_copy` | `MappingChangesTest` | It compares two mappings. The script sends `PUT _mapping`, which can also add a field without a rebuild, and then searches. |
| `rebuild_put_mapping_hides_failure` | `GatewayRoleTest` | It supplies the failed rebuild and its error text. The script requires a real rebuild to fail, and to name the document. |
| `search_aggregation_cache_counts_deleted` | `DeletedDocumentsTest` | It has one bucket, and one search after the delete. The script requires the deleted document's bucket to disappear, in 20 searches. |
| `search_collapse_exceeds_limits` | `TopHitsTest` | It sorts by `_doc`, collapses on a `long`, and never fills its page. The script sorts by a date, collapses on a keyword, and fills three pages from over seven times the bytes. |
| `search_delete_by_query_advances_now` | `DeleteByQueryTest` | It compares the times in the shard requests of `match_all`. No query of it contains `now`. |
| `search_exists_ignores_unmapped_fields` | `UnmappedFieldCheckTest` | It searches one shard, in indexing versions 2 and 3. The script sends `_count` and `_delete_by_query` to an index of the current version, 4. |
| `search_geo_query_ignores_unmapped_field` | `DynamicMappingTest` | It has no `geo_point` template, no document with the field, and no `_delete_by_query`. |
| `search_mapping_format_prefix` | `IndexingVersionTest` | It covers indexing versions 2 and 3, but not the current one. |
| `search_min_score_fails_on_deleted` | `DeletedDocumentsTest` | It only deletes. The script also replaces a negative value, which is now an attribute update. |
| `search_paging_omits_missing_values` | `SortValuesTest` | Its fixture forces every access path, so `HitSelector` can page through an ordered copy. The script pages through a new index, which starts without one. |
| `security_pattern_error_quotes_hidden_keys` | `UnmappedFieldCheckTest` | It checks a shard's exception, in indexing versions 2 and 3. The script checks the whole response to a `read` key, in the current version. |
