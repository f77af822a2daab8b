"""Prints the delay that 1% packet loss adds to a tick, for several ways to send 3,200 packets/s over TCP.

A lost packet blocks its connection for 280 ms, and again if its retransmission is lost. Congestion windows are ignored.
"""

import random

BLOCK_COUNT, BLOCK_INTERVAL_MS, BLOCK_PACKET_COUNT = 60_000, 12.5, 40
LOSS_RATIO, REPAIR_MS = 0.01, 280


def simulate_delays(connection_count: int, data_count: int, parity_count: int) -> list[float]:
    """Any `data_count` symbols restore a block. With a `data_count` of 1, each parity symbol is a duplicate."""
    generator = random.Random(1)
    release_times = [0.0] * connection_count
    delays, delivery_time, connection = [], 0.0, 0
    for block_index in range(BLOCK_COUNT):
        send_time, arrival_times = block_index * BLOCK_INTERVAL_MS, []
        for _ in range(data_count + parity_count):
            connection = (connection + 1) % connection_count
            for _ in range(BLOCK_PACKET_COUNT // data_count):
                arrival_time = send_time
                while generator.random() < LOSS_RATIO:
                    arrival_time += REPAIR_MS
                release_times[connection] = max(release_times[connection], arrival_time)
            arrival_times.append(release_times[connection])
        delivery_time = max(delivery_time, sorted(arrival_times)[data_count - 1])
        delays.append(delivery_time - send_time)
    return sorted(delays)


print("connections, data and parity symbols: p50, p99 and p99.9 in ms")
for connections in (4, 32, 64):
    for symbol_counts in ((1, 0), (1, 1), (1, 2), (20, 5), (20, 13)):
        sorted_delays = simulate_delays(connections, *symbol_counts)
        print(connections, symbol_counts, [round(sorted_delays[int(q * BLOCK_COUNT)]) for q in (0.5, 0.99, 0.999)])
