#!/usr/bin/env python3
"""Runs `fermata bench` once for each line of a plan, on one or both halves of a 32-core machine.

    sweep.py PLAN [HALVES]

A line is a name and then words: NAME=value is for the environment, -X... for the nodes' JVMs,
and the rest for the bench. A line whose name starts with @ defines words for later lines.
"""
import collections, glob, json, os, queue, re, shutil, subprocess, sys, tempfile, threading, time

KINDS = {"lane": "lane|vert.x-ev", "gc": "GC |G1 |Z[A-Z]|Shen|VM Thread", "jit": "C[12] Comp", "db": "rocks"}


def read(path):
    try:
        return open(path, errors="replace").read()
    except OSError:
        return ""


def sample(folder):
    ticks, resident = {}, 0
    for process in glob.glob("/proc/[0-9]*"):
        if "\0--data\0" + folder in read(process + "/cmdline"):
            resident = max(resident, int((read(process + "/statm") or "0 0").split()[1]) >> 8)
            for task in glob.glob(process + "/task/*"):
                if found := re.match(r"\d+ \((.*)\) (.*)", read(task + "/stat")):
                    kind = next((k for k, p in KINDS.items() if re.search(p, found[1])), "rest")
                    ticks[task] = kind, sum(map(int, found[2].split()[11:13]))
    return time.time(), ticks, resident


def run(name, words, first):
    folder = tempfile.mkdtemp()
    env = dict(os.environ, FERMATA_JVM_FLAGS="-XX:+UseZGC -Xms3g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=4")
    options = {"--server-cores": f"{first}-{first + 11}", "--driver-cores": f"{first + 12}-{first + 15}"}
    rest = [f"--jvm-flag=-Xlog:safepoint:file={folder}/pauses-%p:uptime"]
    for word in words:
        key, _, value = word.partition("=")
        if word.startswith("-X"):
            rest.append("--jvm-flag=" + word)
        elif key.isupper():
            env[key] = value
        elif value and key != "--node-flag":
            options[key] = value
        else:
            rest.append(word)
    command = ["./fermata", "bench", "--dir", folder, *rest, *(f"{k}={v}" for k, v in options.items())]
    warm, window = int(options["--warm-up"]), int(options["--duration"])
    bench = subprocess.Popen(["timeout", str(warm + window + 60), *command], env=env, text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    line = next((line for line in bench.stdout if "to warm up" in line), "")
    try:
        time.sleep(warm + 2 if line else 0)
        began, before, _ = sample(folder)
        time.sleep(window - 2 if line else 0)
        ended, after, resident = sample(folder)
        line = bench.stdout.readlines()[-1]
        card = json.loads(line)
        cores = collections.Counter()
        for task, (kind, ticks) in after.items():
            cores[kind] += (ticks - before.get(task, (kind, 0))[1]) / 100 / (ended - began)
        pauses = [int(ns) / 1e6 for file in glob.glob(folder + "/pauses-*")
                  for at, ns in re.findall(r"\[([\d.]+)s\].*Total: (\d+)", read(file)) if float(at) > warm + 5]
        wait = card["answerToAckMs"]
        row = "%s %.2f %.1f/%.0f/%.0f r%d v%d %s p%d/%.0f/%.0f %dM d%.1f" % (
            name, card["cpuMsPerPurchase"], wait["p50"], wait["p99"], wait["p999"], card["refused"],
            card["violations"], "/".join("%.2f" % cores[k] for k in [*KINDS, "rest"]), len(pauses),
            sum(pauses) / max(1, len(pauses)), max(pauses, default=0), resident, card["driverCores"])
    except (ValueError, IndexError, KeyError):
        row = f"{name} failed: {line[:120]}"
    bench.wait()
    shutil.rmtree(folder, ignore_errors=True)
    print("AB"[first // 16], row, flush=True)


def half(first):
    while not plan.empty():
        run(*plan.get(), first)


plan, defined = queue.Queue(), {}
for name, *words in filter(None, map(str.split, open(sys.argv[1]))):
    words = [part for word in words for part in defined.get(word, [word])]
    if name.startswith("@"):
        defined[name] = words
    else:
        plan.put((name, words))
print("half name CPU p50/p99/p99.9 refused violations cores:lanes/gc/jit/rocksdb/rest pauses/mean/max resident driver")
for first in (0, 16)[: int((sys.argv + ["2"])[2])]:
    threading.Thread(target=half, args=(first,)).start()
