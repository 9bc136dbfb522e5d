"""crowds.py FOLDER PORT: crowds at one key, and then releases while a shard is down."""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from nodes import *

folder, port = sys.argv[1], int(sys.argv[2])
pool = ThreadPoolExecutor(96)


def insist(method, path, body=None):
    while (answer := ask(port, method, path, body))[0] not in (200, 202):
        assert answer[0] in (0, 429, 503, 504), answer
        time.sleep(0.2)
    return answer[1]


def stock(key, seats, each):
    puts = [dict(channel="seats", key=f"k{key}", tuple={"n": n}, count=each) for n in range(seats)]
    for first in range(0, seats, 200):
        insist("PUT", f"/v1/transactions/s{key}-{first}", {"put": puts[first : first + 200]})


def hoard(name, key):
    wish = dict(first=key, many=1, keys=1000, millis=3_600_000)
    insist("PUT", f"/v1/workflows/{name}", {"type": "hoard", "input": wish})


def holders(key):
    found, after = [], ""
    while after is not None:
        page = insist("GET", f"/v1/admin/reservations?channel=seats&key=k{key}" + (after and f"&after={after}"))
        found, after = found + page["reservations"], page["next"]
    return found


def crowd(key, seats, each, size, with_rivals=False):
    def one(n):
        if with_rivals and n % 2:
            take = dict(channel="seats", key=f"k{key}", match={"n": 0})
            insist("PUT", f"/v1/transactions/c{key}-{n}", {"take": [take]})
        else:
            hoard(f"c{key}-{n}", key)

    stock(key, seats, each)
    list(pool.map(one, range(size)))
    for _ in range(30):
        statuses = pool.map(lambda n: insist("GET", f"/v1/workflows/c{key}-{n}"), range(size))
        tally = Counter(it.get("reason") or it["state"] for it in statuses)
        if tally["running"] == len(holders(key)):
            break
        time.sleep(2)
    say(size, "for", seats, "times", each, dict(tally), "tickets", len(holders(key)))


def leader(kind, name):
    return shards[insist("GET", f"/v1/placement?{kind}={name}")["shard"]]["leader"]


fermata("up", "--dir", folder, "--replicas", 1, "--shards", 3, "--port", port)
try:
    cluster = nodes(folder)
    fermata("deploy", HALL, "--cluster", cluster[0]["http"], "--service", f"desk=http://127.0.0.1:{port + 9}")
    overview = insist("GET", "/v1/cluster")
    shards = overview["shards"]
    victim = next(it for it in cluster[1:] if it["id"] != overview["sequencer"]["leader"])
    dead, well = (next(k for k in range(10, 99) if leader("key", f"k{k}") == it) for it in (victim["id"], "n1"))
    last, *others = [f"r{n}" for n in range(1200) if leader("workflow", f"r{n}") == "n1"]
    stock(dead, 1, 1000)
    stock(well, 1, 1)
    hoard(last, well)
    list(pool.map(lambda it: hoard(it, dead), others))
    while len(holders(dead)) < len(others):
        time.sleep(0.2)
    os.kill(victim["pid"], signal.SIGSTOP)
    try:
        list(pool.map(lambda it: insist("DELETE", f"/v1/workflows/{it}"), others))
        time.sleep(2)
        insist("DELETE", f"/v1/workflows/{last}")
        since = time.time()
        while holders(well) and time.time() < since + 20:
            time.sleep(0.1)
        say("behind", len(others), "releases for a frozen shard: tickets", len(holders(well)), "after", time.time() - since)
    finally:
        os.kill(victim["pid"], signal.SIGCONT)
    time.sleep(3)
    say("after the thaw", len(holders(well)), len(holders(dead)))
    crowd(1, 1, 1000, 5000)
    crowd(2, 1, 3000, 5000, with_rivals=True)
    crowd(3, 2000, 1, 2000)
    crowd(5, 100, 1, 5000)
    crowd(4, 1000, 1, 5000)
finally:
    fermata("down", "--dir", folder)
