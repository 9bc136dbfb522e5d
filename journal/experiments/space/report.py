"""Times large reads. usage: report.py URL [load]. `load` first puts a million orders of 10,000 buyers."""

import concurrent.futures
import json
import random
import re
import sys
import time
import urllib.request

URL = sys.argv[1]


def ask(method, path, body=None):
    request = urllib.request.Request(URL + path, body and json.dumps(body).encode(), {"content-type": "application/json"}, method=method)
    return urllib.request.urlopen(request).read()


def put(batch):
    chance = random.Random(batch)
    puts = [
        {"channel": "orders", "key": f"b{int(10_000 * chance.random() ** 4)}",
         "tuple": {"order": f"po-{batch}-{i}", "month": chance.randrange(12), "amount": chance.randrange(99_999), "supplier": "s7",
                   "lines": [{"item": f"i{chance.randrange(10_000)}", "quantity": 2}], "quotes": [chance.randbytes(8).hex() for _ in range(10)]}}
        for i in range(1_000)
    ]
    while True:
        try:
            if b"committed" in ask("PUT", f"/v1/transactions/load-{batch}", {"put": puts}):
                return
        except OSError:
            time.sleep(0.5)


def read(query):
    rows, after = 0, None
    while True:
        page = ask("POST", "/v1/reads", {"queries": [query], "limit": 10_000, "after": after})
        rows += page.count(b'"count"')
        if not (more := re.search(rb'"next":"(.*)"', page[-4_000:])):
            return rows
        after = more[1].decode()


def feed():
    rows, after = 0, ""
    while rows < 1_000_000:
        page = ask("GET", f"/v1/changes?channel=orders&limit=10000{after}")
        rows += page.count(b'"count"')
        after = "&after=" + re.search(rb'"next":"(.*)"', page[-200:])[1].decode()
    return rows


def timed(name, work):
    began = time.monotonic()
    try:
        print(f"{name}: {work()} in {time.monotonic() - began:.2f} s", flush=True)
    except OSError as failure:
        print(f"{name}: {failure} after {time.monotonic() - began:.2f} s", flush=True)


if sys.argv[2:]:
    timed("thousands put", lambda: len(list(concurrent.futures.ThreadPoolExecutor(3).map(put, range(1_000)))))
for month in range(2):
    timed("a month", lambda: read({"channel": "orders", "match": {"month": month}}))
timed("the largest buyer's month", lambda: read({"channel": "orders", "key": "b0", "match": {"month": 3}}))
timed("all orders", lambda: read({"channel": "orders"}))
timed("the feed", feed)
