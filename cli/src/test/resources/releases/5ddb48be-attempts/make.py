#!/usr/bin/env python3
"""Stops one node of 5ddb48be amid its triggers' attempts, and keeps its folder for OldAttemptsIT.

Usage: make.py FOLDER_WITH_ITS_BUILD. JAVA_HOME must name a JDK 25.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).resolve().parent
HOST, PORT, SERVICE_PORT = "127.77.9.2", 15100, 15110
# Each job's deed, and the question at which its second attempt waits. Other attempts fail.
JOBS = {
    "failed": ("none", None),
    "failed-keyed": ("keyed", None),
    "failed-once": ("once", None),
    "before-once": ("once", "before"),
    "after-once": ("once", "after"),
    "paused": ("keyed", "after"),
    "scheduled": ("none", "after"),
}

build = Path(sys.argv[1]).resolve()
asked, tokens, workflows, keys = Counter(), {}, {}, {}


class Shop(BaseHTTPRequestHandler):
    def do_POST(self):
        job = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["name"]
        operation = self.path.rsplit("/", 1)[1]
        asked[job, operation] += 1
        waits = asked[job, operation] == 2 and JOBS[job][1] == operation
        if waits:
            tokens[job] = self.headers["Fermata-Reply-Token"]
            workflows[job] = urllib.parse.unquote(self.headers["Fermata-Workflow"])
        if operation == "pay":
            keys[job] = self.headers["Idempotency-Key"]
        body = b'{"yes": false}'
        self.send_response(202 if waits else 200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def run(*command):
    subprocess.run([str(word) for word in command], check=True)


def fermata(*arguments):
    run(build / "fermata", *arguments, "--cluster", f"http://{HOST}:{PORT}")


def fill(scratch):
    tools = Path(os.environ["JAVA_HOME"]) / "bin"
    run(tools / "javac", "-cp", build / "api/target/classes", "-d", scratch / "classes", HERE / "Attempts.java")
    run(tools / "jar", "cf", scratch / "attempts.jar", "-C", scratch / "classes", ".")
    fermata("deploy", scratch / "attempts.jar", "--service", f"shop=http://{HOST}:{SERVICE_PORT}")
    for name, (deed, _) in JOBS.items():
        job = json.dumps({"name": name, "deed": deed})
        if name == "scheduled":
            fermata("schedule", "often", "work", "* * * * * *", "--input", job)
        else:
            fermata("put", "jobs", name, job)
    fermata("consume", "jobs", "work", "jobs", "--attempts", 100)
    while len(tokens) < 4:
        time.sleep(0.1)
    fermata("pause", workflows["paused"])
    # The fifth failure is followed by 16 s without an attempt.
    while any(asked[name, "after"] < 5 for name, (_, waits_at) in JOBS.items() if not waits_at):
        time.sleep(0.1)
    time.sleep(3)
    fermata("triggers")


def pack(cluster):
    for log in [*cluster.glob("*.log"), *cluster.glob("n1/*.log"), *cluster.glob("n1/state/*/LOG*")]:
        log.unlink()
    described = cluster / "cluster.json"
    text = described.read_text().replace(str(cluster), "/cluster").replace(str(build), "/release")
    described.write_text(text.replace(os.environ["JAVA_HOME"], "/jdk"))
    run("tar", "-czf", HERE / "folders.tar.gz", "--owner=0", "--group=0", "-C", cluster, ".")
    facts = {"tokens": tokens, "workflows": workflows, "keys": keys}
    (HERE / "facts.json").write_text(json.dumps(facts, indent=1, sort_keys=True) + "\n")


with tempfile.TemporaryDirectory(prefix="fermata-release-") as folder:
    nodes = Path(folder) / "cluster"
    threading.Thread(target=ThreadingHTTPServer((HOST, SERVICE_PORT), Shop).serve_forever, daemon=True).start()
    try:
        run(build / "fermata", "up", "--dir", nodes, "--nodes", 1, "--shards", 2, "--hosts", HOST, "--port", PORT)
        fill(Path(folder))
    finally:
        run(build / "fermata", "down", "--dir", nodes)
    pack(nodes)
