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

The tests of the other 13 were weaker. Ten have since been [ported](#ports-to-one-cluster), and three stay:

| script | Java test | what the test lacks |
| --- | --- | --- |
| `rebuild_aborted_rebuild_loses_strict_rollback` | `InterruptedRebuildTest` | It edits a catalog in memory, with no cut, no heal and no reports of regions after them. |
| `rebuild_date_field_loses_template_copy` | `MappingChangesTest` | It compares two mappings. The script sends `PUT _mapping`, which can also add a field without a rebuild, and then searches. |
| `rebuild_put_mapping_hides_failure` | `GatewayRoleTest` | It supplies the failed rebuild and its error text. The script requires a real rebuild to fail, and to name the document. |

## Ports to one cluster

2027-01-10. The second reading showed that a fixture in one JVM tends to lose a part of the trigger. So these scripts were ported request by request to `ApiRegressionIT`, whose `*Cases` classes share one secure cluster of real processes.
CI ran six of them, each on a cluster of its own. It now runs all. The last two rows are existing tests with the same trigger.

- Where a script accepted either status 400 or a right answer, its port demands the one that the product gives.
- Five scripts asked OpenSearch for the expected result. Their ports have it as a constant, from the bug's entry or from the rules of the case.
- The ports have no `--control`, and none was run against a build that has its bug. A second reader [has compared them](test-changes.md#a-second-reading-of-the-changes-since-050).

| script | Java test and method |
| --- | --- |
| `changes_command_alters_unpaired_surrogate` | `ChangeFeedIT`: `printsDocumentsAndResumesAtTheCursorFile` |
| `clients_java_and_node_calls_refused` | `SearchCases`: `acceptsFloatingPointBoundsSeveralAliasesAndAWatermarkOfAScroll` |
| `clients_source_with_byte_order_mark` | `WriteCases`: `savesSourcesThatStartWithAByteOrderMark` |
| `history_rebuild_refuses_null_sort` | `WriteCases`: `removesTheSortOfAnIndexForNullSettings` |
| `rebuild_unconfirmed_field_changes` | `WriteCases`: `refusesUnconfirmedChangesThatEmptyAField` |
| `search_aggregation_cache_counts_deleted` | `FlushedSegmentCases`: `omitsADeletedDocumentFromACachedAggregation` |
| `search_cache_drops_best_phrase_hits` | `FlushedSegmentCases`: `returnsTheBestPhraseHitsOnceTheirFieldIsCached` |
| `search_collapse_exceeds_limits` | `SearchCases`: `collapsesLongRunsIntoASmallPage` |
| `search_delete_by_query_advances_now` | `WriteCases`: `evaluatesNowOnceForAllPagesOfADeleteByQuery` |
| `search_delete_by_query_deletes_non_matches` | `WriteCases`: `deletesByQueryOnlyWhatMatchedAtItsStart` |
| `search_exists_ignores_unmapped_fields` | `WriteCases`: `refusesAQueryThatWouldSkipAnUnmappedField` |
| `search_geo_query_ignores_unmapped_field` | `WriteCases`: `refusesAGeoQueryThatWouldIgnoreAFieldOfATemplate` |
| `search_html_strip_drops_text` | `SearchCases`: `keepsTheTextAfterATagThatStartsLikeStyleOrScript` |
| `search_mapping_format_prefix` | `WriteCases`: `acceptsTheVersionPrefixOfADateFormat` |
| `search_min_score_fails_on_deleted` | `FlushedSegmentCases`: `scoresNoDeletedOrReplacedDocumentUnderMinScore` |
| `search_nested_ignores_strict` | `WriteCases`: `refusesScalarsAndUnknownFieldsInAStrictNestedField` |
| `search_paging_omits_missing_values` | `FlushedSegmentCases`: `pagesThroughTheDocumentsWithoutASortValue` |
| `search_parameter_differences` | `SearchCases`: `answersEquivalentParametersAlike` |
| `search_range_bucket_rounds_long_bounds` | `SearchCases`: `countsInARangeBucketWhatTheRangeQueryMatches` |
| `search_rare_names_and_parameters_differ` | `SearchCases`: `refusesRareSearchesThatItCannotAnswerAsOpenSearchDoes` |
| `search_repeated_hour_and_filter_path_differ` | `SearchCases`: `readsARepeatedLocalTimeAtOffsetZeroAndOmitsAFilteredEmptyArray` |
| `search_synonym_rules_differ` | `SearchCases`: `parsesSynonymRulesAsOpenSearchDoes` |
| `search_top_hits_fractional_missing` | `SearchCases`: `givesTopHitsTheDocumentsOfItsBucketWithAFractionalMissingValue` |
| `search_valid_requests_refused` | `SearchCases`: `answersUnusualRequestsAndRefusesDeepPatterns` |
| `security_highlight_returns_excluded_fields` | `HiddenFieldCases`: `highlightsNoHiddenField` |
| `security_pattern_error_quotes_hidden_keys` | `HiddenFieldCases`: `quotesNoKeyOfAHiddenObjectInTheErrorOfAFieldPattern` |
| `security_preview_returns_excluded_fields` | `HiddenFieldCases`: `hidesANewlyHiddenFieldInAPreviewOfTheRetainedGeneration` |
| `security_preview_returns_unindexed_values` | `HiddenFieldCases`: `hidesTheValuesThatOnlyTheRetainedGenerationIndexes` |
| `security_rebuild_error_quotes_excluded_field` | `HiddenFieldCases`: `quotesNoHiddenValueInTheErrorOfARebuild` |
| `security_rebuild_exposes_hidden_fields` | `HiddenFieldCases`: `exposesAHiddenFieldOnlyAfterAConfirmedRebuild` |
| `writes_gzip_bulk_drops_later_member` | `HttpServerTest`: `decompressesEveryGzipMemberOrRefusesTheBody` |
| `writes_repeated_parameter_ends_leaders` | `WriteCases`: `refusesAScriptThatRepeatsALargeParameter` |
| `writes_replay_fails_beside_unrelated_dotted_key` | `WriteCases`: `keepsASaleAfterAReplayBesideAnUnrelatedDottedKey` |
| `writes_replay_fails_on_dotted_key_of_cleared_parent` | `WriteCases`: `keepsASaleAfterAReplayThatAssignsADottedKeyOfAClearedParent` |

The other `search_`, `clients_`, `security_`, `writes_` and `changes_` scripts stay. They need a fault, a second region, concurrent load, a limit on heap or time, or another program, or they belong to the open bugs of updates with hidden fields.
