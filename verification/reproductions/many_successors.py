"""A workflow that keeps starting 1,000 successors crowds out other clients (bug 96).

Three nodes share three cores. One workflow does nothing but start 1,000 of its own type after its commit.

What must happen: for two minutes, each small put of another client commits within 15 s.
"""

import itertools
import time

from rig import Cluster, expect, main, options

from handover_too_large import deploy

SOURCE = """
import dev.fermata.api.*;

public final class Probe {
  public record Generation(int number) {}

  @Workflow
  public static void multiply(Flow flow, Generation own) {
    for (int i = 0; i < 1_000; i++) {
      flow.startAfterCommit("multiply", new Generation(own.number() + 1));
    }
  }
}
"""


def reproduce(seconds):
    cluster = Cluster(cores=3, heap="1g").found(shards=3)
    deploy(cluster, SOURCE)
    keys = itertools.cycle(cluster.key_on_each_shard())
    cluster.begin("first", "multiply", number=0)
    end = time.monotonic() + seconds
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        put = {"put": [{"channel": "others", "key": next(keys), "tuple": {}}]}
        began = time.monotonic()
        reply = cluster.any_node().ask("PUT", f"/v1/transactions/t{number}", put, 15)
        timed_out = reply.status == 0 and time.monotonic() - began >= 15
        got = "no answer in 15 s" if timed_out else reply.status
        expect(reply.status == 200, f"put {number} of another client got {got}")
        time.sleep(1)
    return "every put committed"


parser = options(__doc__)
parser.add_argument("--seconds", type=int, default=120)
main(reproduce, parser)
