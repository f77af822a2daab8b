# A newcomer's test of the manual

A model that had read only README.md and docs/ followed them on 243d9745, on one host, with 512 MB heaps.

## What ran

- The first `bin/tidemark` of a fresh clone, with Java 17 as the default and no `JAVA_HOME`. It built in 21 s on 3 cores, with Maven's cache already filled.
- Deployment: the tarball, `init`, and three nodes with TLS, each from its own unpacked copy and with only the files that step 3 copies. Then `bootstrap`, a CSV load, a rebuild, and the replacement of a node that had all four roles. This took 55 s on 4 cores, and ended green with all 4 documents.
- The tutorial, with one region, and so without the cut.

Not run: `bin/test`, the demo, several regions, ssh, systemd and containers.

## Corrections to the manual

| page | finding |
| --- | --- |
| rebuilds.md | The synonym example gave a field indexed with `english` a search analyzer without a stemmer. Both requests succeeded, and `table` and `chairs` then had no hits. The example now has `porter_stem`; that version has not been run. |
| configuration.md | `log.first_seq_no` was documented as 1, but the first write after `bootstrap` had `_seq_no` 1799525767443684. Under `local up` it had 5. An explicit value was not tried. The exit code 143 after SIGTERM was missing. |
| deployment.md | It did not say how to choose ports, nor that the other pages' plain `curl` fails on the cluster that it installs. It used the roles without a link to their definitions. |
| loading.md | It did not cover an existing index. An unmapped CSV column is stored as a string, and stays one in `_source` after a rebuild maps it as `double`. Range queries work. |
| tutorial.md | It omitted the heap size, and that `watermark` is inside `_replication`. It used "relay" and "duties" without a definition. |
| README.md, rebuilds.md | "Log node", "relay", "cutover", "feed" and "canary" were used before any definition. |

## Product fault, not fixed

During a successful `cluster replace`, the removed log node logged `ERROR ... MemberSupervisor: the log in .../raft/ratis failed, and is reopened: Ratis has stopped`. Nothing had failed, but an alert on errors would fire.
