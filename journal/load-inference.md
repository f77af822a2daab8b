# What `load` infers from a file

2027-01-08. **Decision:** a field gets a type only if all sampled values have it. Where two readings are plausible, `load`
stops and asks for `--type`. Numbers are `double`. Rows are written with version 1 and `external_gte`.

## Problem

The first version took the type that 60% of 10,000 rows had. Realistic files were misread with exit code 0: the id list
`12,305,417` became one number, 19.99 after 10,000 whole prices was indexed as 19, JSON prices in strings became
keywords, and a Chinese title became one term. A load over external version 100 made old data version 101.

## Options

None of these was timed; they differ in what they get wrong.

| question | rejected | chosen |
| --- | --- | --- |
| Integers in the sample | Reading the file twice: it fails on pipes, and the next file or write still truncates. `long` with `coerce: false`: it rejects valid prices. | `double`, which is exact to 2^53. Rows beyond that are rejected. |
| `38,40` | Trusting a semicolon delimiter or `--decimal-separator`: one file can hold both sizes and prices. | Evidence in the column (`20,00`, a currency, both separators), else `--type`. |
| Chinese | `cjk`: its bigrams do not match a query of one character. | `standard`, with one term for each character. |
| A row of totals | Skipping it: a listing named "Total" would vanish with exit code 0. | Rejecting it. |
| Versions | Only an option: the default stays wrong. `create`: it breaks retries, reloads and "the last row wins". | Version 1 with `external_gte`, which keeps all three and never raises a version. |

## A regression of the tolerant TSV reader
A property test failed in one of its runs: tabs inside the quoted cells of a file with another delimiter could win the detection, because the new reader never rejects a quote.
Detection is strict again, unless the first line has a tab. 60,000 tries then passed.
