"""Runs three log nodes and three relays on the kernel's TCP, each in its own network namespace. Needs root.

Usage: wan-link.py CLASS_PATH LOG_PREFIX SECOND:EVENT...
An event is kill or pause (of the leader), kill-relay or pause-relay (of the first relay), rate=MEGABITS, leader-rate=MEGABITS,
jitter=MILLISECONDS, loss=PERCENT, cut=1, cut=0 or end. The lag is that of the last relay. The link has a round trip of
250 ms. Busy log nodes get equal shares of it, and each has a queue that drops packets beyond 50 ms. MTU applies to the link alone.
"""
import ctypes
import fcntl
import math
import os
import random
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque

NAMES = ["home-1", "home-2", "home-3", "far-1", "far-2", "far-3"]
RELAY_INDEX = 3
CLONE_NEWNET, TUNSETIFF, TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001


def enter_namespace(index: int) -> int:
    """Moves this process to a new network namespace, and returns the descriptor of its only device."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise OSError("unshare(CLONE_NEWNET) failed")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", TUN_WITHOUT_HEADER))
    subprocess.run(f"ip link set wan mtu 60000 up && ip address add 192.0.2.{index + 1}/32 dev wan"
                   " && ip route add 192.0.2.0/24 dev wan congctl bbr", shell=True, check=True)
    for other_index in range(len(NAMES)):
        if (other_index < RELAY_INDEX) != (index < RELAY_INDEX):
            subprocess.run(["ip", "route", "add", f"192.0.2.{other_index + 1}", "dev", "wan", "congctl", "bbr",
                            "mtu", os.environ.get("MTU", "60000")], check=True)
    return device


def forward_packets(devices: list[int], processes: list[subprocess.Popen[bytes]], start: float, events: deque[tuple[float, str]]) -> None:
    queues: list[deque[bytes]] = [deque() for _ in range(RELAY_INDEX)]
    queue_bytes, virtual_times = [0] * RELAY_INDEX, [0] * RELAY_INDEX
    outbound: deque[tuple[float, bytes]] = deque()
    inbound: deque[tuple[float, bytes]] = deque()
    values = {"rate": 200.0, "jitter": 0.0, "cut": 0.0, "loss": 0.0, "leader-rate": math.inf}
    leader_free_time = -math.inf
    leader_packets: deque[tuple[float, bytes]] = deque()
    free_time, virtual_time = -math.inf, 0
    while events:
        now = time.monotonic() - start
        if now >= events[0][0]:
            name, _, value = events.popleft()[1].partition("=")
            if value:
                values[name] = float(value)
            elif name != "end":
                process = processes[RELAY_INDEX if name.endswith("relay") else 0]
                process.send_signal(signal.SIGKILL if name.startswith("kill") else signal.SIGSTOP)
        bytes_per_second = values["rate"] * 1e6 / 8
        packets: list[tuple[int, bytes]] = []
        for device in select.select(devices, [], [], 0.001)[0]:
            index, packet = devices.index(device), os.read(device, 65536)
            if index > 0:
                packets.append((index, packet))
            elif leader_free_time < now + 0.05:
                leader_free_time = max(leader_free_time, now) + len(packet) * 8e-6 / values["leader-rate"]
                leader_packets.append((leader_free_time, packet))
        while leader_packets and leader_packets[0][0] <= now:
            packets.append((0, leader_packets.popleft()[1]))
        for index, packet in packets:
            if packet[0] >> 4 != 4:
                continue
            if (index < RELAY_INDEX) == (packet[19] - 1 < RELAY_INDEX):
                os.write(devices[packet[19] - 1], packet)
            elif values["cut"] or 100 * random.random() < values["loss"]:
                continue
            elif index >= RELAY_INDEX:
                inbound.append((now + 0.125, packet))
            elif queue_bytes[index] * sum(map(bool, queues)) <= 0.05 * bytes_per_second:
                virtual_times[index] = max(virtual_times[index], virtual_time)
                queues[index].append(packet)
                queue_bytes[index] += len(packet)
        while free_time <= now and any(queues):
            virtual_time, index = min((virtual_times[i], i) for i in range(RELAY_INDEX) if queues[i])
            packet = queues[index].popleft()
            queue_bytes[index] -= len(packet)
            virtual_times[index] += len(packet)
            free_time = max(free_time, now - 0.005) + len(packet) / bytes_per_second
            outbound.append((now + 0.125 + values["jitter"] / 1e3 * abs(math.sin(2 * now)), packet))
        for in_flight in (inbound, outbound):
            while in_flight and in_flight[0][0] <= now:
                packet = in_flight.popleft()[1]
                os.write(devices[packet[19] - 1], packet)


def print_summary(log_path: str) -> None:
    with open(log_path) as log:
        lines = log.readlines()
    samples = [[float(field) for field in line.split()[1:]] for line in lines if line.startswith("sample")]
    windows = [[sample for sample in samples if second <= sample[0] < second + 2] for second in range(0, int(samples[-1][0]), 2)]
    print("lag, s      ", *(f"{max(sample[1] for sample in window):4.2f}" for window in windows))
    print("bulk, Mbit/s", *(f"{(window[-1][2] - window[0][2]) * 4e-6:4.0f}" for window in windows))
    print("parents     ", *(line.split()[-4] for line in lines if "receiving from" in line))


def run_experiment(class_path: str, log_prefix: str, *arguments: str) -> None:
    events = deque((float(argument.split(":")[0]), argument.split(":")[1]) for argument in arguments)
    election_seconds = next((second + 0.7 for second, name in events if name in ("kill", "pause")), 1e9)
    devices: list[int] = []
    processes: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory() as directory:
        command = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", class_path, "WanNode"]
        subprocess.run([*command, "certificates", "0", "0", directory], check=True)
        start = time.monotonic() + 12
        options = [str(int(start * 1e9)), str(election_seconds), directory, os.environ.get("LIVE_MEGABITS", "82")]
        try:
            for index, name in enumerate(NAMES):
                devices.append(enter_namespace(index))
                with open(f"{log_prefix}-{name}.log", "w") as log:
                    processes.append(subprocess.Popen([*command, name, *options], stdout=log, stderr=log))
            forward_packets(devices, processes, start, events)
        finally:
            for process in processes:
                process.kill()
                process.wait()
    print_summary(f"{log_prefix}-far-3.log")


run_experiment(*sys.argv[1:])
