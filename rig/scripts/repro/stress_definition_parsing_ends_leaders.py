#!/usr/bin/env python3
"""One index definition under 4 MiB exhausts the 1 GB heap of the leader, and then of the next leader (LM-06, LM-10).

Cases: nested_mapping, setting_prefix, stemmer_rule, and analyze, which ends a gateway. --control sends as many fields,
settings or words, without the depth, the long prefix or the long stem.
"""

from harness import IS_CONTROL, run_reproduction, send_request, wait_until
from stress_support import StressCluster, create_index, describe_response, encode_json, run_cases, send_timed_request


def send_definition(cluster: StressCluster, probe_index: str, definition: dict) -> str:
    """Returns a violation if a node exits, or if no gateway saves a write to probe_index within 20 s of the response."""
    create_index(cluster.get_url(), probe_index, {})
    text = encode_json(definition)
    response, seconds = send_timed_request("PUT", f"{cluster.get_url()}/large", text, timeout=60)
    print(f"  {len(text.encode())} bytes: {describe_response(response)} after {seconds} s")

    def try_write() -> bool:
        urls = [f"{cluster.get_url(gateway_index=index)}/{probe_index}/_doc?timeout=3s" for index in range(2)]
        return any(send_request("POST", url, {}, timeout=5).status == 201 for url in urls)

    is_writable = wait_until(try_write, 20)
    return "; ".join(filter(None, [cluster.describe_exits(), "" if is_writable else "no write is saved for 20 s"]))


def send_nested_mapping(cluster: StressCluster) -> str:
    mappings: dict = {"properties": {f"f{number}": {"type": "keyword"} for number in range(140_000)}}
    for _ in range(0 if IS_CONTROL else 45):
        mappings = {"properties": {"a": mappings}}
    return send_definition(cluster, "first", {"mappings": mappings})


def send_setting_prefix(cluster: StressCluster) -> str:
    prefix = "analysis.filter.f.x." + "€" * (1 if IS_CONTROL else 990)
    return send_definition(cluster, "second", {"settings": {prefix: {str(number): 1 for number in range(330_000)}}})


def create_stemmer_filter(word_count: int, stem_length: int) -> dict:
    return {
        "type": "stemmer_override",
        "rules": ["a," * word_count + "a=>€" + "b" * (1 if IS_CONTROL else stem_length)],
    }


def send_stemmer_rule(cluster: StressCluster) -> str:
    analysis = {"filter": {"stems": create_stemmer_filter(25_000, 50_000)}}
    return send_definition(cluster, "third", {"settings": {"analysis": analysis}})


def analyze_with_stemmer_rule(cluster: StressCluster) -> str:
    body = {"text": "a", "tokenizer": "standard", "filter": [create_stemmer_filter(16_000, 32_000)]}
    print(f"  {describe_response(send_request('POST', f'{cluster.get_url()}/_analyze', body, timeout=60))}")
    return wait_until(cluster.describe_exits, 2)


CASES = {
    "nested_mapping": send_nested_mapping,
    "setting_prefix": send_setting_prefix,
    "stemmer_rule": send_stemmer_rule,
    "analyze": analyze_with_stemmer_rule,
}

if __name__ == "__main__":
    run_reproduction(lambda: run_cases(CASES))
