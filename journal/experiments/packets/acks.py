"""Counts TCP's segments for each request and response on links that carry eight exchanges a second."""

import asyncio
import random
import socket
import struct

LINKS, SECONDS, RATE, SERVICE = 40, 6, 4, 0.006


def segments(sock):
    return struct.unpack_from("I", sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 200), 136)[0]


def pair():
    with socket.create_server(("127.0.0.1", 0)) as server:
        ends = socket.create_connection(server.getsockname()), server.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return ends


async def run(same_link, rearm_seconds):
    loop, ends, asked = asyncio.get_running_loop(), [], 0

    def on_readable(sock, back):
        for _ in range(sock.recv(65536).count(b"?")):
            loop.call_later(SERVICE, back.send, b"." * 60)

    async def ask(sock):
        nonlocal asked
        while True:
            await asyncio.sleep(random.expovariate(RATE))
            asked += 1
            sock.send(b"?" + b"-" * 300)

    async def rearm():
        while True:
            await asyncio.sleep(rearm_seconds)
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    for _ in range(LINKS):
        (a0, b0), (a1, b1) = pair(), pair()
        ends += [a0, b0, a1, b1]
        for sock, other in (a0, a1), (a1, a0), (b0, b1), (b1, b0):
            loop.add_reader(sock, on_readable, sock, sock if same_link else other)
    tasks = [loop.create_task(ask(end)) for end in ends] + ([loop.create_task(rearm())] if rearm_seconds else [])
    await asyncio.sleep(2)
    before, asked = sum(map(segments, ends)), 0
    await asyncio.sleep(SECONDS)
    print(f"same link {same_link}, delayed acks armed each {rearm_seconds} s: {(sum(map(segments, ends)) - before) / asked:.2f}")
    for task in tasks:
        task.cancel()


async def main():
    await asyncio.gather(*(run(same, rearm) for same in (False, True) for rearm in (0, 0.25, 0.05, 0.025)))


asyncio.run(main())
