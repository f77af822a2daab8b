"""OP-05: the first `load` of an export undoes a change that the recovered home has made back to the backup's value.

The lost history swaps two aliases, adds a third and changes two settings. The recovered home repeats the last two changes and
reverts them, and the exports are taken against a backup of it. With --control, the recovered home changes nothing.
"""


from harness import IS_CONTROL, Cluster, run_reproduction
from operator_support import (
    create_backup,
    create_index,
    refresh_region,
    require_success,
    restore_home,
    run_export,
    run_load,
    run_reseed,
    wait_for_mismatch,
    write_bulk,
)


def set_preview(url: str, enabled: bool) -> None:
    require_success("PUT" if enabled else "DELETE", f"{url}/v2/_alias/preview")
    require_success("PUT", f"{url}/v2/_settings", {"allow_recreate": enabled})


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        create_index(url, "v1", aliases={"live": {}})
        create_index(url, "v2", {"allow_recreate": False}, aliases={"standby": {}})
        backup_directory = create_backup(cluster)
        actions = []
        for index, alias in (("v1", "standby"), ("v2", "live")):
            write_bulk(url, index, {index: {"price": 1}})
            actions += [{"remove": {"index": "*", "alias": alias}}, {"add": {"index": index, "alias": alias}}]
        require_success("POST", f"{url}/_aliases", {"actions": actions})
        require_success("PUT", f"{url}/v2/_settings", {"skip_writes_to_deleted": True})
        set_preview(url, True)
        refresh_region(url)

        restore_home(cluster, backup_directory)
        if not wait_for_mismatch(url, "us-east"):
            raise RuntimeError("the region reports no history mismatch")
        if not IS_CONTROL:
            require_success("PUT", f"{url}/v1/_alias/recovered")
            set_preview(url, True)
            set_preview(url, False)
        backup_directory = create_backup(cluster, "recovered-backup")
        files = {index: cluster.directory / f"{index}.ndjson" for index in ("v1", "v2")}
        for index, file in files.items():
            run_export(url, backup_directory, index, file).check_returncode()
        run_reseed(url)
        exit_codes = [run_load(url, index, file).returncode for index, file in files.items()]
        refresh_region(url)

        v1, v2 = (require_success("GET", f"{url}/{index}").body[index] for index in files)
        settings = [v2["settings"]["index"].get(name) for name in ("skip_writes_to_deleted", "allow_recreate")]
        actual = (exit_codes, sorted(v1["aliases"]), sorted(v2["aliases"]), settings)
        if IS_CONTROL:
            expected = ([0, 0], ["standby"], ["live", "preview"], ["true", "true"])
        else:
            expected = ([0, 1], ["recovered", "standby"], ["live"], ["true", "false"])
        return [] if actual == expected else [f"the exit codes, aliases and settings are {actual}, expected {expected}"]


run_reproduction(reproduce)
