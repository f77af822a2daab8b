# 1240. A delete that `--allow-missing-deletes` derived kept the backup's external version

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A listing had version 10 in the backup, and then a put at 15 and a delete at 20, which left the relays' logs. After `recover`, a replay of 15 revived it in an index with `allow_recreate`.

**Cause.** The export derives such a delete from the backup's ids, without a version. The tombstone kept version 10. No region has the true one.

**Fix.** The tombstone records that its version is lost (`ExternalVersion.Origin.LOST_DELETE`). It refuses each external version with 410, and each unversioned write too if the id ever had one, until a versioned delete sets a bound. `skip_writes_to_deleted` does not drop these writes, because one may be a relisting.

**Rejected.** The highest version of the index, or of all: feeds take the resulting 409 for a duplicate, and would drop a relisting silently.

**Test.** `LostDeleteTest`.

**Cost.** A real relisting of such an id needs a versioned delete first. From cluster version 0.5, records and the store have one more code for an external version.

**The limit.** An id that was created after the backup has no tombstone at all, which the option's message says.
