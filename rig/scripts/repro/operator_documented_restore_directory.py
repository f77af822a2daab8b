"""OP-03, OP-23: the restore command of docs/backup.md writes to a directory that the systemd unit's node never reads.

Both --data-dir values are read from the checkout, and placed under a directory of each node. `restore` exits with 0,
and the nodes then start a new, empty history. With --control, `restore` gets the unit's directory.
"""

import re
import shutil
import signal

from harness import IS_CONTROL, PROJECT_DIRECTORY, run_cli, run_reproduction, wait_until
from operator_support import create_index, get_health, is_green_but_for_hold, resume_writes, run_parallel, write_bulk
from upgrade_support import Deployment


def read_data_directory(file_name: str, command: str) -> str:
    """Returns the --data-dir of command in file_name as a relative path, with {node} for the node's name."""
    text = (PROJECT_DIRECTORY / file_name).read_text().replace("\\\n", " ")
    name, directory = re.search(rf"tidemark {command} .*--name (\S+)\s+--data-dir /(\S+)", text).groups()
    return directory.replace(name, "{node}")


def reproduce() -> list[str]:
    unit_file = next(PROJECT_DIRECTORY.glob("cli/src/dist/**/tidemark@.service"))
    unit_directory = read_data_directory(str(unit_file), "node")
    restore_directory = unit_directory if IS_CONTROL else read_data_directory("docs/backup.md", "restore")
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.require_green()
        create_index(deployment.get_url(), "listings")
        write_bulk(deployment.get_url(), "listings", {"listing-1": {"price": 1}})
        backup_directory = deployment.directory / "backup"
        run_cli("backup", "--url", deployment.get_url(), "--to", backup_directory)
        deployment.stop_nodes(signal.SIGKILL)

        def restore_on_empty_disk(node: str) -> None:
            root = deployment.directory / node
            shutil.rmtree(root / "data")
            (root / unit_directory.format(node=node)).mkdir(parents=True)
            (root / "data").symlink_to(root / unit_directory.format(node=node))
            options = ["--name", node, "--data-dir", root / restore_directory.format(node=node)]
            run_cli("restore", "--from", backup_directory, "--config", root / "cluster.yaml", *options)

        run_parallel(restore_on_empty_disk, deployment.node_names)
        deployment.start_nodes()
        url = deployment.get_url()
        if not wait_until(lambda: deployment.try_bootstrap() and is_green_but_for_hold(url), 240):
            raise RuntimeError(f"health has a problem other than the write hold after 240 s: {get_health(url)}")
        if not deployment.is_green():
            resume_writes(url)
        deployment.require_green()
        response = deployment.send_request("GET", "/listings/_doc/listing-1")
        if response.status != 200:
            return [f"after a restore into /{restore_directory}, health is green and a read gets {response.body}"]
    return []


run_reproduction(reproduce)
