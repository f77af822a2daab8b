#!/usr/bin/env python3
"""Measures a stream that starts on idle TCP connections, on the kernel's own TCP.

Usage: unshare -n python3 failover-cold-stream.py MTU CONNECTION_COUNT RAISE_WINDOW PRIME_BYTES

A TUN device reflects each packet after half the round trip, through a capped queue that drops."""
import collections, fcntl, os, select, socket, struct, subprocess, sys, threading, time

ROUND_TRIP, LINK_RATE, QUEUE_SECONDS = 0.25, 25e6, 0.05
LIVE_RATE, FRAME_BYTES, INITIAL_BACKLOG_SECONDS, STREAM_SECONDS = 7.5e6, 75_000, 0.25, 3


def reflect_packets(device):
    queues, free_times = (collections.deque(), collections.deque()), [0, 0]
    while True:
        now = time.monotonic()
        for queue in queues:
            while queue and queue[0][0] <= now:
                os.write(device, queue.popleft()[1])
        if select.select([device], [], [], 0.001)[0]:
            packet = os.read(device, 65536)
            direction = int(packet[20:22] == struct.pack(">H", 9000))
            start = max(now, free_times[direction])
            if packet[0] >> 4 == 4 and start - now < QUEUE_SECONDS:
                free_times[direction] = start + len(packet) / LINK_RATE
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                queues[direction].append((free_times[direction] + ROUND_TRIP / 2, swapped))


def measure_stream(listener, connection_count, raise_window, prime_bytes):
    delays, senders = [], []

    def receive_frames(connection):
        while frame := connection.recv(FRAME_BYTES, socket.MSG_WAITALL):
            if due := struct.unpack_from("d", frame)[0]:
                delays.append(time.monotonic() - due)

    for _ in range(connection_count):
        sender = socket.create_connection(("10.0.0.2", 9000))
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 128 << 10)
        receiver = listener.accept()[0]
        if raise_window:
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 4 << 20)
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        receiver.sendall(b"x")
        threading.Thread(target=receive_frames, args=(receiver,), daemon=True).start()
        senders.append(sender)
    primers = [threading.Thread(target=s.sendall, args=(bytes(prime_bytes // FRAME_BYTES * FRAME_BYTES),)) for s in senders]
    for primer in primers:
        primer.start()
    time.sleep(12)
    frame_count = int(STREAM_SECONDS * LIVE_RATE / FRAME_BYTES)
    queues, start = [collections.deque() for _ in senders], time.monotonic() - INITIAL_BACKLOG_SECONDS

    def send_frames(sender, queue):
        while len(delays) < frame_count:
            sender.sendall(queue.popleft()) if queue else time.sleep(0.001)

    for sender, queue in zip(senders, queues):
        threading.Thread(target=send_frames, args=(sender, queue), daemon=True).start()
    for index in range(frame_count):
        due = start + index * FRAME_BYTES / LIVE_RATE
        time.sleep(max(0, due - time.monotonic(), FRAME_BYTES / 16e6))
        queues[index % connection_count].append(struct.pack("d", due).ljust(FRAME_BYTES, b"\0"))
    while len(delays) < frame_count and time.monotonic() < start + 20:
        time.sleep(0.01)
    return max(delays)


device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"wan", 0x1001))
subprocess.run(f"ip addr add 10.0.0.1/24 dev wan && ip link set wan mtu {sys.argv[1]} txqueuelen 10000 up", shell=True, check=True)
if (reflector := os.fork()) == 0:
    reflect_packets(device)
listener = socket.create_server(("10.0.0.1", 9000))
count, window, prime = map(int, sys.argv[2:])
try:
    print(f"mtu {sys.argv[1]}, {count} connections, raised window {window}, primed {prime}: "
          f"{measure_stream(listener, count, window, prime) * 1000:.0f} ms")
finally:
    os.kill(reflector, 9)
