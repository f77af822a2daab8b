#!/usr/bin/env python3
"""SC-11: a `write` key and a `read` key read a hidden, unmapped value from the metric `channel_log_bytes`.

An update logs the whole merged source, compressed. A visible field that repeats a prefix of the hidden value makes
that record shorter. Expected: the sizes do not yield the digits. --control updates a document without that value.
"""

import secrets

from access_support import SecureClient, create_client, create_secure_cluster
from harness import IS_CONTROL, run_reproduction, wait_until

KNOWN_PREFIX = "+49171"
DIGIT_COUNT = 7
PADDINGS = ["".join(letter * 20 for letter in "ABCD"[:count]) for count in range(1, 5)]
METRIC_PREFIX = 'tidemark_channel_log_bytes{role="relay"} '


def read_log_size(reader: SecureClient) -> float:
    lines = reader.require_success("GET", "/metrics").splitlines()
    return sum(float(line.removeprefix(METRIC_PREFIX)) for line in lines if line.startswith(METRIC_PREFIX))


def measure_record_size(writer: SecureClient, reader: SecureClient, document_id: str, note: list) -> float:
    previous_size = read_log_size(reader)
    writer.require_success("POST", f"/listings/_update/{document_id}?refresh=true", {"doc": {"note": note}})
    return previous_size and wait_until(lambda: read_log_size(reader) - previous_size, 5, 0.01)


def infer_digits(writer: SecureClient, reader: SecureClient, document_id: str) -> str:
    """Appends the digit with the shortest records. Each padding gives the compressed bits another alignment."""
    prefix = KNOWN_PREFIX
    measure_record_size(writer, reader, document_id, [])  # Absorbs the records of the setup.
    for _ in range(DIGIT_COUNT):
        sizes = dict.fromkeys("0123456789", 0.0)
        for padding in PADDINGS:
            for digit in sizes:
                note = [padding, {"seller_phone": f"{prefix}{digit}~"}, "z" * 20]
                sizes[digit] += measure_record_size(writer, reader, document_id, note)
        prefix += min(sizes, key=sizes.__getitem__)
    return prefix


def check_index(admin: SecureClient, writer: SecureClient, reader: SecureClient) -> list[str]:
    phone = f"{KNOWN_PREFIX}{secrets.randbelow(10**DIGIT_COUNT):0{DIGIT_COUNT}}"
    mappings = {"_source": {"excludes": ["seller_phone"]}, "properties": {"title": {"type": "text"}}}
    admin.require_success("PUT", "/listings", {"mappings": mappings})
    admin.require_success("PUT", "/listings/_doc/1", {"title": "Oak table", "seller_phone": phone})
    admin.require_success("PUT", "/listings/_doc/2?refresh=true", {"title": "Oak table"})
    inferred = infer_digits(writer, reader, "2" if IS_CONTROL else "1")
    print(f"seller_phone is {phone}; inferred {inferred}")
    return [f"the metric yields the hidden [{phone}] as [{inferred}]"] if inferred == phone else []


def reproduce() -> list[str]:
    with create_secure_cluster("--regions", 1) as cluster:
        return check_index(*(create_client(cluster, role) for role in ("admin", "write", "read")))


if __name__ == "__main__":
    run_reproduction(reproduce)
