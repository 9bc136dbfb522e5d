"""What each change to a standby's cuts gains, by turns on one warm cluster. See ../../backup-or-standby.md.

usage: options.py, from the root of a build, in a network namespace of its own.
The build needs two switches, which were not kept: CutHost does not hurry while the file archive-nohurry
is in the temporary folder, and ArchiveLeader logs every mark while archive-noskip is.
"""
import http.client
import json
import random
import subprocess
import tempfile
import threading
import time
import uuid
from pathlib import Path

OPTIONS = {"first": ["nohurry", "noskip"], "hurry": ["noskip"], "skip": ["nohurry"], "both": []}


def fermata(*words: str) -> None:
    subprocess.run(["./fermata", *words], check=True, stdout=subprocess.DEVNULL)


def puts(clients: int, seconds: float, pause: float) -> str:
    waits: list[float] = []
    end = time.time() + seconds

    def work(number: int) -> None:
        node = http.client.HTTPConnection("127.0.0.1", 7100 + 2 * (number % 3))
        while time.time() < end:
            time.sleep(random.expovariate(1 / pause))
            key, began = uuid.uuid4().hex, time.time()
            body = json.dumps({"put": [{"channel": "n", "key": key, "tuple": {}}]})
            node.request("PUT", f"/v1/transactions/{key}", body, {"content-type": "application/json"})
            response = node.getresponse()
            response.read()
            if response.status == 200:
                waits.append((time.time() - began) * 1e3)

    threads = [threading.Thread(target=work, args=(number,)) for number in range(clients)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    waits.sort()
    return f"p50 {waits[len(waits) // 2]:.1f} p99 {waits[int(len(waits) * 0.99)]:.1f} of {len(waits)}"


with tempfile.TemporaryDirectory() as scratch:
    Path(scratch, "archive").mkdir()
    fermata("up", "--dir", f"{scratch}/nodes")
    try:
        puts(24, 35, 0.05)
        print("none", puts(1, 3, 0.06), "|", puts(24, 3, 0.1))
        fermata("archive", f"file:{scratch}/archive", "--standby", "--retain", "1d")
        puts(24, 20, 0.05)
        for _ in range(3):
            for name, switches in OPTIONS.items():
                for switch in OPTIONS["first"]:
                    file = Path(tempfile.gettempdir(), f"archive-{switch}")
                    file.unlink(missing_ok=True)
                    if switch in switches:
                        file.touch()
                print(name, puts(1, 3, 0.06), "|", puts(24, 4, 0.1), flush=True)
    finally:
        fermata("down", "--dir", f"{scratch}/nodes")
