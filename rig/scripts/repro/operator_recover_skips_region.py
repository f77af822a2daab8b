"""Bug 650: `recover` continues without a region that is down and holds the last write, because that region has a log node.

Expected: it exits with 1, and recovers the write once the region runs again. With --control the region has no log node.
"""

import shutil

from harness import IS_CONTROL, Cluster, run_cli, run_reproduction
from homelog_support import get_data_directory
from operator_support import (
    LOG_NODES,
    create_backup,
    create_index,
    describe_result,
    kill_nodes,
    log_step,
    read_sources,
    refresh_region,
    restore_node,
    run_membership_command,
    run_parallel,
    start_nodes,
    wait_for_green,
    write_bulk,
)

NEW_LOG_NODES = ["us-west-4", "us-west-5", "us-west-6"]


def reproduce() -> list[str]:
    with Cluster("--regions", 3, "--rtt", "30ms") as cluster:
        old_url, url, third_url = cluster.get_url(), cluster.get_url("us-west"), cluster.get_url("eu")
        third_nodes = ["eu-1", "eu-2", "eu-3"]
        create_index(old_url, "listings")
        if not IS_CONTROL:
            cluster.run_local("add", "eu-4", "--region=eu", "--roles=log")
            run_membership_command(cluster, "add", "eu-4")
            third_nodes.append("eu-4")
        backup_directory = create_backup(cluster)
        write_bulk(old_url, "listings", {"earlier": {"price": 1}})
        refresh_region(url)
        cluster.run_local("cut", "us-west")
        write_bulk(old_url, "listings", {"last": {"price": 2}})
        refresh_region(third_url)
        kill_nodes(cluster, LOG_NODES + third_nodes)
        cluster.run_local("heal")

        run_parallel(lambda node: cluster.run_local("add", node, "--region=us-west", "--roles=log"), NEW_LOG_NODES)
        kill_nodes(cluster, NEW_LOG_NODES)
        run_parallel(lambda node: shutil.rmtree(get_data_directory(cluster, node)), NEW_LOG_NODES)
        run_parallel(lambda node: restore_node(cluster, backup_directory, node, "--home=us-west"), NEW_LOG_NODES)
        start_nodes(cluster, NEW_LOG_NODES)
        arguments = ["recover", "--url", url, "--backup", backup_directory, "--to", cluster.directory]
        result = run_cli(*arguments, check=False)
        log_step(describe_result(result))
        violations = [] if result.returncode == 1 else [f"recover exited with {result.returncode} while eu was down"]

        start_nodes(cluster, third_nodes)
        if not violations:
            log_step(describe_result(run_cli(*arguments)))
        start_nodes(cluster, LOG_NODES, "--wipe")
        for region_url in url, third_url:
            wait_for_green(region_url, 60)
            refresh_region(region_url)
            ids = sorted(read_sources(region_url, "listings"))
            if ids != ["earlier", "last"]:
                violations.append(f"{region_url} has only {ids}")
        return violations


run_reproduction(reproduce)
