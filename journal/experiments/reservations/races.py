"""races.py FOLDER PORT TIDEWELL_JAR SEED: holders and rivals on three failing nodes, and then on their backup."""

import http.server, itertools, random, sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from nodes import *

folder, port, tidewell = sys.argv[1], int(sys.argv[2]), sys.argv[3]
random.seed(sys.argv[4])
HOUR = 3_600_000
KEYS = ["d0", "c0"] * 4 + ["d1", "c1", "d2", "c2", "d3", "c3"]  # Distinct seats, and counted ones.
ITEMS = ["i0"] * 4 + ["i1", "i2", "i3"]
PLACES = [("seats", it) for it in set(KEYS)] + [("stock", it) for it in set(ITEMS)]
numbers, over = itertools.count(1), threading.Event()
sent, told, reads, broken, late = {}, defaultdict(set), [], [], []


class Services(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        told[self.headers["Fermata-Workflow"]].add(tuple(request.get("seats", ())))
        if self.path.endswith("approve"):
            time.sleep(random.random() * 2)
        answers = dict(quote=dict(amount=1, terms=""), check=dict(ok=True), approve=dict(approved=random.random() < 0.7))
        answer = answers.get(self.path.split("/")[-1])
        body = json.dumps(dict(answer, ref="r") if answer else {}).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_):
        pass


def insist(method, path, body=None):
    while (answer := ask(port + 2 * random.randrange(3), method, path, body, 2))[0] not in (200, 202, 404):
        if 400 <= answer[0] < 429:
            broken.append((path, answer))
            break
        time.sleep(0.05)
    return answer[1]


def begin(kind, wish):
    name = f"{kind}-{next(numbers)}"
    sent[name] = kind, wish
    insist("PUT", f"/v1/workflows/{name}", {"type": kind, "input": wish})
    return name


def transact(**body):
    name = f"t-{next(numbers)}"
    sent[name] = "transaction", body
    return insist("PUT", f"/v1/transactions/{name}", body)


def op(channel, key, count=1, **more):
    return [dict(channel=channel, key=key, count=count, **more)]


def wish(key, millis=0, nap=0, size=1, then=""):
    return dict(key=key, size=size, millis=millis, nap=nap, then=then)


def holder():
    begin("hold", wish(random.choice(KEYS), HOUR, random.randrange(3000), random.randint(1, 3), random.choice(["", "abort"])))


def hurried():
    """Its ticket expires at about the time of its commit."""
    begin("hold", wish(random.choice(KEYS), random.randint(1, 500), 300))


def cancelled():
    name = begin("hold", wish(random.choice(KEYS), HOUR, 20))
    time.sleep(random.random() ** 3 / 10)
    insist("DELETE", f"/v1/workflows/{name}")


def rival():
    key = random.choice(KEYS)
    if key[0] == "c":
        transact(take=op("seats", key, match={"n": 0}))
    else:
        begin("grab", wish(key, nap=random.choice([0, 100])))


def buyer():
    lines = [dict(item=it, quantity=random.randint(1, 2), price=1) for it in set(random.sample(ITEMS, 2))]
    begin("purchase", dict(buyer="b", lines=lines, suppliers=[dict(name="s", keyed=True)], minQuotes=1,
                           quoteTimeoutMs=HOUR, approvalTimeoutMs=HOUR, reserve=random.random() < 0.7))


def restock():
    key = random.choice(KEYS)
    seats = [op("seats", key, tuple={"n": next(numbers) if key[0] == "d" else 0})[0] for _ in range(2)]
    transact(put=seats + op("stock", random.choice(ITEMS), tuple={}))


def reprice():
    transact(take=op("price", "p"), put=op("price", "p", tuple={"n": next(numbers)}))
    time.sleep(2)


def reader():
    page = insist("POST", "/v1/reads", {"queries": [dict(channel=c, key=k) for c, k in PLACES], "limit": 10000})
    rows = {(*place, row["tuple"].get("n")): row["count"] for place, rows in zip(PLACES, page["results"]) for row in rows}
    reads.append((page["position"], rows))


def guard(millis):
    key = f"own{next(numbers)}"
    transact(put=op("seats", key, tuple={"n": 0}))
    before, name = time.time(), begin("hold", wish(key, millis, HOUR))
    while name not in told:
        time.sleep(0.02)
    return name, key, before, time.time()


def sentry():
    """A rival asks for one seat until it gets it, which must not be early."""
    name, key, before, after = guard(8000)
    while (status := transact(take=op("seats", key, match={"n": 0})))["state"] != "committed":
        require(status["reason"] == "reserved", "a rival was misled", status)
        time.sleep(0.15)
    require(time.time() >= before + 8, "expired early", name, time.time() - before)
    late.append(time.time() - after - 8)
    insist("DELETE", f"/v1/workflows/{name}")


def repeat(client):
    while not over.wait(random.random() / 5):
        client()


def require(holds, *otherwise):
    if not holds:
        broken.append(otherwise)


def tickets(channel, key):
    found, after = [], ""
    while after is not None:
        page = insist("GET", f"/v1/admin/reservations?channel={channel}&key={key}" + (after and f"&after={after}"))
        found, after = found + page["reservations"], page["next"]
    return found


def ending(name):
    while (status := insist("GET", f"/v1/workflows/{name}?wait=1s")).get("state") == "running" and time.time() < patience:
        pass
    return status


def wants(kind, body):
    if kind == "purchase":
        return [("stock", it["item"], it["quantity"]) for it in body["lines"]]
    if kind == "transaction":
        return [(it["channel"], it["key"], it["count"]) for it in body.get("take", [])]
    return [("seats", body["key"], body["size"])]


def changes(kind, body, status):
    if kind in ("hold", "grab"):
        return [(("seats", body["key"], n), -1) for n in status["result"]["seats"]]
    taken = [((c, k, 0 if c == "seats" else None), -n) for c, k, n in wants(kind, body)]
    return taken + [((it["channel"], it["key"], it["tuple"].get("n")), it["count"]) for it in body.get("put", [])]


def check(restored):
    """Replays every outcome and read in the serial order."""
    global patience
    patience = time.time() + 60
    names = [it for it in sent if it not in {name for name, *_ in guards}]
    statuses = [it for it in ThreadPoolExecutor(6).map(ending, names) if "state" in it]
    require(restored or len(statuses) == len(names), "workflows are missing")
    reader()
    space, tally = Counter(), Counter()
    events = [(position, 0, rows) for position, rows in reads]
    for status in statuses:
        kind, body = sent[status["id"]]
        tally[kind + "+" * body.get("reserve", False), status.get("reason") or status["state"]] += 1
        require(status["state"] != "running", "it never ended", status)
        if (body.get("millis") == HOUR or body.get("reserve")) and status["id"] in told and not restored:
            require(status.get("reason") in (None, "regret", "cancelled", "rejected"), "a holder lost", status)
            require(len(told[status["id"]]) == 1, "its seats changed", status, told[status["id"]])
            tally["holders", "rewound"] += status["rewinds"] > 0
        if status.get("position"):
            events.append((status["position"], 1 + (status["state"] == "committed"), status))
    for position, rank, it in sorted(events, key=lambda event: event[:2]):
        if rank == 0:
            require(it == {k: n for k, n in space.items() if k[:2] in PLACES}, "a read differs", position)
        elif rank == 2:
            for place, change in changes(*sent[it["id"]], it):
                space[place] += change
                require(space[place] >= 0 or place[0] == "price", "oversold", it)
            space = +space
        elif it["reason"] in ("TOO_FEW", "sold-out", "no-match"):
            short = (sum(n for at, n in space.items() if at[:2] == (c, k)) < need for c, k, need in wants(*sent[it["id"]]))
            require(any(short), "told that stock is gone", it)
    time.sleep(3)
    left = [it["workflow"] for place in PLACES for it in tickets(*place)]
    states = {it["id"]: it["state"] for it in statuses}
    require(restored or not left, "tickets are left", left)
    drift = []
    for name, key, before, after in guards:
        (ticket,) = tickets("seats", key)
        require(time.time() + ticket["millisLeft"] / 1000 >= before + 600, "time was lost", ticket)
        drift.append(round(time.time() + ticket["millisLeft"] / 1000 - after - 600, 1))
        require(transact(take=op("seats", key))["reason"] == "reserved", "a guard lost", name)
    say(sorted(tally.items()))
    say(len(statuses), "outcomes,", len(reads), "reads; tickets left:", Counter(states.get(it, "absent") for it in left))
    say("guards gained seconds:", min(drift), max(drift), "BROKEN" if broken else "all held", len(broken), broken[:6])


def reshard():
    """It is refused until the node that was killed last counts as up."""
    while len(insist("GET", "/v1/cluster")["shards"]) < 7:
        fermata("reshard", "--shards", 7, "--cluster", url)


def faults(cluster, url):
    for node in random.sample(cluster, 3):
        time.sleep(4)
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(3)
        os.kill(node["pid"], signal.SIGCONT)
        time.sleep(3)
        kill(node)
        time.sleep(2)
        start(node)
        while ask(int(node["http"].split(":")[2]), "GET", "/health/ready")[0] != 200:
            time.sleep(0.3)
        say("paused and killed", node["id"])
    split = threading.Thread(target=reshard)
    split.start()
    while len(insist("GET", "/v1/cluster")["shards"]) == 4:
        time.sleep(0.05)
    os.kill(cluster[2]["pid"], signal.SIGSTOP)
    time.sleep(2)
    os.kill(cluster[2]["pid"], signal.SIGCONT)
    split.join()
    fermata("backup", f"{folder}/backup", "--cluster", url)


threading.Thread(target=Server(("127.0.0.1", port + 9), Services).serve_forever, daemon=True).start()
url, stub = f"http://127.0.0.1:{port}", f"=http://127.0.0.1:{port + 9}"
try:
    fermata("up", "--dir", f"{folder}/old", "--shards", 4, "--port", port)
    fermata("deploy", HALL, "--cluster", url, "--service", "desk" + stub)
    fermata("deploy", tidewell, "--cluster", url, *(f"--service={it}{stub}" for it in ("supplier", "credit", "approver", "auditor")))
    transact(put=op("price", "p", tuple={"n": 0}) + op("escrow", "b", 10**9, tuple={}))
    guards = [guard(600_000) for _ in range(20)]
    clients = [holder, hurried, cancelled, rival, buyer] * 2 + [restock] * 2 + [sentry] * 3 + [reprice, reader]
    threads = [threading.Thread(target=repeat, args=(it,), daemon=True) for it in clients]
    for thread in threads:
        thread.start()
    faults(nodes(f"{folder}/old"), url)
    over.set()
    for thread in threads:
        thread.join()
    say(len(late), "expiries were late by", [round(it, 2) for it in sorted(late)])
    check(restored=False)
    fermata("down", "--dir", f"{folder}/old")
    reads.clear()
    fermata("restore", f"{folder}/backup", "--dir", f"{folder}/new", "--port", port)
    for name in [name for name, (_, body) in sent.items() if body.get("millis") == 8000]:
        insist("DELETE", f"/v1/workflows/{name}")  # A sentry that was cancelled after the backup.
    for _ in range(3):
        time.sleep(3)
        fermata("resume", "--all", "--reason", "restored", "--cluster", url)
    check(restored=True)
finally:
    for cluster in ("old", "new"):
        fermata("down", "--dir", f"{folder}/{cluster}")
