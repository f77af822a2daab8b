"""SC-07, OP-11, OP-23: the documented `init` for a new node or a new CA omits the load balancer's --http-name.

Clients that reach the gateways under that name then fail the host name check. With --control, each later `init`
repeats --http-name, which the documents do not ask for.
"""

import shutil
import socket
import ssl

from harness import IS_CONTROL, run_cli, run_reproduction, wait_until
from upgrade_support import Deployment

HTTP_NAME = "search.shop.test"
NODE = "east-1"


def find_handshake_error(deployment: Deployment) -> str:
    """Starts NODE, and returns the verification error of a client that expects HTTP_NAME, or an empty string."""
    context = ssl.create_default_context(cafile=deployment.directory / NODE / "ca.crt")

    def connect_client() -> list[str]:
        try:
            with socket.create_connection((deployment.host, deployment.get_port(NODE) + 1), 10) as connection:
                context.wrap_socket(connection, server_hostname=HTTP_NAME).close()
            return [""]
        except ssl.SSLCertVerificationError as error:
            return [error.verify_message]
        except OSError:
            return []

    deployment.start_node(NODE)
    outcome = wait_until(connect_client, 90)
    deployment.processes[NODE].kill()
    deployment.processes[NODE].wait()
    if not outcome:
        raise RuntimeError(f"node {NODE} accepts no TLS connection: {deployment.read_log(NODE)[-300:]}")
    return outcome[0]


def reproduce() -> list[str]:
    violations = []
    later_options = ["--http-name", HTTP_NAME] if IS_CONTROL else []
    with Deployment() as deployment:
        node_directory, first_directory, second_directory = (deployment.directory / name for name in (NODE, "1", "2"))
        first_directory.mkdir()
        shutil.copy(node_directory / "cluster.yaml", first_directory)
        config_file = first_directory / "cluster.yaml"
        config_file.write_text(config_file.read_text().replace(NODE, "east-old"))
        run_cli("init", "--dir", first_directory, "--http-name", HTTP_NAME)

        # Step 1 of docs/membership.md#replace-a-node.
        config_file.write_text(config_file.read_text().replace("east-old", NODE))
        run_cli("init", "--dir", first_directory, *later_options)
        shutil.copytree(first_directory, node_directory, dirs_exist_ok=True)
        if error := find_handshake_error(deployment):
            violations.append(f"a replacement gateway fails the handshake: {error}")

        # Steps 1 and 2 of the CA replacement in docs/security.md#certificates.
        second_directory.mkdir()
        shutil.copy(config_file, second_directory)
        run_cli("init", "--dir", second_directory, *later_options)
        authorities = (first_directory / "ca.crt").read_text() + (second_directory / "ca.crt").read_text()
        (node_directory / "ca.crt").write_text(authorities)
        shutil.copy(second_directory / f"nodes/{NODE}.pem", node_directory / "nodes")
        if error := find_handshake_error(deployment):
            violations.append(f"after step 2 of the CA replacement, a gateway fails the handshake: {error}")
    return violations


run_reproduction(reproduce)
