#!/usr/bin/env python3
"""CL-01, WR-29: `helpers.bulk` with its default options times out while searches queue in another region.

Expected: the job loads every listing. --control sends no search. NODE_PATH can name an installed client.
"""

import json
import os
import random
import subprocess
import threading
import time

from clients_feed_support import create_cluster
from harness import IS_CONTROL, run_reproduction, send_request

JOB_SOURCE = """
const { Client } = require('@opensearch-project/opensearch');
const client = new Client({ node: process.argv[1] });
const finishJob = (message) => { console.log(message); process.exit(0); };
client.on('response', (error) => error?.name === 'TimeoutError' && finishJob('a bulk timed out four times'));
const datasource = Array.from({ length: 150000 }, (_, i) => ({ id: `c${i}`, title: crypto.randomBytes(60).toString('hex') }));
client.helpers.bulk({ datasource, onDocument: ({ id }) => ({ index: { _index: 'listings', _id: id } }) })
  .then(({ failed }) => finishJob(failed ? `${failed} listings failed` : 'loaded'), (error) => finishJob(String(error)));
"""


def send_searches(url: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        source = "+".join(f"Math.pow(doc['price'].value,{random.random():.4f})" for _ in range(8))
        query = {"script_score": {"query": {"match_all": {}}, "script": {"source": source}}}
        if send_request("POST", f"{url}/searched/_search", {"query": query}).status != 200:
            time.sleep(0.2)


def reproduce() -> list[str]:
    with create_cluster("--regions", 2) as cluster:
        url, environment, stop_event = cluster.get_url(), dict(os.environ), threading.Event()
        if "NODE_PATH" not in environment:
            package = "@opensearch-project/opensearch@3.10.0"
            subprocess.run(["npm", "install", "--silent", "--prefix", cluster.directory, package], check=True)
            environment["NODE_PATH"] = str(cluster.directory / "node_modules")
        mappings = {"dynamic": False, "properties": {"price": {"type": "long"}}}
        for index_name in ("searched", "listings"):
            send_request("PUT", f"{url}/{index_name}", {"settings": {"number_of_shards": 1}, "mappings": mappings})
        lines = "".join('{"index":{}}\n' + json.dumps({"price": price}) + "\n" for price in range(45_000))
        if send_request("POST", f"{url}/searched/_bulk?refresh=true", lines, 120).body["errors"]:
            raise RuntimeError("expected no error in the bulk of [searched]")
        try:
            for _ in range(0 if IS_CONTROL else 24):
                threading.Thread(target=send_searches, args=(cluster.get_url("us-west"), stop_event)).start()
            time.sleep(6)
            command = ["node", "-e", "const crypto = require('crypto');" + JOB_SOURCE, url]
            result = subprocess.run(command, env=environment, capture_output=True, text=True, check=True, timeout=300)
        finally:
            stop_event.set()
    return [] if result.stdout.strip() == "loaded" else [f"the job ended with: {result.stdout.strip()}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
