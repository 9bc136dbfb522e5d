"""A frozen node carries out operators' requests that were long since given up, and undoes later ones.

While n3 is frozen, requests to change and to delete triggers are left in its sockets. Some carry a
stamp and stay connected, as behind a broken link. Others carry none, and hang up as curl does,
or stay connected as a proxy does.
The triggers are then changed at n1, and n3 thaws.

What must happen: the later changes stand.
"""

import json
import os
import time

from rig import Cluster, expect, main, options, require, say, until

os.environ["FERMATA_JIT_WARMUP"] = "false"
NAMES = ["changed", "renewed", "changed-plainly", "renewed-plainly"]
NAMES += ["changed-by-proxy", "renewed-by-proxy"]


def expiry(field):
    return {"kind": "expiry", "channel": "offers", "field": field}


def reproduce():
    cluster = Cluster(cores=3, heap="1g").found(2)
    first, _, frozen = cluster.nodes

    def new_stamp():
        stamp = until(lambda: first.ask("POST", "/v1/stamps").body.get("stamp"), 60)
        require(stamp, "n1 gave no stamp")
        return stamp

    def define_all(field):
        for name in NAMES:
            path = f"/v1/admin/triggers/{name}?stamp={new_stamp()}"
            done = until(lambda: first.ask("PUT", path, expiry(field), 20).status == 200, 60)
            require(done, f"{name} was not defined")

    define_all("first")
    stamps = [new_stamp() for _ in range(2)] + [None] * 4
    frozen.freeze()
    connections = []
    for name, stamp in zip(NAMES, stamps):
        path = f"/v1/admin/triggers/{name}" + (f"?stamp={stamp}" if stamp else "")
        connections.append(frozen.connect(30))
        method = "PUT" if name.startswith("changed") else "DELETE"
        body = json.dumps(expiry("late")) if method == "PUT" else None
        connections[-1].request(method, path, body, {"Content-Type": "application/json"})
        if name.endswith("plainly"):
            connections[-1].close()
    time.sleep(2)  # Their clients wait before they give up.
    define_all("last")
    frozen.thaw()
    say(f"n3 answers {[it.getresponse().status for it in connections[:2] + connections[4:]]}")
    time.sleep(10)

    triggers = cluster.insist("GET", "/v1/triggers")["triggers"]
    fields = {it["name"]: it["spec"]["field"] for it in triggers}
    expect(fields == dict.fromkeys(NAMES, "last"), f"the triggers have become {fields}")
    return "the later changes stand"


main(reproduce, options(__doc__))
