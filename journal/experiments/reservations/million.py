"""million.py FOLDER PORT SECONDS: a million reservations on one node, which all end after SECONDS."""

import sys
from concurrent.futures import ThreadPoolExecutor
from nodes import *

folder, port, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
KEYS, EACH, ALL = 100_000, 20, 1_000_000


def insist(path, body):
    while (answer := ask(port, "PUT", path, body))[0] not in (200, 202):
        assert answer[0] in (0, 429, 503, 504), answer
        time.sleep(0.2)
    return answer[1]


def live():
    return int(metric(port, "fermata_shard_reservations"))


def measure(when):
    heap = run("jcmd", node["pid"], "GC.class_histogram").splitlines()
    say(when, "live", live(), "heap", heap[-1], "disk", run("du", "-m", "-d1", node["data"]).split())


def take(name, key):
    body = {"take": [{"channel": "seats", "key": f"k{key}", "count": ALL // KEYS}]}
    return insist(f"/v1/transactions/{name}{key}", body).get("reason")


def stock(first):
    seats = {"channel": "seats", "tuple": {"n": 0}, "count": ALL // KEYS}
    insist(f"/v1/transactions/s{first}", {"put": [dict(seats, key=f"k{first + i}") for i in range(200)]})


def hoard(first):
    wish = dict(first=first, many=EACH, keys=KEYS, millis=int((end - time.time()) * 1000))
    insist(f"/v1/workflows/h{first}", {"type": "hoard", "input": wish})


fermata("up", "--dir", folder, "--nodes", 1, "--replicas", 1, "--shards", 4, "--port", port)
try:
    (node,) = nodes(folder)
    url = node["http"]
    fermata("deploy", HALL, "--cluster", url, "--service", f"desk=http://127.0.0.1:{port + 9}")
    pool = ThreadPoolExecutor(8)
    list(pool.map(stock, range(0, KEYS, 200)))
    measure("stocked")
    end = time.time() + seconds
    for first in range(0, ALL, 10_000):
        if time.time() > end - 60:
            break
        list(pool.map(hoard, range(first, first + 10_000, EACH)))
        asked = first + 10_000
        while live() < asked - 20_000 and time.time() < end:
            time.sleep(0.3)
        if asked % 50_000 == 0:
            say(live())
        if asked in (250_000, 500_000):
            time.sleep(5)
            measure("on the way")
    while live() < asked and time.time() < end:
        time.sleep(1)
    measure("all")
    kill(node)
    time.sleep(1)
    start(node)
    say("started again")
    say("a rival is told", take("a", 0))
    say("rivals are told", {take("b", key) for key in range(0, KEYS, 200)})
    measure("restarted")
    time.sleep(max(0, end - time.time() - 1))
    say("one second before the first is due", live())
    while left := live():
        waits = []
        for _ in range(40):
            sent = time.time()
            insist(f"/v1/transactions/p{time.time_ns()}", {"put": [{"channel": "x", "key": str(sent), "tuple": {}}]})
            waits.append(time.time() - sent)
            time.sleep(0.1)
        say(left, "left; a bystander's median and slowest put", sorted(waits)[20], max(waits))
    say("rivals are told", {take("c", key) for key in range(0, KEYS, 200)})
    measure("expired")
finally:
    fermata("down", "--dir", folder)
