"""SE-02, CL-03: synonym rules pass through earlier synonym filters and asciifolding's preserve_original, unlike in OpenSearch.

The index then matches other documents, or cannot be created. --control omits the earlier filter. Needs TIDEMARK_OPENSEARCH_HOME.
"""

from clients_support import fetch_sources, index_documents
from harness import IS_CONTROL, Cluster, run_reproduction, send_request
from opensearch_support import start_opensearch


def create_synonyms(*rules: str) -> dict:
    return {"type": "synonym", "synonyms": rules}


# The earlier filter, the synonym filter, the titles and the query text.
CASES = {
    "replacement": (
        create_synonyms("trainers, boots => shoes"),
        create_synonyms("trainers => sneakers"),
        ["trainers", "boots", "shoes", "sneakers"],
        "sneakers",
    ),
    "two-lists": (
        create_synonyms("sofa, couch"),
        create_synonyms("couch, settee"),
        ["sofa", "couch", "settee"],
        "settee",
    ),
    "folding": (
        {"type": "asciifolding", "preserve_original": True},
        create_synonyms("canapé, sofa"),
        ["canapé", "sofa"],
        "sofa",
    ),
}


def list_matches(url: str, index_name: str) -> list[str] | str:
    earlier_filter, synonyms, titles, text = CASES[index_name]
    filter_names = ["synonyms"] if IS_CONTROL else ["earlier", "synonyms"]
    analysis = {
        "filter": {"earlier": earlier_filter, "synonyms": synonyms},
        "analyzer": {"default": {"tokenizer": "standard", "filter": filter_names}},
    }
    definition = {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": {"type": "text"}}}}
    status = send_request("PUT", f"{url}/{index_name}", definition).status
    if status != 200:
        return f"status {status} for the index"
    index_documents(url, index_name, [(title, {"title": title}) for title in titles])
    return sorted(fetch_sources(url, index_name, {"match": {"title": text}}))


def reproduce() -> list[str]:
    with start_opensearch() as opensearch_url, Cluster("--regions", 1) as cluster:
        results = {name: (list_matches(cluster.get_url(), name), list_matches(opensearch_url, name)) for name in CASES}
    return [
        f"{name}: Tidemark gives {actual}, OpenSearch {expected}"
        for name, (actual, expected) in results.items()
        if actual != expected
    ]


run_reproduction(reproduce)
