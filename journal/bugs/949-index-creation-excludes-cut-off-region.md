# 949. Creating the only index raises the cluster version past a cut-off region of 0.3.0

**Found by** an independent model tester, on real processes.

**How it showed.** Creating the only index raises the cluster version past a cut-off region of 0.3.0.

**Cause,** by reading. `CatalogService.prepareCreation` takes a catalog without indexes for a new cluster.

**Open.** No fix has been tried yet.

**Test.** `upgrade_index_creation_excludes_cut_off_region`, which is expected to fail.
