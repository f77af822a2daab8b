# 760. A disk that was mounted over /dev/shm passed as a tmpfs

**Found by** mounting a directory as a container runtime does, for the Kubernetes manifest.

**Cause.** `Files.getFileStore` returns the first mount at a path. A container has a tmpfs of its own there, below any volume. A node with a volume at `/dev/shm`
therefore kept its acknowledgement marker on a disk, without a sync. A power loss or a snapshot could roll back the marker with the data, and the node would vote with forgotten writes.
Only the wrong file system type was shown, not such a loss.

**Fix.** `AckMarkerDirectory` finds the mount by its device number.

**Test.** `AckMarkerDirectoryTest`, and `operator_container_restart_stops_service`.
