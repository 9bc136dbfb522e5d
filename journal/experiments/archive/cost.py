"""The nodes' CPU for a purchase with and without an archive, by turns on one warm cluster.

usage: cost.py RATE file|s3, from the root of a build, in a network namespace of its own.
The JIT's threads are left out.
"""
import glob
import json
import os
import subprocess
import sys
import tempfile
import time

RATE, KIND, SECONDS = int(sys.argv[1]), sys.argv[2], 12
os.environ.update(AWS_ACCESS_KEY_ID="fermata", AWS_SECRET_ACCESS_KEY="only-for-tests", AWS_EC2_METADATA_DISABLED="true")


def ticks(nodes):
    """For each thread, its name and its CPU time."""
    found = {}
    for path in (path for node in nodes for path in glob.glob(f"/proc/{node['pid']}/task/*/stat")):
        try:
            name, rest = open(path).read().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue
        found[path] = name, int(rest.split()[11]) + int(rest.split()[12])
    return found


def measure(label, nodes):
    before = ticks(nodes)
    time.sleep(SECONDS)
    used = [(name, now - before.get(path, ("", 0))[1]) for path, (name, now) in ticks(nodes).items()]
    micros = 1e4 / (RATE * SECONDS)
    total = sum(time for name, time in used if "Compiler" not in name) * micros
    store = sum(time for name, time in used if name.startswith("objects")) * micros
    print(f"{label}: {total:.0f} us a purchase, of which the store's threads {store:.0f}", flush=True)


with tempfile.TemporaryDirectory() as folder:
    weed = subprocess.Popen(
        f"weed mini -dir={folder} -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -webdav=false -s3.port=18333".split(),
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    bench = subprocess.Popen(
        f"./fermata bench --rate {RATE} --warm-up 45 --duration 95 --port 18100 --dir {folder}/bench".split(),
        stdout=subprocess.PIPE, text=True)
    try:
        next(line for line in bench.stdout if "to warm up" in line)
        nodes = json.load(open(glob.glob(f"{folder}/bench/*/cluster/cluster.json")[0]))["nodes"]
        for turn in range(3):
            os.mkdir(f"{folder}/{turn}")
            url = f"s3://bucket/{turn}?region=us-east-1&endpoint=http://127.0.0.1:18333" if KIND == "s3" else f"file:{folder}/{turn}"
            for label, argument in ("with", url), ("without", "--stop"):
                subprocess.run(["./fermata", "archive", argument, "--cluster", nodes[0]["http"]], check=True, capture_output=True)
                time.sleep(35 if (turn, label) == (0, "with") else 1)
                measure(label, nodes)
        print(bench.stdout.read())
    finally:
        for process in bench, weed:
            process.terminate()
        bench.wait()
        weed.kill()
