"""The install command of docs/deployment.md, used for the upgrade from 0.1.0, leaves both releases' jars (OP-17, OP-23).

Needs the tarball of each release in cli/target of TIDEMARK_HOME and of TIDEMARK_PREVIOUS_HOME (0.1.0):
mvn -q verify -Dmaven.test.skip=true. Which jar is loaded depends on the file system's directory order.
"""

import re
import shutil
import subprocess
from pathlib import Path

from harness import IS_CONTROL, PROJECT_DIRECTORY, run_reproduction
from upgrade_support import Deployment, get_previous_home, require_status


def extract_tarball(project_directory: Path, install_directory: Path) -> None:
    tarballs = sorted(project_directory.glob("cli/target/tidemark-*.tar.gz"))
    if not tarballs:
        raise RuntimeError(f"no tarball in {project_directory}/cli/target; run mvn -q verify -Dmaven.test.skip=true")
    install_directory.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xzf", tarballs[-1], "-C", install_directory, "--strip-components=1"], check=True)


def is_removal_documented() -> bool:
    """Returns whether the documented commands delete the previous installation."""
    text = "".join((PROJECT_DIRECTORY / name).read_text() for name in ("docs/deployment.md", "CHANGELOG.md"))
    return re.search(r"\b(rm|mv) [^\n]*/opt/tidemark|--recursive-unlink", text) is not None


def reproduce() -> list[str]:
    with Deployment() as deployment:
        install_directory = deployment.directory / "opt"
        cli = install_directory / "bin/tidemark"
        extract_tarball(get_previous_home(), install_directory)
        deployment.start_nodes(cli)
        deployment.require_green()
        definition = {"mappings": {"properties": {"title": {"type": "text"}}}}
        require_status(deployment.send_request("PUT", "/listings", definition), 200)
        require_status(deployment.send_request("PUT", "/listings/_doc/1?refresh=true", {"title": "oak table"}), 201)
        deployment.stop_nodes()

        if IS_CONTROL or is_removal_documented():
            shutil.rmtree(install_directory)
        extract_tarball(PROJECT_DIRECTORY, install_directory)
        deployment.start_nodes(cli)
        is_green = deployment.wait_for_green(120)
        # Release 0.1.0 has no fuzzy query.
        search = deployment.send_request("POST", "/listings/_search", {"query": {"fuzzy": {"title": "tabel"}}})
        write = deployment.send_request("PUT", "/listings/_doc/2?refresh=true", {"title": "oak chair"})
        if is_green and search.status == 200 and len(search.body["hits"]["hits"]) == 1 and write.status == 201:
            return []
        log_text = "".join(deployment.read_log(node) for node in deployment.node_names)
        errors = re.findall(
            r".*(?:NoSuch\w+Error|NoClassDefFoundError|IncompatibleClass\w+|AbstractMethod\w+).*", log_text
        )
        if not errors and re.search(r"(?m)^tidemark: .*(\.jar|/lib\b)", log_text):
            return []  # The launcher refuses the mixed directory, and names it.
        return [
            f"after the upgrade: green {is_green}, search {search.status}, write {write.status}, exit codes "
            f"{deployment.get_exit_codes()}; {len(list(install_directory.glob('lib/*-0.1.0.jar')))} jars of 0.1.0 are "
            f"on the class path; {errors[0][:250] if errors else log_text[-250:]}"
        ]


run_reproduction(reproduce)
