"""Labels, bulk commands, onEnd, named children and retries, on three real nodes that fail.

Run it from the project's root, with JAVA_HOME set: check.py FIRST_PORT SECONDS SEED
"""

import collections
import http.client
import http.server
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

PORT, SECONDS, SEED = map(int, sys.argv[1:])
folder = tempfile.TemporaryDirectory()
DIR, BEGAN = folder.name, time.time()
processes, ports = {}, []
seen, wrong = collections.Counter(), []
notices, payments = collections.defaultdict(dict), collections.defaultdict(list)
signed, idle, cancels = {}, {}, collections.defaultdict(list)
bank_is_back, over = set(), threading.Event()


def say(*what):
    print(f"{time.time() - BEGAN:5.0f} s", *what, flush=True)


def check(holds, *what):
    if not holds:
        wrong.append(what)
        say("WRONG", str(what)[:500])


def until(test, seconds=90):
    end = time.time() + seconds
    while not (value := test()) and time.time() < end:
        time.sleep(0.2)
    return value


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        key, status = self.headers["Idempotency-Key"], 200
        if self.path.endswith("ended"):
            check(notices[body["id"]].setdefault(key, body) == body, "two bodies for a key", body)
        else:
            payments[body["n"]].append(key)
            status = 503 if body["shaky"] and body["n"] not in bank_is_back else 200
        self.send_response(status)
        self.send_header("Content-Length", "7")
        self.end_headers()
        self.wfile.write(b'{"n":7}')

    def log_message(self, *_):
        pass


def ask(method, path, body=None, port=None, seconds=4):
    connection = http.client.HTTPConnection("127.0.0.1", port or random.choice(ports), timeout=seconds)
    try:
        connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text.startswith(b"{") else {}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def insist(*request):
    def attempt():
        status, body = ask(*request)
        return 0 < status < 500 and status != 429 and (status, body)

    return until(attempt)


def fermata(*words):
    urls = ",".join(f"http://127.0.0.1:{port}" for port in ports)
    run = subprocess.run(["./fermata", *words, "--cluster", urls], capture_output=True, text=True)
    say(*words[:3], "->", run.returncode, repr((run.stdout + run.stderr)[:160]))
    return run


def peers():
    return ",".join(f"127.0.0.1:{port + 1}" for port in ports)


def start(port):
    command = f"./fermata node --id n{port} --data {DIR}/{port} --port {port} --seeds {peers()}"
    with open(f"{DIR}/{port}.log", "a") as log:
        flags = dict(os.environ, FERMATA_JVM_FLAGS="-Xmx1g -XX:TieredStopAtLevel=1")
        processes[port] = subprocess.Popen(command.split(), stdout=log, stderr=log, env=flags)


def blank_cluster(first):
    for process in processes.values():
        process.kill()
    ports[:] = [first, first + 2, first + 4]
    for port in ports:
        start(port)
    until(lambda: all(ask("GET", "/health/live", port=port)[0] == 200 for port in ports))


def listed(query, limit=250):
    """The statuses, and whether every shard answered for every page."""
    found, after, whole = [], "", True
    while after is not None:
        _, page = insist("GET", f"/v1/workflows?{query}&limit={limit}&after={quote(after, safe='')}")
        found += page["workflows"]
        after, whole = page["next"], whole and not page["silent"]
    check(len({it["id"] for it in found}) == len(found), "listed twice", query)
    return {it["id"]: it for it in found}, whole


def whole_list(query):
    return until(lambda: (it := listed(query))[1] and it)[0]


def sign(n, step):
    status, _ = insist("PUT", f"/v1/workflows/o{n}/mailboxes/sign/s{step}?wait=3s", {"n": step})
    check(status in (200, 202, 410), "a signature", n, status)
    if status == 200:
        signed.setdefault((f"o{n}", step), time.time())


def buy(numbers):
    while not over.wait(0.15):
        n = next(numbers)
        order = {"n": n, "shaky": n % 4 == 0, "child": f"ship{n // 12}", "load": int(n % 11 == 0)}
        insist("PUT", f"/v1/workflows/o{n}", {"type": "order", "input": order})
        time.sleep(random.random() * 0.3)
        sign(n, 0)
        if n % 7:
            sign(n, 1)
        elif insist("GET", f"/v1/workflows/o{n}?wait=200ms")[1].get("labels", {}).get("approver") == ["a1"]:
            idle[f"o{n}"] = time.time()


def read_inboxes():
    while not over.wait(0.1):
        began, step = time.time(), random.randrange(2)
        inbox, whole = listed(f"state=running&label.approver=a{step}&label.step={step}", 20)
        seen["whole lists" if whole else "lists with silent shards"] += 1
        for name, it in inbox.items():
            check(signed.get((name, step), began) >= began, "in the inbox after its reply", it)
            check(it["progress"] == {"n": step}, "progress and labels differ", it)
        if whole and step == 1:
            missing = [name for name, at in list(idle.items()) if at < began and name not in inbox]
            check(not missing, "missing from the inbox", missing)


def cancel_from_stale_lists():
    query = "label.approver=a0&label.buyer=b1"
    while not over.wait(0.05):
        for name in listed("state=running&" + query)[0]:
            time.sleep(random.random() * 0.15)
            status, it = insist("DELETE", f"/v1/workflows/{name}?{query}")
            cancels[name].append(it)
            seen["cancels that hit" if it.get("reason") == "cancelled" else f"cancels that skipped ({status})"] += 1


def operate():
    while not over.wait(3):
        fermata("cancel", "--label", "approver=a0", "--label", "buyer=b1")
        fermata("pause", "--label", "buyer=b2")
        fermata("resume", "--label", "buyer=b2", "--reason", "operator")
        retry()


def retry():
    bank_is_back.update(int(name[1:]) for name in listed("paused=true&reason=failed")[0])
    fermata("retry", "--all", "--call", "docs/pay")


def break_nodes():
    chance, end = random.Random(SEED), time.time() + SECONDS
    for fault in itertools.cycle(["kill", "freeze", "kill", "kill all"]):
        time.sleep(5)
        if time.time() > end:
            return
        victims = ports if fault == "kill all" else [chance.choice(ports)]
        say(fault, victims)
        seen[fault] += 1
        for port in victims:
            processes[port].send_signal(signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        time.sleep(chance.uniform(1, 4))
        for port in victims:
            processes[port].send_signal(signal.SIGCONT) if fault == "freeze" else start(port)
        until(lambda: all(ask("GET", "/health/ready", port=port)[0] == 200 for port in ports))


def odd_labels():
    texts = ["a b", "a+b", "a&b", "a%20b", "a.b", "label.a", "é", "e\u0301", "😀", "<b>\"'", "a;b", "a#?/", "a\0b", "a\n\x1b[2J", "a", "A", " a", "a,b", "@x", "\ufffd"]
    tags = [(it, "v") for it in texts] + [("k", it) for it in texts + ["", "=", "a=b", "x" * 256]] + [("ka", ""), ("k\0a", "b")]
    for i, (name, value) in enumerate(tags):
        insist("PUT", f"/v1/workflows/t{i}", {"type": "tag", "input": {"name": name, "value": value}})
        check(until(lambda: insist("GET", f"/v1/workflows/t{i}")[1].get("labels") == {name: [value]}, 10), "label", name, value)
    for i, (name, value) in enumerate(tags):
        for query in (f"label.{quote(name, safe='')}={quote(value, safe='')}", "label=" + quote(f"{name}={value}", safe="")):
            check(list(whole_list(query)) == [f"t{i}"], "an odd label", query)
    for query in ["label.=v", "label", "label.k", "labels.k=a", "Label.k=a", "label.k=%ff", "label.k=%e9", "label.k=%", "label.k=" + "x" * 257]:
        status, body = insist("GET", "/v1/workflows?" + query)
        say(query[:20], status, [it["id"] for it in body.get("workflows", [])])
    check("\x1b" not in fermata("list", "--type", "tag").stdout + fermata("show", "t13").stdout, "an escape reaches the terminal")
    for tag in [("a+b", "v"), ("k", "a,b"), ("k", ""), ("😀", "v"), ("@x", "v")]:
        fermata("cancel", "--label", "=".join(tag))
        check(insist("GET", f"/v1/workflows/t{tags.index(tag)}")[1]["state"] == "aborted", "a cancel by", tag)
    check(len(whole_list("state=aborted")) == 5, "cancelled too many")


def crowd():
    with ThreadPoolExecutor(200) as pool:
        inbox = lambda _: ask("GET", "/v1/workflows?state=running&label.approver=a1", port=ports[0], seconds=20)[0]
        statuses = collections.Counter(pool.map(inbox, range(1000)))
    say("200 readers of an inbox", dict(statuses))
    check(set(statuses) == {200}, "an inbox is refused")


def tuples(key):
    query = {"queries": [{"channel": "done", "key": key}], "limit": 10000}
    rows = insist("POST", "/v1/reads", query)[1]["results"][0]
    check(all(it["count"] == 1 for it in rows), "committed twice", key)
    return {it["tuple"]["name"]: it["tuple"]["value"] for it in rows}


def settle():
    def busy():
        running = whole_list("state=running").values()
        return [it for it in running if it["type"] != "tag" and (it.get("paused") or {}).get("reason") != "id-taken"
                and not (it["type"] == "order" and int(it["id"][1:]) % 7 == 0 and "approver" in it.get("labels", {}))]

    fermata("resume", "--all", "--reason", "operator")
    check(until(lambda: retry() or not busy(), 40), "never settles", busy()[:2])
    time.sleep(5)


def audit():
    everything = whole_list("")
    by_label = collections.defaultdict(set)
    for name, it in everything.items():
        for label, values in it.get("labels", {}).items():
            by_label[label, values[0]].add(name)
        if it["state"] == "running":
            check(not notices[name], "told of an end too early", it)
            continue
        check(until(lambda: notices[name], 20) and len(notices[name]) == 1, "notices", name, notices[name])
        for told in notices[name].values():
            check(all((told[part] or None) == (it.get(part) or None) for part in ("state", "reason", "position", "labels")), "a notice differs", told, it)
        if it["type"] == "order" and it["state"] == "aborted":
            check(it["labels"] == {"buyer": ["b1"], "step": ["0"]} and (name, 0) not in signed, "cancelled without its label", it)
    for (label, value), names in by_label.items():
        check(set(whole_list("label=" + quote(f"{label}={value}", safe=""))) == names, "the index differs", label, value)
    for name, answers in cancels.items():
        check(any(it.get("reason") == "cancelled" for it in answers) == (everything[name]["state"] == "aborted"), "a cancel's answer", name)
    check(all(len(set(keys)) == 1 for keys in payments.values()), "a payment has two keys")
    orders, ships = tuples("orders"), tuples("ships")
    check(set(orders) == set(whole_list("state=committed&type=order")), "orders differ")
    numbers = [int(name[1:]) for name in orders]
    check(set(ships) == {f"ship{n // 12}" for n in numbers}, "children differ")
    losers = sorted(f"o{n}" for n in numbers if ships.get(f"ship{n // 12}") != str(int(n % 11 == 0)))
    spares = sorted(it["paused"]["detail"].split("'")[1] for it in whole_list("reason=id-taken").values())
    check(losers == spares, "children with taken ids", losers, spares)
    say(f"{len(everything)} workflows, {len(orders)} orders, {len(ships)} children, {len(spares)} id-taken, {len(bank_is_back)} retried", dict(seen))
    return {name: [it.get(part) for part in ("state", "labels", "progress")] for name, it in everything.items()}


def promote():
    """Every node dies amid cancels. An ending that was told must stand, and any other be told."""
    os.mkdir(f"{DIR}/archive")
    fermata("archive", f"file:{DIR}/archive").check_returncode()
    names = [f"p{i}" for i in range(600)]
    for name in names:
        insist("PUT", f"/v1/workflows/{name}", {"type": "tag", "input": {"name": "late", "value": ""}})
    time.sleep(5)
    for name in names:
        insist("DELETE", f"/v1/workflows/{name}")
        time.sleep(0.01)
    blank_cluster(PORT + 22)
    told = {name for name in names if notices[name]}
    fermata("restore", f"file:{DIR}/archive", "--peers", peers()).check_returncode()
    alive = set(whole_list("state=running&label.late="))
    say(len(told), "endings were told before the promotion, and it lost", len(alive), "cancels")
    check(not told & alive, "told of an ending that was lost", told & alive)
    fermata("cancel", "--label", "late=")
    audit()


def main():
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT), Service)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    tools, source = os.environ["JAVA_HOME"] + "/bin", os.path.dirname(__file__) + "/Cases.java"
    subprocess.run([f"{tools}/javac", "-cp", "api/target/classes", "-d", f"{DIR}/classes", source], check=True)
    subprocess.run([f"{tools}/jar", "cf", f"{DIR}/cases.jar", "-C", f"{DIR}/classes", "."], check=True)
    blank_cluster(PORT + 2)
    fermata("init", "--peers", peers(), "--shards", "3")
    fermata("deploy", f"{DIR}/cases.jar", "--service", f"docs=http://127.0.0.1:{PORT}").check_returncode()
    odd_labels()

    numbers = itertools.count(1)
    with ThreadPoolExecutor(30) as pool:
        tasks = [pool.submit(buy, numbers) for _ in range(16)]
        tasks += [pool.submit(it) for it in (read_inboxes, read_inboxes, cancel_from_stale_lists, operate)]
        tasks.append(pool.submit(lambda: time.sleep(SECONDS / 4) or fermata("reshard", "--shards", "6")))
        try:
            break_nodes()
        finally:
            over.set()
        for task in tasks:
            task.result()
    settle()
    before = audit()
    crowd()

    fermata("backup", f"{DIR}/backup").check_returncode()
    blank_cluster(PORT + 12)
    fermata("restore", f"{DIR}/backup", "--peers", peers()).check_returncode()
    check(audit() == before, "the restore differs")
    for name in idle:
        insist("PUT", f"/v1/workflows/{name}/mailboxes/sign/s1", {"n": 1})
    check(until(lambda: set(whole_list("reason=restored")) == set(idle), 30), "not paused as restored")
    for _ in range(3):  # The orders, those that need a retry, and their children.
        fermata("resume", "--all", "--reason", "restored")
        time.sleep(2)
        retry()
    settle()
    audit()
    promote()


try:
    main()
finally:
    for process in processes.values():
        process.kill()
    subprocess.run(f"grep -hE 'ERROR|Exception' {DIR}/*.log | cut -c1-200 | head", shell=True)
say(f"{len(wrong)} wrong")
sys.exit(bool(wrong))
