"""Times ordered reads, look-ups and puts at a million orders. Usage: ordered.py URL [ORDERS]. Every answer is checked."""

import concurrent.futures
import datetime
import http.client
import json
import random
import statistics
import sys
import time
import urllib.parse

URL = urllib.parse.urlsplit(sys.argv[1])
COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 1_000_000
BATCH = 2_000
START = datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc)
chance = random.Random(7)


def ask(connection, method, path, body):
    while True:
        connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        answer = json.loads(response.read())
        if response.status < 429:
            assert response.status == 200, answer
            return answer
        time.sleep(0.2)


def connect():
    return http.client.HTTPConnection(URL.hostname, URL.port)


def placed(n):
    return (START + datetime.timedelta(milliseconds=31_250 * n)).isoformat().replace("+00:00", "Z")


def order(n):
    return {"n": n, "placed": placed(n), "ref": f"S-{n}", "status": "open" if n % 20 == 0 else "done",
            "amount": n * 7919 % 100_000, "lines": [{"item": f"i{n % 997}", "quantity": 2, "price": 1250}]}


def put(name, numbers, buyer_of):
    puts = [{"channel": "orders", "key": buyer_of(n), "tuple": order(n)} for n in numbers]
    assert ask(connect(), "PUT", "/v1/transactions/" + name, {"put": puts})["state"] == "committed"


def page(connection, query, after=None):
    rows = []
    while True:
        answer = ask(connection, "POST", "/v1/reads", {"queries": [query], "limit": 50 - len(rows), "after": after})
        rows += [row["tuple"]["n"] for row in answer["results"][0]]
        after = answer["next"]
        if after is None or len(rows) == 50:
            return rows


def case(name, draw):
    """The first read scans, and starts the build. The others come once a read has become quick."""
    connection = connect()

    def once():
        query, expected = draw()
        began = time.perf_counter()
        rows = page(connection, {"channel": "orders", **query})
        millis = 1000 * (time.perf_counter() - began)
        assert rows == expected, (query, rows, expected)
        return millis

    began = time.perf_counter()
    first = once()
    while once() > 30 and time.perf_counter() - began < 90:
        time.sleep(0.5)
    ready = time.perf_counter() - began
    for _ in range(500):
        once()
    times = sorted(once() for _ in range(1000))
    print(f"{name}: first {first:.0f} ms, ready {ready:.1f} s, p50 {statistics.median(times):.1f},"
          f" p99 {times[989]:.1f}, max {times[-1]:.1f} ms", flush=True)


def newest(query, numbers):
    def draw():
        at = chance.randrange(len(numbers) // 2, len(numbers))
        where = {"placed": {"below": placed(numbers[at])}}
        return {**query, "where": where, "order": "-placed"}, list(numbers[max(0, at - 50):at])[::-1]
    return draw


def by_reference():
    n = chance.randrange(COUNT)
    return {"match": {"ref": f"S-{n}"}}, [n]


def time_of_puts(name, first):
    began = time.perf_counter()
    for at in range(first, first + 20 * BATCH, BATCH):
        put(f"more-{at}", range(at, at + BATCH), lambda n: f"b{100 + n % 9000}")
    print(f"{name}: {1e6 * (time.perf_counter() - began) / (20 * BATCH):.0f} us a put", flush=True)


buyers = ["large" if chance.random() < 0.3 else f"b{int(10_000 * chance.random() ** 3)}" for _ in range(COUNT)]
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    list(pool.map(lambda at: put(f"fill-{at}", range(at, at + BATCH), buyers.__getitem__), range(0, COUNT, BATCH)))
large = [n for n in range(COUNT) if buyers[n] == "large"]
middling = [n for n in range(COUNT) if buyers[n] == "b20"]
time_of_puts("no index", COUNT)
case(f"a buyer of {len(large)}", newest({"key": "large"}, large))
case("the same, open ones", newest({"key": "large", "match": {"status": "open"}}, [n for n in large if n % 20 == 0]))
case(f"a buyer of {len(middling)}", newest({"key": "b20"}, middling))
time_of_puts("indexes of other keys", 2 * COUNT)
case("all buyers", newest({}, range(COUNT)))
case("by reference", by_reference)
time_of_puts("two indexes across keys", 3 * COUNT)
