"""Shows why a node that restarts under heavy writes is unready. Run it with verification/reproductions in PYTHONPATH."""

import itertools
import re
import threading
import time

from rig import Cluster, main, noise, options, say


def reproduce(size, writers):
    cluster = Cluster(cores=3, heap="2g").found(shards=3)
    numbers, text = itertools.count(), noise(size)

    def write(node):
        for number in numbers:
            node.put(f"t{number}", f"k{number % 500}", {"text": text, "n": number}, seconds=20)

    for writer in range(writers):
        threading.Thread(target=write, args=[cluster.nodes[writer % 2]], daemon=True).start()
    time.sleep(20)
    node = cluster.nodes[2]
    node.kill()
    time.sleep(5)
    node.start()
    began, last = time.monotonic(), None
    while time.monotonic() - began < 70 and (reply := node.ask("GET", "/health/ready")).status != 200:
        if (why := re.sub(r"\d+", "", str(reply))) != last:
            say(f"{time.monotonic() - began:.0f} s, {next(numbers)} writes: {reply}")
        last = why
        time.sleep(0.5)
    return f"unready for {time.monotonic() - began:.0f} s"


parser = options(__doc__)
parser.add_argument("--size", type=int, default=20_000)
parser.add_argument("--writers", type=int, default=16)
main(reproduce, parser)
