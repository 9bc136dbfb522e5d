#!/usr/bin/env python3
"""Runs a release of Fermata, and keeps what it stores as a fixture for OldReleasesIT.

Usage: make.py COMMIT [FOLDER_WITH_ITS_BUILD]

Without a folder, the commit is exported from this repository and built. README.md says what the
fixture holds. It needs Linux and libfaketime, and JAVA_HOME must name a JDK 25.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A cluster remembers its addresses, so each fixture has a loopback address of its own.
HOSTS = {
    "d5e6845": "127.77.2.1",
    "ed741bd2": "127.77.6.1",
    "c80dc072": "127.77.8.1",
    "5ddb48be": "127.77.9.1",
    "804cb734": "127.77.10.1",
    "3235b326": "127.77.11.1",
}
PORT, SERVICE_PORT = 15100, 15110
# They take long enough for each replica to flush its state.
LATE_TUPLES = 100

commit = sys.argv[1]
host = HOSTS[commit]
has_all_features = commit != "d5e6845"
has_namespaces = commit not in ("d5e6845", "ed741bd2", "c80dc072")
has_conversations = has_namespaces and commit != "5ddb48be"
# Such a release pauses a workflow before a change may cross its reply, and counts no rewind until then.
reviews_changes = has_conversations and commit != "804cb734"
url = f"http://{host}:{PORT}"
scratch = Path(tempfile.mkdtemp(prefix="fermata-release-"))
build = Path(sys.argv[2]).resolve() if len(sys.argv) > 2 else scratch / "build"
cluster = scratch / "cluster"
archive = scratch / "archive"
fixture = HERE / commit
tokens, keys = {}, {}


class Shop(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        operation = self.path.rsplit("/", 1)[1]
        workflow = urllib.parse.unquote(self.headers["Fermata-Workflow"])
        keys[f"{workflow} {operation}"] = self.headers["Idempotency-Key"]
        if operation == "approve":
            tokens.setdefault(workflow, []).append(self.headers["Fermata-Reply-Token"])
        if operation in ("ship", "mail") and not has_all_features:
            time.sleep(600)  # That release took any status for an answer, and retried nothing.
        body = json.dumps({"text": f"old-{operation}"}).encode()
        self.send_response({"approve": 202, "ship": 503, "mail": 400}.get(operation, 200))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def run(*command):
    subprocess.run([str(word) for word in command], check=True)


def fermata(*arguments):
    run(build / "fermata", *arguments, "--cluster", url)


def ask(method, path, body=None, namespace=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url + path, data, {"Content-Type": "application/json"})
    request.method = method
    if namespace:
        request.add_header("Fermata-Namespace", namespace)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.loads(response.read() or "null")


def status(workflow, namespace=None):
    return ask("GET", f"/v1/workflows/{urllib.parse.quote(workflow, safe='')}", None, namespace)


def until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, "the release did not get there in a minute"
        time.sleep(0.1)


def transact(name, **changes):
    assert ask("PUT", f"/v1/transactions/{name}", changes)["state"] == "committed"


def put(channel, key, value, count=1):
    return {"channel": channel, "key": key, "tuple": value, "count": count}


def start(workflow, kind, rounds=0):
    if kind in ("buy", "overpay"):
        transact(f"price-{workflow}", put=[put("prices", workflow, {"amount": 1})])
    ask("PUT", f"/v1/workflows/{workflow}", {"type": kind, "input": {"rounds": rounds}})


def approve(workflow):
    ask("POST", f"/v1/replies/{tokens[workflow][-1]}", {"text": "old-yes"})


def rewind(workflow):
    old = {"channel": "prices", "key": workflow, "match": {}}
    transact(f"raise-{workflow}", take=[old], put=[put("prices", workflow, {"amount": 2})])
    approve(workflow)
    if reviews_changes:
        until(lambda: status(workflow).get("paused"))
        fermata("resume", workflow, "--waive")
    until(lambda: len(tokens[workflow]) == 2 or status(workflow).get("paused"))
    until(lambda: status(workflow)["rewinds"] >= 1)


def deploy(program, service, *options):
    tools, classes = Path(os.environ["JAVA_HOME"]) / "bin", scratch / program
    run(tools / "javac", "-cp", build / "api/target/classes", "-d", classes, HERE / f"{program}.java")
    run(tools / "jar", "cf", scratch / "stored.jar", "-C", classes, ".")
    fermata("deploy", scratch / "stored.jar", "--service", f"{service}=http://{host}:{SERVICE_PORT}/shop", *options)


def book():
    deploy("Booking", "bank", "--namespace", "buying")
    ask("PUT", "/v1/transactions/seat", {"put": [put("seats", "show", {"text": "a1"})]}, "buying")
    ask("PUT", "/v1/workflows/booking", {"type": "book", "input": {"text": "ann"}}, "buying")
    reply = ask("PUT", "/v1/workflows/booking/mailboxes/amend/first?wait=30s", {"text": "aisle"}, "buying")
    assert reply == {"text": "a1 old-authorize aisle"}, reply


def converse():
    """Parks conversations before a rewind, in the middle of one, and in the pause after one."""

    def talk(path, body):
        return ask("PUT", path, body, "talking")

    def say(workflow, message):
        talk(f"/v1/workflows/{workflow}/mailboxes/decide/{message}", {"text": message})

    deploy("Talking", "unused", "--namespace", "talking")
    for workflow in ("agreeing", "agreeing-stale", "rewinding", "rewinding-stale", "conflicting"):
        talk(f"/v1/transactions/price-{workflow}", {"put": [put("prices", workflow, {"amount": 900})]})
        talk(f"/v1/workflows/{workflow}", {"type": "agree", "input": {"text": "ann"}})
        until(lambda: status(workflow, "talking").get("progress"))
        say(workflow, "yes")
    for workflow in ("rewinding", "rewinding-stale", "conflicting"):
        dearer = [put("prices", workflow, {"amount": 90000})] if workflow == "conflicting" else []
        old = {"channel": "prices", "key": workflow, "match": {}}
        talk(f"/v1/transactions/change-{workflow}", {"take": [old], "put": dearer})
        say(workflow, "too")
        until(lambda: reviews_changes or status(workflow, "talking")["rewinds"] == 1)
    until(lambda: status("conflicting", "talking").get("paused"))


def keep_archive():
    """Packs it as the cluster's loss would leave it. The folders must not name a store that is gone."""
    fermata("archive", f"file:{archive}")
    shutil.copytree(archive, scratch / "kept")
    run("tar", "-czf", fixture / "archive.tar.gz", "--owner=0", "--group=0", "-C", scratch / "kept", ".")
    run(build / "fermata", "archive", f"file:{scratch / 'kept'}", "--verify")
    fermata("archive", "--stop")


def set_clocks_back():
    """Keys last a day by the wall clock. So the fixture is born older, and tests the same on every day."""
    os.environ["LD_PRELOAD"] = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
    os.environ.update(FAKETIME="-2d", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")


def fill():
    if has_namespaces:
        archive.mkdir()
        fermata("archive", f"file:{archive}")
        book()
    if has_conversations:
        converse()
    deploy("Stored", "shop")
    stock = [put("stock", f"i{n}", {"size": n, "note": "größe"}, n + 1) for n in range(30)]
    transact("stock", put=stock)
    transact("sale", take=[{"channel": "stock", "key": "i7", "match": {"size": 7}, "count": 3}])
    short = ["bought", "parked", "rewound", "stale", "held"]
    long = ["checkpointed", "rewound-checkpointed", "stale-checkpointed"]
    for workflow in short + long:
        start(workflow, "buy", 2500 if workflow in long else 0)
    start("owing", "overpay")
    start("misquoted", "misquote")
    start("listening", "listen")
    start("shipped", "ship")
    start("refused", "refuse")
    until(lambda: tokens.keys() >= {*short, *long, "owing", "misquoted"})
    approve("bought")
    for workflow in ("rewound", "rewound-checkpointed", "owing"):
        rewind(workflow)
    until(lambda: status("bought")["state"] == "committed" and "shipped mail" in keys)
    if has_all_features:
        fermata("pause", "held")
        fermata("schedule", "yearly", "doze", "0 0 1 1 *", "--input", '{"rounds": 0}')
        fermata("consume", "jobs", "serve", "jobs")
        fermata("expire", "lapse", "offers", "until", "--move-to", "lapsed")
        transact("job", put=[put("jobs", "all", {"rounds": 1})])
        until(lambda: any(workflow.startswith("jobs") for workflow in tokens))
    time.sleep(2)


def describe():
    workflows = sorted({*tokens, "listening", "shipped", "refused", "stock", "sale"})
    channels = ["stock", "orders", "prices", "jobs"]
    facts = {
        "host": host,
        "tokens": {workflow: all_of_them[-1] for workflow, all_of_them in tokens.items()},
        "shipKey": keys["shipped ship"],
        "statuses": {workflow: status(workflow) for workflow in workflows},
        "tuples": {
            channel: ask("POST", "/v1/reads", {"queries": [{"channel": channel}]})["results"][0]
            for channel in channels
        },
    }
    if has_all_features:
        facts["changes"] = ask("GET", "/v1/changes?channel=stock")["changes"]
    return facts


def end(node, how):
    os.kill(node["pid"], how)
    until(lambda: not Path(f"/proc/{node['pid']}/cwd").exists())


def stop_unevenly():
    """n3 is behind. The others' states are at different indexes, and their logs go beyond."""
    n1, n2, n3 = json.loads((cluster / "cluster.json").read_text())["nodes"]
    end(n3, signal.SIGKILL)
    for number in range(LATE_TUPLES):
        transact(f"late-{number}", put=[put("late", f"k{number}", {})])
        time.sleep(0.4)
    assert all(any(state.glob("*.sst")) for state in cluster.glob("n[12]/state/*"))
    start("dozing", "doze", 10)
    end(n2, signal.SIGKILL)
    end(n1, signal.SIGTERM)


def pack():
    for log in cluster.glob("*.log"):
        log.unlink()
    for diary in [*cluster.glob("n?/state/*/LOG*"), *cluster.glob("n?/*.log")]:
        diary.unlink()
    described = cluster / "cluster.json"
    text = described.read_text().replace(str(cluster), "/cluster").replace(str(build), "/release")
    described.write_text(text.replace(os.environ["JAVA_HOME"], "/jdk"))
    run("tar", "-czf", fixture / "folders.tar.gz", "--owner=0", "--group=0", "-C", cluster, ".")


def main():
    if not build.exists():
        build.mkdir()
        run("git", "-C", HERE.parents[4], "archive", "-o", scratch / "source.tar", commit)
        run("tar", "-xf", scratch / "source.tar", "-C", build)
    shutil.rmtree(fixture, ignore_errors=True)
    fixture.mkdir()
    shop = ThreadingHTTPServer((host, SERVICE_PORT), Shop)
    threading.Thread(target=shop.serve_forever, daemon=True).start()
    if has_namespaces:
        set_clocks_back()
    try:
        run(build / "fermata", "up", "--dir", cluster, "--shards", 3, "--hosts", host, "--port", PORT)
        fill()
        (fixture / "facts.json").write_text(json.dumps(describe(), sort_keys=True) + "\n")
        fermata("backup", fixture / "cluster.backup")
        if has_namespaces:
            keep_archive()
        if has_all_features:
            stop_unevenly()
    finally:
        run(build / "fermata", "down", "--dir", cluster)
    if has_all_features:
        pack()
    shutil.rmtree(scratch)


main()
