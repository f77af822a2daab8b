# 96. Unpacking a release over the previous one put both on the class path

**Found by** an independent model tester of upgrades.

**How it showed.** After the documented install command, a node exited with `NoSuchMethodError`.

**Cause.** The jars' names carry their versions, and the launcher used `lib/*`.

**Fix.** The tarball's launcher names only `lib/tidemark-cli.jar`, which each release replaces. Its manifest lists the other jars.

**Tests.** `PackageIT`, which runs beside a stale jar that fails any command that loads it; the script
`upgrade_tarball_mixes_releases`.

**Cost.** The old jars stay on disk until someone deletes them.

**Tried or considered in vain.** A step that deletes the old installation, or a launcher that refuses a mixed one, would leave the
node down when an operator's script omits that step.
