"""The control group loses its majority while each shard keeps its own (bug 62).

Seven nodes, two shards of three replicas. As many of the control group's voters are gone for good
as leaves each shard its majority.

What must happen: within 60 s, an acknowledged put reads back and a new one commits.
"""

import itertools
import os

from rig import Cluster, Node, expect, main, options, require, say, until

os.environ["FERMATA_JIT_WARMUP"] = "false"


def reproduce(shards):
    cluster = Cluster(cores=3, heap="1g")
    for number in range(4, 8):
        cluster.nodes.append(cluster.blank_node(f"n{number}"))
        cluster.nodes[-1].start()
    require(until(lambda: all(map(Node.is_live, cluster.nodes)), 90), "the nodes did not start")
    cluster.found(shards, 3)
    cluster.write("saved", "k")
    overview = cluster.insist("GET", "/v1/cluster")
    groups = [set(shard["replicas"]) for shard in overview["shards"]]
    voters = overview["sequencer"]["replicas"]
    choices = (it for n in range(len(voters), 0, -1) for it in itertools.combinations(voters, n))
    lost = next(it for it in choices if all(len(group & set(it)) <= 1 for group in groups))
    for node in cluster.nodes:
        if node.name in lost:
            node.kill()
    say(f"gone for good: {lost} of {voters}. The shards are on {[sorted(it) for it in groups]}")
    left = next(node for node in cluster.nodes if node.name not in lost)
    works = until(lambda: left.read("k") and left.put("later", "other"), 60)
    expect(works, "60 s later nothing can be read or committed, with most of each shard up and sound")
    return "the acknowledged put reads back, and a new one commits"


parser = options(__doc__)
parser.add_argument("--shards", type=int, default=2)
main(reproduce, parser)
