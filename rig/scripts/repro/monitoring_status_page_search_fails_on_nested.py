#!/usr/bin/env python3
"""The search box of /_ui fails for every word if the index has a nested text or keyword field (OP-22).

Needs Chromium. Expected: the word `coat` finds the document by its title. --control maps `variants` as an object.
"""

import tempfile

from access_support import create_client, create_secure_cluster
from browser_support import Browser
from harness import IS_CONTROL, run_reproduction, wait_until

VARIANTS = {"type": "object" if IS_CONTROL else "nested", "properties": {"size": {"type": "keyword"}}}
MAPPINGS = {"properties": {"title": {"type": "text"}, "variants": VARIANTS}}


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster, tempfile.TemporaryDirectory(
        ignore_cleanup_errors=True
    ) as profile:
        admin = create_client(cluster, "admin")
        admin.require_success("PUT", "/listings", {"settings": {"number_of_shards": 1}, "mappings": MAPPINGS})
        admin.require_success(
            "PUT", "/listings/_doc/1?refresh=true", {"title": "wool coat", "variants": [{"size": "M"}]}
        )
        browser = Browser(profile)
        try:
            browser.open_status_page(create_client(cluster, "read"))
            if not wait_until(lambda: browser.evaluate_expression("document.getElementById('index')?.value"), 30):
                raise RuntimeError("the page lists no index within 30 s")
            browser.submit_search("listings", "coat")
            text = wait_until(lambda: browser.evaluate_expression("document.getElementById('hits').innerText"), 15)
        finally:
            browser.close_browser()
        print(f"result: {text}")
        return [] if "wool coat" in text else [f"the search box shows: {text}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
