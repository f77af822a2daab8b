"""While home analyzes one document under 1 MB, no write to any index is saved.

Promises WR-18, WR-19 and LM-07. Expected: the document is saved or gets 400, and meanwhile a small write to another index
is saved within its `timeout` of 20 s.

Case keyword_trigrams: the `keyword` tokenizer with an `ngram` filter of 3 characters, and a plain text of 900 kB, which is
under the limit of 2,000,000 tokens. The filter takes quadratic time in a token. With --control, the tokenizer is `standard`.
Case html_strip: the built-in `html_strip` filter, and a text of 450,000 times "<?". With --control, the text has "<b>".
Case wide_ngram: an `ngram` tokenizer of 1 to 255 characters, and a text of 990 kB, which is over the limit of 2,000,000
tokens after its first kilobyte. With --control, the text has 2 kB, and gets that 400.
Case empty_alternatives: a `pattern_replace` pattern of 139 characters that backtracks without reading a character, so the
limit of 256 steps per character never applies; the text is "hello". With --control, the pattern has 3 groups instead of 45.

Name cases on the command line to run only those. `--heap 4g` changes the heap from the default of 1g.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction, send_request
from stress_support import StressCluster, create_index, describe_response, run_cases, send_timed_request


def check_other_write(cluster: StressCluster, index: str, components: dict, analyzer: dict, text: str) -> str:
    url = cluster.get_url()
    create_index(url, f"{index}_other", {"title": {"type": "text"}}, {"number_of_shards": 1})
    definition = {
        "settings": {"number_of_shards": 1, "analysis": {**components, "analyzer": {"custom_text": analyzer}}},
        "mappings": {"properties": {"description": {"type": "text", "analyzer": "custom_text"}}},
    }
    response = send_request("PUT", f"{url}/{index}", definition)
    print(f"  create index: {describe_response(response)}")
    if response.status == 400:
        return ""
    with ThreadPoolExecutor(1) as pool:
        trigger = pool.submit(send_timed_request, "PUT", f"{url}/{index}/_doc/1?timeout=20s", {"description": text}, 25)
        time.sleep(1)
        other_url = f"{cluster.get_url(gateway_index=1)}/{index}_other/_doc/1?timeout=20s"
        response, seconds = send_timed_request("PUT", other_url, {"title": "coat"}, timeout=25)
        print(
            f"  document of {len(text)} characters: {trigger.result()[1]} s, {describe_response(trigger.result()[0])}"
        )
    print(f"  write to another index: {seconds} s, {describe_response(response)}")
    if exits := cluster.describe_exits():
        return exits
    return (
        ""
        if response.status == 201
        else f"a write to another index got {describe_response(response)} after {seconds} s"
    )


def check_keyword_trigrams(cluster: StressCluster) -> str:
    components = {"filter": {"trigrams": {"type": "ngram", "min_gram": 3, "max_gram": 3}}}
    analyzer = {"tokenizer": "standard" if IS_CONTROL else "keyword", "filter": ["lowercase", "trigrams"]}
    return check_other_write(cluster, "keyword_trigrams", components, analyzer, "wool coat " * 90_000)


def check_html_strip(cluster: StressCluster) -> str:
    text = "<b>" * 300_000 if IS_CONTROL else "<?" * 450_000
    return check_other_write(cluster, "html_strip", {}, {"tokenizer": "standard", "char_filter": ["html_strip"]}, text)


def check_wide_ngram(cluster: StressCluster) -> str:
    components = {"tokenizer": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 255}}}
    text = "wool coat " * (200 if IS_CONTROL else 99_000)
    return check_other_write(cluster, "wide_ngram", components, {"tokenizer": "grams", "filter": ["lowercase"]}, text)


def check_empty_alternatives(cluster: StressCluster) -> str:
    pattern = "(|)" * (3 if IS_CONTROL else 45) + "\\z\\A"
    components = {"filter": {"replace": {"type": "pattern_replace", "pattern": pattern}}}
    return check_other_write(
        cluster, "empty_alternatives", components, {"tokenizer": "standard", "filter": ["replace"]}, "hello"
    )


run_reproduction(
    lambda: run_cases(
        {
            "keyword_trigrams": check_keyword_trigrams,
            "html_strip": check_html_strip,
            "wide_ngram": check_wide_ngram,
            "empty_alternatives": check_empty_alternatives,
        }
    )
)
