# Testing a rolling upgrade

2027-01-08. **Decision:** `MembershipIT` starts on the commit in `.ci/previous-release`, and its first step replaces every node with the current build.

## The problem
The handshake and `WireSchemaTest` compare versions and message schemas, but no test ran two builds together. 0.1.0 needs a full restart, so until the next
release the pinned commit is an earlier one of 0.2.0.

| option | verdict |
| --- | --- |
| Commit the previous release's jars | Large binary files at every release. |
| A class with a cluster of its own | One more cluster start among the tests that limit latency. |
| Upgrade in the existing last step, a rolling restart | It adds no time, but every membership change would test the old build. |
| **Build the commit during the unit tests, and upgrade in a new first step** | Chosen. The build took 21 s on three cores. The later steps also run on files that the old build wrote. |

From `89494a8a`, the six restarts and a rebuild between them failed no request. They took about 100 s on 11 cores of an overloaded machine. Without the commit, as in a shallow clone,
the step says so and restarts the current build.

`host-driver upgrade` gives each node a time slot, because the hosts share nothing but a clock and the cluster. Waiting for green alone would let several hosts stop at once.
On three loopback hosts it upgraded each in 13 to 15 s. In an earlier run on a saturated machine the first node needed over a minute, and the other two correctly kept running.
