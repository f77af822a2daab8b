"""Usage: change-feed-consumers.py URL INDEX CONSUMER_COUNT SECONDS PARAMETERS

Follows the feed, and prints each consumer's rate and its delay behind a reader that polls the watermark every 5 ms.
"""
import bisect
import http.client
import json
import multiprocessing
import sys
import time
from urllib.parse import urlparse

url, index, consumer_count, seconds, parameters = sys.argv[1:]
deadline = time.monotonic() + float(seconds)


def record_positions(is_consumer):
    connection = http.client.HTTPConnection(urlparse(url).netloc)
    samples, change_count, cursor = [], 0, ""
    while time.monotonic() < deadline:
        connection.request("GET", f"/{index}/_changes?wait=1s&{parameters}{cursor}" if is_consumer else f"/{index}/_doc/none")
        response = connection.getresponse()
        body = response.read()
        if is_consumer:
            assert response.status == 200, body
            trailer = json.loads(b"{" + body[body.rindex(b'"cursor":'):])
            cursor, seq_no = "&cursor=" + trailer["cursor"], trailer["cursor_seq_no"]
            change_count += body.count(b'{"_seq_no":')
        else:
            seq_no = int(response.getheader("X-Tidemark-Watermark"))
        if not samples or seq_no > samples[-1][0]:
            samples.append((seq_no, time.monotonic()))
        time.sleep(0 if is_consumer else 0.005)
    return samples, change_count


with multiprocessing.get_context("fork").Pool(int(consumer_count) + 1) as pool:
    (watermarks, _), *consumers = pool.map(record_positions, [False] + [True] * int(consumer_count), 1)
delays = sorted(
    1000 * (samples[bisect.bisect_left(samples, (seq_no, 0))][1] - seen_at)
    for samples, _ in consumers
    for seq_no, seen_at in watermarks[10:]
    if seq_no <= samples[-1][0])
if delays:
    print("changes/s of the slowest consumer", round(min(count for _, count in consumers) / float(seconds)),
          "records behind at the end", watermarks[-1][0] - min(samples[-1][0] for samples, _ in consumers),
          "delay in ms", {rank: round(delays[int(rank * (len(delays) - 1))]) for rank in (0.5, 0.99, 0.999, 1)})
