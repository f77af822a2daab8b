"""SE-02: `html_strip` drops all text after a tag whose name starts with `style` or `script`. OpenSearch indexes it.

--control uses other tag names.
"""

from clients_support import create_index, index_documents, send_checked
from harness import IS_CONTROL, Cluster, run_reproduction

TAG_NAMES = ["rich-text", "verse"] if IS_CONTROL else ["styled-text", "scripture"]


def reproduce() -> list[str]:
    with Cluster("--regions", 1) as cluster:
        url = cluster.get_url()
        analysis = {"analyzer": {"default": {"tokenizer": "standard", "char_filter": ["html_strip"]}}}
        create_index(url, "listings", {"text": {"type": "text"}}, analysis=analysis)
        index_documents(url, "listings", [(name, {"text": f"<{name}>Wool</{name}> coat, new"}) for name in TAG_NAMES])
        search = {"query": {"match": {"text": "coat"}}, "highlight": {"fields": {"text": {}}}}
        hits = send_checked("POST", f"{url}/listings/_search", search).body["hits"]["hits"]
        fragments = {hit["_id"]: hit["highlight"]["text"] for hit in hits}
        return [
            f"a search for the word after <{name}> returns {fragments.get(name)}"
            for name in TAG_NAMES
            if fragments.get(name) != [f"<{name}>Wool</{name}> <em>coat</em>, new"]
        ]


run_reproduction(reproduce)
