"""OP-11, OP-02: a node starts with other roles or in another region, and `restore` refuses a changed weight.

With --control the entries stay as they are.
"""

import re

from harness import IS_CONTROL, run_cli, run_reproduction, wait_until
from operator_support import describe_result
from upgrade_support import Deployment


def reproduce() -> list[str]:
    violations = []
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.require_green()
        node, backup_directory = "east-3", deployment.directory / "backup"
        run_cli("backup", "--url", deployment.get_url(), "--to", backup_directory)
        deployment.stop_nodes()
        config_file = deployment.directory / node / "cluster.yaml"
        config = config_file.read_text()
        entry = re.search(f".*name: {node}.*\n", config).group()
        # Further nodes keep the file valid.
        further_entries = "".join(
            f"  - {{name: new-{number}, region: {region}, host: {deployment.host}, port: {43000 + number},"
            f" http_port: {43100 + number}, roles: [relay, index, gateway{suffix}}}\n"
            for number, (region, suffix) in enumerate([("east", ", log], raft_port: 43200"), *[("west", "]")] * 3])
        )
        changed_entries = {
            "roles": entry.replace("relay, ", ""),
            "region": re.sub(r"raft_port: \d+, |log, ", "", entry.replace("region: east", "region: west")),
        }
        for name, changed_entry in changed_entries.items():
            config_file.write_text(config.replace(entry, (entry if IS_CONTROL else changed_entry) + further_entries))
            (deployment.directory / node / "node.log").unlink()
            deployment.start_node(node)
            wait_until(lambda: node in deployment.get_exit_codes() or "started with" in deployment.read_log(node), 90)
            deployment.stop_node(node)
            if ("started with" if IS_CONTROL else f"has the {name}") not in deployment.read_log(node):
                violations.append(f"after a change of [{name}], the node logs {deployment.read_log(node)[-400:]!r}")

        config_file.write_text(config if IS_CONTROL else config.replace(entry, entry.replace("}", ", weight: 40}")))
        options = ["--config", config_file, "--name", node, "--data-dir", deployment.directory / "restored"]
        if (result := run_cli("restore", "--from", backup_directory, *options, check=False)).returncode != 0:
            violations.append(f"restore: {describe_result(result)}")
    return violations


run_reproduction(reproduce)
