#!/usr/bin/env python3
"""What an archive costs at Tidewell's peak, and what is lost with the cluster.

usage: peak.py [RATE [OPTION OF 'fermata archive'...]], from the root of a build. It takes under 3 minutes on 32 cores.

Two fresh clusters of three nodes get the same load in turn. The second has an archive in SeaweedFS, and a standby.
It is killed under load, and the standby is promoted. SeaweedFS comes from conda-forge unless `weed` is on the PATH.
With STANDBY=no the nodes get its cores, and so have room for the peak. Use that for the CPU and the delays.
"""
import contextlib
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

RAMP, SETTLE, MEASURED = (int(it) for it in os.environ.get("SECONDS_OF_PHASES", "26,12,20").split(","))
OLD, STANDBY, STUBS, S3 = 15100, 15200, 15300, 15400
ARCHIVE = f"s3://bucket/archive?region=us-east-1&endpoint=http://127.0.0.1:{S3}"
os.environ.update(AWS_ACCESS_KEY_ID="fermata", AWS_SECRET_ACCESS_KEY="only-for-tests", AWS_EC2_METADATA_DISABLED="true")
CPUS = sorted(os.sched_getaffinity(0))
HAS_STANDBY = os.environ.get("STANDBY") != "no"
SHARES = {"nodes": (0, 15), "load": (15, 24), "standby": (24, 30)} if HAS_STANDBY else {"nodes": (0, 21), "load": (21, 30)}
SHARES["store"] = 30, 32


def pinned(role, *command):
    cpus = CPUS[slice(*SHARES[role])] if len(CPUS) >= 32 else CPUS
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


def urls(port):
    return [f"http://127.0.0.1:{port + 2 * node}" for node in range(3)]


def ask(url, method="GET", body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request, timeout=60) as response:
        return response.read().decode()


def until(what, attempt, seconds=120):
    for _ in range(10 * seconds):
        with contextlib.suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.1)
    sys.exit(f"Gave up waiting for {what}.")


def metric(port, name):
    return [float(it) for url in urls(port) for it in re.findall(rf"^{name}\S* (\S+)$", ask(url + "/metrics"), re.M)]


class Site(contextlib.ExitStack):
    """A folder, and processes that end with it."""

    def __enter__(self):
        self.folder = self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        self.callback(lambda: [self.kill(cluster) for cluster in ("old", "standby")])
        self.killed = set()
        return self

    def spawn(self, name, role, *command, **options):
        process = subprocess.Popen(pinned(role, *command), stdout=open(f"{self.folder}/{name}.out", "w"), stderr=subprocess.STDOUT, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def said(self, name):
        return open(f"{self.folder}/{name}.out").read()

    def nodes(self, cluster):
        return [node for it in glob.glob(f"{self.folder}/{cluster}/cluster.json") for node in json.load(open(it))["nodes"]]

    def kill(self, cluster):
        for pid in {node["pid"] for node in self.nodes(cluster)} - self.killed - {0}:
            self.killed.add(pid)
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def store(self):
        weed = shutil.which("weed") or os.path.expanduser("~/.cache/fermata/seaweedfs/bin/weed")
        if not os.path.exists(weed):
            subprocess.run(["micromamba", "create", "-yq", "-p", weed[:-len("/bin/weed")], "-c", "conda-forge", "seaweedfs=4.18"], check=True)
        ports = [f"-{part}.port={S3 + n}" for n, part in enumerate(("s3", "master", "volume", "filer", "admin"))]
        return self.spawn(
            "weed", "store", weed, "mini", f"-dir={self.folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-webdav=false",
            "-admin.ui=false", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", *ports, cwd=self.folder)

    def up(self, *options):
        fermata("nodes", "up", "--dir", f"{self.folder}/old", "--port", OLD, *options)

    def archive(self, *options):
        command = pinned("load", "./fermata", "archive", ARCHIVE, "--cluster", urls(OLD)[0], *options)
        until("the store", lambda: subprocess.run(command, capture_output=True).returncode == 0, 2)

    def standby(self):
        self.spawn("follow", "standby", "./fermata", "restore", ARCHIVE, "--follow", "--dir", f"{self.folder}/standby", "--port", STANDBY)

    def trade(self, rate):
        cluster, quiet = ("--cluster", ",".join(urls(OLD))), os.environ | {"FERMATA_JVM_FLAGS": "-XX:+UseZGC"}
        self.spawn("stubs", "load", "./fermata", "stubs", "--port", STUBS, *cluster, "--direct", "--history", f"{self.folder}/stubs.history", env=quiet)
        services = [f"--service={it}=h2c://127.0.0.1:{STUBS}/{it}" for it in ("supplier", "credit", "approver", "auditor")]
        fermata("load", "deploy", "examples/tidewell/target/tidewell.jar", *cluster, *services)
        until("the stubs", lambda: "deploy" in self.said("stubs"))
        self.spawn(
            "load", "load", "./fermata", "load", *cluster, "--clock", f"http://127.0.0.1:{STUBS}", "--direct", "--market", "peak", "--rate", rate,
            "--ramp", RAMP, "--duration", 3600, "--approval-ms", 10_000, "--history", f"{self.folder}/load.history", env=quiet)
        until("the first call", lambda: os.path.getsize(f"{self.folder}/stubs.history"))

    def promote(self):
        """Returns the position, and the seconds until the standby has committed on every shard."""
        began = time.time()
        position = json.loads(fermata("load", "promote", ARCHIVE, "--cluster", urls(STANDBY)[0], "--json"))["position"]
        puts = {"put": [{"channel": "probes", "key": f"k{n}", "tuple": {}} for n in range(200)]}
        until("a commit", lambda: "committed" in ask(urls(STANDBY)[0] + "/v1/transactions/probe", "PUT", puts))
        return position, time.time() - began


def fermata(role, *arguments):
    done = subprocess.run(pinned(role, "./fermata", *arguments), capture_output=True, text=True)
    return done.stdout if done.returncode == 0 else sys.exit(done.stderr)


def ticks(nodes):
    """For each thread, its name and its CPU time."""
    found = {}
    for path in (path for node in nodes for path in glob.glob(f"/proc/{node['pid']}/task/*/stat")):
        with contextlib.suppress(OSError):
            name, rest = open(path).read().split("(", 1)[1].rsplit(")", 1)
            found[path] = name, int(rest.split()[11]) + int(rest.split()[12])
    return found


def events(path, *marks):
    """The events of each kind, from the whole lines that have one of the marks."""
    found = {}
    lines = subprocess.run(["grep", "-F", *(f"-e{mark}" for mark in marks), path], capture_output=True).stdout.splitlines()[:-1]
    for line in lines:
        (kind, event), = json.loads(line).items()
        found.setdefault(kind, {}).setdefault(event["workflow"], event)
    return found


def spread(micros):
    micros = sorted(micros) or [0]
    return f"p50 {micros[len(micros) // 2] / 1e3:.0f}, p99 {micros[len(micros) * 99 // 100] / 1e3:.0f} ms"


def measure(site, rate, archived):
    site.trade(rate)
    time.sleep(RAMP + SETTLE)
    nodes, lag = site.nodes("old"), 0
    began, before = time.time(), ticks(nodes)
    while time.time() < began + MEASURED:
        lag = max(lag, *metric(OLD, "fermata_shard_archive_lag_seconds"))
        time.sleep(0.7)
    used = [(name, now - before.get(path, ("", 0))[1]) for path, (name, now) in ticks(nodes).items()]
    lost_at = time.time()
    site.kill("old")
    position, serving = site.promote() if archived and HAS_STANDBY else ("", 0)
    print(site.said("load")[:1200])

    seen = events(f"{site.folder}/load.history", '{"Submission"', '{"Outcome"', '{"Refusal"')
    seen |= events(f"{site.folder}/stubs.history", '{"Reply"', 'approve"')
    during = lambda kind, field: [it for it in seen.get(kind, {}).values() if began <= it[field] / 1e6 < lost_at]
    acks = [it for it in during("Outcome", "seenAt") if not it.get("reason")]
    cpu = lambda counts: sum(spent for name, spent in used if counts(name)) * 1e4 / len(acks)
    lines = [
        f"{len(acks) / (lost_at - began):.0f} commits a second, {len(during('Refusal', 'seenAt'))} refused",
        f"CPU a purchase {cpu(lambda it: 'Compiler' not in it):.0f} us, without the JIT's {cpu(lambda it: 'Compiler' in it):.0f}; "
        f"the store's threads {cpu(lambda it: it.startswith('objects')):.0f}",
        "submission to deed " + spread(it["arrivedAt"] - seen["Submission"][it["workflow"]]["beganAt"] for it in during("Call", "arrivedAt")),
        "answer to ack " + spread(it["seenAt"] - seen["Reply"][it["workflow"]]["sentAt"] for it in acks if it["workflow"] in seen["Reply"])]
    if position:
        lost = [it["seenAt"] / 1e6 for it in acks if it["position"] > position]
        for ack in sorted((it for it in acks if it["position"] < position), key=lambda it: it["position"])[-300:]:
            status = json.loads(until("a status", lambda: ask(f"{urls(STANDBY)[0]}/v1/workflows/{ack['workflow']}")))
            assert status.get("position") == ack["position"], f"{ack} is below {position}, and is now {status}"
        lines += [
            f"lost {len(lost)} acks, of the last {lost_at - min(lost, default=lost_at):.2f} s",
            f"promote to first commit {serving:.1f} s; the last 300 acks below its position are there"]
    return "\n  ".join([f"with an archive, whose worst lag by the metric was {lag:.2f} s:" if archived else "without:", *lines])


def main(rate=5000, *options):
    with Site() as second:
        second.store()
        with Site() as first:
            first.up("--shards", 9)
            without = measure(first, rate, False)
        second.up("--shards", 9)
        second.archive(*options)
        if HAS_STANDBY:
            second.standby()
        print(without, measure(second, rate, True), sep="\n")


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    main(*sys.argv[1:])
