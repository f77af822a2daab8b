"""SE-01: a mapping takes the prefix of the date format 8yyyy literally, which OpenSearch strips. --control omits it."""

from harness import IS_CONTROL, run_reproduction, send_request
from search_support import Index, create_cluster


def reproduce() -> list[str]:
    with create_cluster() as cluster:
        index = Index(
            cluster.get_url(), "listings", {"year": {"type": "date", "format": "yyyy" if IS_CONTROL else "8yyyy"}}
        )
        response = send_request("PUT", f"{index.url}/_doc/1", {"year": "2024"})
        return [] if response.status == 201 else [f"expected status 201, got {response.status}: {response.body}"]


run_reproduction(reproduce)
