"""SC-07, OP-23: `init --http-name` exits with 0 but does not store the name unless that run issues a certificate.

CHANGELOG.md says to give the name once more at the next `init`. If that one adds an API key, the certificate of a later
node lacks the name. The directory is as 0.2.0 wrote it, without `http_names`. With --control, that run has --renew.
"""

import re
import subprocess
import tempfile
from pathlib import Path

from harness import IS_CONTROL, run_cli, run_reproduction

HTTP_NAME = "search.shop.test"


def reproduce() -> list[str]:
    with tempfile.TemporaryDirectory(prefix="tidemark-repro-") as name:
        directory = Path(name)
        run_cli("init", "--dir", directory, "--region", "east=127.0.0.2,127.0.0.3,127.0.0.4", "--http-name", HTTP_NAME)
        config_file = directory / "cluster.yaml"
        config_file.write_text(re.sub(r"(?m)^http_names:.*\n", "", config_file.read_text()))
        options = ["--renew"] if IS_CONTROL else ["--add-key", "storefront=read"]
        run_cli("init", "--dir", directory, "--http-name", HTTP_NAME, *options)
        run_cli("init", "--dir", directory, "--add-node", "east-4=127.0.0.5")
        command = ["openssl", "x509", "-noout", "-ext", "subjectAltName", "-in", directory / "nodes/east-4.pem"]
        names = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        return [] if HTTP_NAME in names else [f"the certificate of east-4 lacks {HTTP_NAME}: {' '.join(names.split())}"]


run_reproduction(reproduce)
