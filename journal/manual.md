# A short manual

2027-01-09. The manual has 26 pages beside Performance and Sizing. Exact thresholds and test methods are in [internals](internals/README.md).

**Problem.** Those pages had grown to 38, with 55,400 words by `wc -w`. Each fix had added its threshold to the page of its feature, so an operator's steps stood
between rules that no operator can act on, in undefined terms.

**Decision.** A page keeps what a user can act on: steps, limits, errors and defaults. The rest moved, mostly verbatim, and the manual links to it. That leaves about
25,300 words, with that day's new features. Pages were merged by task: four on faults became [one](../docs/recovery.md), and nine on tools became two, whose options are in `--help`.

**Cost.** The internals have about 28,000 words, so the total has hardly shrunk, and they overlap the manual. No test keeps them current.

**Checks.** The tutorial ran as written. So did the commands of the installation, a rebuild, a node replacement, a backup and a restore, from the tarball on loopback
with TLS, without systemd. That found one wrong example, a `PUT _mapping` that omitted the field's analyzer. The other runbooks were only compared with their
earlier text. No independent reader has followed the manual.
