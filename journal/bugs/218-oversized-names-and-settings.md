# 218. One oversized value blocks a thread, or breaks `GET /_mapping`

**Found by:** a model that reproduced a lead of the list on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A field name of 19 MB took 3.5 s under a timeout of 100 ms. | It was split at each of its dots. | An unmapped name or a pattern has at most 4,096 characters. So have `minimum_should_match` and `flags`, which were split likewise. |
| A cluster setting of 5 MB delayed writes by 2.6 s. | The leader parses it on its event loop. | The gateway refuses a value of over 16,384 characters. |
| After a `_meta` that is nested 498 deep, `GET /_mapping` got 400. Such a setting got 500. | Jackson reads and writes 500 levels, and the response adds two. | It writes 1,000, so that a stored definition is rendered. A new one has at most 400. |

Four bodies of about 5 MB for `PUT /{index}/_settings` never reached the leader at that size, and delayed no write by more than 0.34 s.

**Tests:** `SearchBudgetsTest.refusesLongFieldNamesAndParameters`, `GatewayRoleTest.refusesAnOversizedSettingWithoutCallingHome`,
`LayoutsTest.refusesADeeplyNestedDefinitionAndRendersAStoredOne`; the script `stress_oversized_names_and_settings`.

**Cost:** The new limits.
