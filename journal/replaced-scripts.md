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
| `history_rebuild_refuses_null_sort` | `LayoutsTest`: `removesNullSortSettings` |
| `rebuild_aborted_rebuild_loses_strict_rollback` | `InterruptedRebuildTest`: `enforcesStrictForTheRollbackOfAnInterruptedCanaryUntilItsRelease` |
| `rebuild_date_field_loses_template_copy` | `MappingChangesTest`: `findsTheValuesThatATemplateNoLongerCopies` |
| `rebuild_delete_by_query_ignores_widened_field` | `AddedFieldTest`: `refusesADeletionThatMissesNewValuesOfAnExistingField` |
| `rebuild_delete_by_query_ignores_widened_type` | `AddedFieldTest`: `refusesADeletionThatMissesTheValuesOfAWiderType` |
| `rebuild_drops_values_unconfirmed` | `MappingChangesTest`: `findsFieldsThatAreNoLongerIndexed`; `RebuildTest`: `refusesDroppedAndRetypedFieldsUnlessEachIsConfirmed` |
| `rebuild_put_mapping_hides_failure` | `GatewayRoleTest`: `reportsTheFailedRebuildOfAMappingUpdate` |
| `recheck_float_sort_paging` | `SortValuesTest`: `pagesThroughEveryDocumentOfARunOfEqualValues` |
| `recheck_known_s4_now_advances` | `DeleteByQueryTest`: `evaluatesEveryPageAtTheTimeOfTheFirst` |
| `recheck_load_date_order_and_headers` | `DocumentReaderTest`: `appliesTheDateOrderToDottedDates`, `stopsAtADateFormatThatLeavesTheTimeOpen`, `dropsTheDotsOfAnAbbreviatedColumnAndNamesOtherInvalidFields`, `takesTheIdOfAnIntegerFieldFromItsValue` |
| `search_aggregation_cache_counts_deleted` | `DeletedDocumentsTest`: `subtractsTheLastDocumentOfACrossFieldsTermFromCachedAggregations` |
| `search_collapse_exceeds_limits` | `TopHitsTest`: `collapsesLongRunsWithinTheMemoryOfOneRound` |
| `search_date_range_numeric_bounds` | `AggregationParametersTest`: `readsANumericBoundOfADateRangeInTheFormatOfTheField`, `acceptsAFractionAsTheMissingValueOfAnInteger`, `continuesTheLastBucketAfterTheClocksGoBack`; `ScrollTest`: `returnsTopHitsAndSuggestionsWithTheFirstPageAndNoUnrequestedSortValues`; `ReplicaScoresTest`: `countsAKeywordWithNormsAndFrequenciesAsOneToken` |
| `search_excluded_point_drops_highlights` | `SearchParametersTest`: `highlightsADocumentWhosePointTheMappingPartlyExcludes` |
| `search_exists_ignores_unmapped_fields` | `UnmappedFieldCheckTest`: `refusesAPatternOnceADocumentHasASelectableField` |
| `search_geo_query_ignores_unmapped_field` | `DynamicMappingTest`: `ignoresAnUnmappedGeoFieldOnlyIfItIsAbsent` |
| `search_geohash_box_omits_matches` | `SearchParametersTest`: `matchesAsOpenSearchDoes` |
| `search_mapping_format_prefix` | `IndexingVersionTest`: `stripsThePrefixOfADateFormatInVersion3` |
| `search_min_score_fails_on_deleted` | `DeletedDocumentsTest`: `evaluatesNoFunctionOfADeletedDocumentUnderMinScore` |
| `search_missing_and_max_docs_differ` | `SortValuesTest`: `readsAQuotedMissingDateAsMilliseconds`; `DeleteByQueryTest`: `refusesTwoDifferentLimits` |
| `search_paging_omits_missing_values` | `SortValuesTest`: `pagesThroughEveryDocumentOfARunOfEqualValues` |
| `security_pattern_error_quotes_hidden_keys` | `UnmappedFieldCheckTest`: `revealsNoKeyOfAHiddenObject` |
| `security_read_key_sees_excluded_fields` | `ReadRoutesTest`: `returnsExcludedFieldsOnlyToAnAdmin` |
