#!/usr/bin/env python3
"""SE-08: a collapsed page of 40 hits of 1 kB is refused as too large when its groups are long runs in the sort order.

40 sellers have each uploaded 2,000 listings. The search asks for each seller's newest listing: a response of 45 kB.
--control interleaves the sellers' listings, so that the first round finds every group.
"""

from harness import IS_CONTROL, run_reproduction
from search_support import Index, create_cluster

SELLER_COUNT = 40
LISTINGS_PER_SELLER = 2000
PROPERTIES = {"seller": {"type": "keyword"}, "created": {"type": "date"}}


def create_source(number: int) -> dict:
    seller_number = number % SELLER_COUNT if IS_CONTROL else number // LISTINGS_PER_SELLER
    return {"seller": f"seller-{seller_number}", "created": 1_700_000_000_000 + number, "description": "x" * 900}


def reproduce() -> list[str]:
    violations = []
    with create_cluster() as cluster:
        index = Index(cluster.get_url(), "listings", PROPERTIES, {"number_of_replicas": 0})
        index.write_documents((number, create_source(number)) for number in range(SELLER_COUNT * LISTINGS_PER_SELLER))
        index.count_documents()
        for size in (10, 24, 40):
            response = index.send_once(
                "_search", {"size": size, "sort": [{"created": "desc"}], "collapse": {"field": "seller"}}
            )
            expected = [f"seller-{SELLER_COUNT - 1 - rank}" for rank in range(size)]
            if response.status != 200:
                violations.append(f"size {size}: expected status 200, got {response.status} {str(response.body)[:260]}")
            elif [hit["_source"]["seller"] for hit in response.body["hits"]["hits"]] != expected:
                violations.append(f"size {size}: the hits are not those of the sellers {expected}")
    return violations


run_reproduction(reproduce)
