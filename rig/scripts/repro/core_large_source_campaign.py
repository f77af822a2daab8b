"""Runs history_recorder with sources of up to 20 kB. Only sources from 256 bytes on are stored as deltas, and only those
from 4 kB on make the sequencer withdraw items.

Arguments: OUTPUT_DIRECTORY SEED DURATION FAULTS [LOCAL_UP_OPTIONS]. Afterwards, run history_checker.py.
"""

import argparse
import signal
import sys
from pathlib import Path

import history_recorder as recorder


class PaddingClient(recorder.Client):
    def create_operation(self, index: str, last_results: dict) -> dict:
        operation = super().create_operation(index, last_results)
        if "source" in operation:
            lengths = [130, 200] if index == "large" else [130, 130, 130, 200, 200, 500, 500, 2500, 10_000]
            # The padding precedes the patched fields, so that an update changes at most 64 consecutive bytes.
            padding = self.random.randbytes(self.random.choice(lengths)).hex()
            operation["source"] = {"padding": padding, "token": "", "tag": "", **operation["source"]}
        return operation


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
recorder.Client = PaddingClient
options = argparse.Namespace(
    output_directory=Path(sys.argv[1]),
    seed=int(sys.argv[2]),
    duration=float(sys.argv[3]),
    faults=sys.argv[4],
    warm_up=5,
    regions=1,
    stale_after=10,
    bulk_rate=2000,
    read_rate=6,
    fault_gap=4,
    previews=True,
    mostly_idle=False,
)
recorder.record_history(options, sys.argv[5:])
