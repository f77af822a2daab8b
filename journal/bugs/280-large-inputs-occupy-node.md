# 280: Date math, date formats and `mapping` rules occupy a node for seconds

Found by an independent model tester of large inputs, with a heap of 1 GB. Each time below is of one run.

| input | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| 4 MB of date math, timeout 1 s | No length limit and no deadline check | At most 1,024 characters of operations | 504 after 1.38 s | 400 |
| 100 formats of 331 alternatives in `top_hits`, 256 buckets | Each subsearch compiles every alternative | At most 32 alternatives in a search's format | 5.7 s | 400 |
| A `mapping` character filter with a key of 3.9 MB | The rules are compiled without a size limit | At most 1 Mi characters in all rules of a new definition | 9.4 s | 400 |
| 40 highlights of a document with 490,000 keywords and two multi-fields | Each hit retained the values of all fields, and parsed them without a deadline check | Retain only requested fields; check the deadline every 1,024 values | 18 s (tester's run) | 8.1 s; a search of another index took at most 0.7 s |

**Cost.** Requests beyond the limits get 400. Stored definitions are exempt until their next rebuild, and the `format` of a
mapping has no limit on alternatives.

**Remaining.** A hit is still parsed whole. An `_msearch` of many megabytes of formats within the limits was not measured.

**Tests.** `AnalysisLimitsTest`, `DateFormatTest` and `QueryValueParsersTest`. `stress_large_inputs_outlast_timeout.py` fails before the
fix for formats and rules. Its other two cases pass before it too: the highlights already ended after 1.03 s under a timeout of 1 s.
