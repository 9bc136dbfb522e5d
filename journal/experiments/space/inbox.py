"""Times an inbox that is sorted by a label. Usage: inbox.py URL, with the requisition deployed and its services pulled."""

import concurrent.futures
import http.client
import json
import statistics
import sys
import time
import urllib.parse

URL = urllib.parse.urlsplit(sys.argv[1])
INBOXES = {"ann": 100, "bob": 1_000, "cyd": 10_000}


def ask(method, path, body=None):
    while True:
        connection = http.client.HTTPConnection(URL.hostname, URL.port)
        connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        answer = json.loads(response.read())
        connection.close()
        if response.status < 429:
            assert response.status < 300, answer
            return answer
        time.sleep(0.2)


def start(approver, n):
    request = {"requester": "r", "item": f"i{n % 100}", "quantity": 1, "unitCents": 1, "approvers": [approver]}
    ask("PUT", f"/v1/workflows/{approver}-{n}", {"type": "requisition", "input": request})


stock = [{"channel": "supplies", "key": f"i{n}", "tuple": {}, "count": 1_000} for n in range(100)]
ask("PUT", "/v1/transactions/stock", {"put": stock})
for name, size in INBOXES.items():
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(start, [name] * size, range(size)))
for name, size in INBOXES.items():
    path = f"/v1/workflows?state=running&label.approver={name}&order=label.due"
    while ask("GET", path)["count"] < size:
        time.sleep(1)
    times = []
    for _ in range(40):
        began = time.perf_counter()
        dues = [status["labels"]["due"][0][:19] for status in ask("GET", path)["workflows"]]
        times.append(1000 * (time.perf_counter() - began))
        assert dues == sorted(dues) and len(dues) == 50
    print(f"{size}: p50 {statistics.median(times):.0f} ms, max {max(times):.0f} ms")
