"""Measures one TCP connection through a forwarder that stalls, as on a host that is short of CPU.

Usage: unshare --net python3 stalled-host.py CONGESTION_CONTROL MEAN_STALL_MS
The sender offers 10 MB/s without stalls for 3 s, and then as much as it can for 12 s with stalls.
"""

import fcntl
import os
import random
import select
import socket
import struct
import subprocess
import sys
import threading
import time

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
STALL_START = time.monotonic() + 3
MEASURED_SECONDS = 12


def forward_packets(tun: int, mean_stall_seconds: float) -> None:
    generator = random.Random(1)
    while select.select([tun], [], []):
        if time.monotonic() > STALL_START:
            time.sleep(generator.expovariate(1 / mean_stall_seconds))
        packets = []
        while select.select([tun], [], [], 0)[0]:
            packets.append(os.read(tun, 65536))
        for packet in packets:
            # Swapping the addresses returns the packet to this namespace, and keeps its checksums valid.
            os.write(tun, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])


def send_stream(congestion_control: str) -> None:
    sender = socket.socket()
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
    sender.connect(("10.0.0.2", 9300))
    while True:
        sender.sendall(bytes(30_000))
        if time.monotonic() < STALL_START:
            time.sleep(0.003)


def measure_throughput(congestion_control: str, mean_stall_ms: int) -> float:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
    subprocess.run("ip address add 10.0.0.1/24 dev tun0".split(), check=True)
    subprocess.run("ip link set tun0 mtu 60000 up".split(), check=True)
    listener = socket.create_server(("10.0.0.1", 9300))
    threading.Thread(target=forward_packets, args=(tun, mean_stall_ms / 1000), daemon=True).start()
    threading.Thread(target=send_stream, args=(congestion_control,), daemon=True).start()
    receiver, _ = listener.accept()
    received_bytes = 0
    while time.monotonic() < STALL_START + MEASURED_SECONDS:
        byte_count = len(receiver.recv(1 << 20))
        received_bytes += byte_count if time.monotonic() > STALL_START else 0
    receiver.detach()
    return received_bytes / MEASURED_SECONDS / 1e6


print(*sys.argv[1:], f"{measure_throughput(sys.argv[1], int(sys.argv[2])):.1f} MB/s")
