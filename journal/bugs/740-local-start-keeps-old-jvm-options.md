# 740. `local start` halts a node of a cluster that 0.3.0 started

**Found by:** a model that upgraded a local cluster node by node, with `local stop` of 0.3.0 and `local start` of this build.

**How it showed:** The node halted with `NoClassDefFoundError: jdk/incubator/vector/Vector`.

**Cause:** `local start` used the JVM options that `local up` had stored, and those of 0.3.0 lack the vector module. The upgrade tests start both releases with this build's options.

**Fix:** The launcher adds that option at each start, and no longer stores it.

**Tests:** No test starts a cluster with the commands of 0.3.0. Since the option is not stored, every test of a local cluster fails without the added one.
