"""Checks prepares on real nodes, against a recording service and PostgreSQL.

After `./fermata build -Pspring`, as root, from the project's root, in a network of its own:

    unshare -n sh -c 'ip link set lo up && python3 journal/experiments/participants/check.py SCENE...'

The scenes are load, migration, hot, crowd, limit, rate and cuts, and as the last one restore,
loss, promotion or force.
"""

import collections
import concurrent.futures
import http.client
import http.server
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PORT = 13000
SECRET = "a" * 32
JDK = Path(os.environ["JAVA_HOME"]) / "bin"
POSTGRES = max(Path("/usr/lib/postgresql").iterdir()) / "bin"
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
FOLDER = Path(tempfile.mkdtemp(prefix="participants-"))
BEGAN = time.monotonic()
KINDS = "rewind cancel abort waver first overtaken late no flaky posted vote veto".split()

os.environ.update(
    LEDGER_SECRET=SECRET,
    LEDGER_DATABASE=f"jdbc:postgresql://127.0.0.1:{PORT + 1}/postgres?user=test",
    FERMATA_JIT_WARMUP="false",
    FERMATA_JVM_FLAGS="-Xmx1g -XX:TieredStopAtLevel=1",
)
children, clusters, faults = {}, [], []


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def run(*command, check=True):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert done.returncode == 0 or not check, done.stdout + done.stderr
    return (done.stdout + done.stderr).strip()


def until(test, seconds=120):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


def expect(holds, *otherwise):
    if not holds:
        faults.append(otherwise)


def each(action, items, threads=16):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(action, items))


# PostgreSQL and the example's application


def launch(name, *command):
    with (FOLDER / f"{name}.log").open("a") as log:
        children[name] = subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log, start_new_session=True
        )


def kill(name):
    process = children.pop(name)
    for pid in [process.pid, *run("ps", "-o", "pid=", "--ppid", process.pid, check=False).split()]:
        send_signal(int(pid), signal.SIGKILL)
    process.wait()


def send_signal(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def sql(query):
    return run("psql", "-h127.0.0.1", f"-p{PORT + 1}", "-Utest", "postgres", "-Atc", query, check=False)


def database_is_up():
    if "database" not in children or children["database"].poll() is not None:
        options = ["-h127.0.0.1", f"-p{PORT + 1}", "-k", "", "--max_prepared_transactions=500"]
        launch("database", *AS_POSTGRES, POSTGRES / "postgres", "-D", FOLDER / "pg", *options)
    return sql("select 1") == "1"


def start_application():
    jar = "examples/spring-ledger/target/ledger-app.jar"
    address = ["--server.address=127.0.0.1", f"--server.port={PORT + 2}"]
    launch("application", JDK / "java", "-XX:TieredStopAtLevel=1", "-jar", jar, *address)


# The recording service


class Call:
    def __init__(self):
        self.workflow, self.request, self.service, self.state = None, None, None, None
        self.seen, self.keys, self.answers = [], collections.defaultdict(set), []


calls = collections.defaultdict(Call)
lock = threading.Lock()


class Service(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        step = self.path.split("/")[-1]
        step = step if step in ("confirm", "release") else "prepare"
        request = body if step == "prepare" else body["request"]
        how = request["how"] if step == "prepare" else ""
        time.sleep(request["cents"] / 1000 if how == "overtaken" else 0)
        with lock:
            status = self.decide(step, request, body)
        time.sleep(request["cents"] / 1000 if how == "late" else 0)
        answer = {"id": self.headers["Fermata-Call"]}
        if how == "posted" and status == 200:
            reply = ("POST", "/v1/replies/" + self.headers["Fermata-Reply-Token"], answer)
            threading.Timer(request["cents"] / 1000, clusters[0].ask, reply).start()
            status = 202
        if request["how"] == "flaky" and random.random() < 0.5:
            status, self.close_connection = 503, random.random() < 0.5
            if self.close_connection:
                return
        payload = json.dumps(answer).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(payload)))
        self.end_headers()
        self.wfile.write(payload)

    def decide(self, step, request, body):
        call = calls[self.headers["Fermata-Call"]]
        expect(call.request in (None, request), "two requests", call.workflow)
        call.workflow, call.request = self.headers["Fermata-Workflow"], request
        call.service = self.path.split("/")[1]
        call.seen.append(step)
        call.keys[step].add(self.headers["Idempotency-Key"])
        if step == "prepare":
            call.state = call.state or step
            return 410 if call.state == "release" else 402 if request["how"] == "no" else 200
        call.answers.append(body["answer"])
        if call.state in (None, "prepare"):
            call.state = step
        return 200 if call.state == step else 409

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_):
        """Nodes hang up, and die."""


class Cluster:
    def __init__(self, *command):
        self.folder = FOLDER / f"cluster{len(clusters)}"
        self.nodes, self.plans = [], {}
        clusters.append(self)
        said = run("./fermata", *command, "--dir", self.folder, "--port", PORT + 10 * len(clusters))
        if command[0] != "up":
            say(said)
        self.nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def fermata(self, *command, check=True):
        return run("./fermata", *command, "--cluster", self.nodes[0]["http"], check=check)

    def down(self):
        for node in self.nodes:
            send_signal(node["pid"], signal.SIGKILL)
        self.nodes = []

    def ask(self, method, path, body=None):
        while self.nodes:
            connection = http.client.HTTPConnection(random.choice(self.nodes)["http"][7:], timeout=4)
            try:
                payload = None if body is None else json.dumps(body).encode()
                connection.request(method, path, payload, {"Content-Type": "application/json"})
                response = connection.getresponse()
                if response.status < 500 and response.status != 429:
                    return json.loads(response.read() or "{}")
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(0.05)

    def start(self, name, kind, key, millis=0, heavy=False):
        plan = {"kind": kind, "key": key, "millis": millis, "heavy": heavy}
        if kind:
            self.plans[name] = plan
        self.ask("PUT", f"/v1/workflows/{name}", {"type": "trade" if kind else "raise", "input": plan})

    def status(self, name, wait=0):
        return self.ask("GET", f"/v1/workflows/{name}?wait={wait}s")

    def rest(self, name):
        """Its status once it has ended or is paused."""
        until(lambda: (it := self.status(name)).get("state") != "running" or "paused" in it)
        return self.status(name)

    def price(self, key):
        put = {"channel": "price", "key": key, "tuple": {"cents": 1}}
        self.ask("PUT", f"/v1/transactions/price-{key}", {"put": [put]})

    def used(self):
        rows, query = {}, {"queries": [{"channel": "used"}], "limit": 1000}
        while True:
            page = self.ask("POST", "/v1/reads", query)
            rows.update((row["key"], row["tuple"]) for row in page["results"][0])
            if not page["next"]:
                return rows
            query["after"] = page["next"]


def tally(statuses):
    def outcome(it):
        return it.get("paused", it).get("reason") or it.get("state", "unknown")

    return dict(collections.Counter(map(outcome, statuses)))


def deploy(cluster, *options, kept=0):
    source, classes = FOLDER / "Races.java", FOLDER / "classes"
    text = Path(__file__).with_name("Races.java").read_text()
    source.write_text(text.replace("KEPT = 0", f"KEPT = {kept}"))
    run(JDK / "javac", "-cp", "api/target/classes", "-d", classes, source)
    run(JDK / "jar", "cf", FOLDER / "races.jar", "-C", classes, ".")
    services = [f"--service={name}=http://127.0.0.1:{PORT}/{name}" for name in ("bank", "audit")]
    services.append(f"--service=ledger=http://127.0.0.1:{PORT + 2}/fermata/ledger")
    cluster.fermata("deploy", FOLDER / "races.jar", *services, *options)


def judge(cluster):
    """Compares the statuses, the space, the service's record and the database."""
    statuses = {}

    def settle(name):
        statuses[name] = status = cluster.status(name)
        if status.get("paused", {}).get("reason") == "no-vote":
            cluster.ask("DELETE", f"/v1/admin/pauses/{name}")
        return status["state"] != "running" and "afterCommit" not in status

    left = list(cluster.plans)

    def all_settled():
        left[:] = [name for name, done in zip(left, each(settle, left)) if not done]
        return not left

    expect(until(all_settled), "unsettled", len(left), [statuses[it] for it in left[:3]])
    used, confirmed = cluster.used(), collections.defaultdict(list)
    for key, call in calls.items():
        expect(len({"confirm", "release"} & set(call.seen)) == 1, "endings", vars(call))
        keys = [key for step in call.keys.values() for key in step]
        expect(len(keys) == len(set(keys)) == len(call.keys), "keys", vars(call))
        if call.state == "confirm":
            expect(all(it == {"id": key} for it in call.answers), "answer", vars(call))
            what = key if call.service == "bank" else call.request["cents"]
            confirmed[call.workflow, call.service].append(what)
    for line in sql("select sale, cents from entries").splitlines():
        confirmed[line.split("|")[0], "ledger"].append(int(line.split("|")[1]))
    for name, plan in cluster.plans.items():
        expect(statuses[name].get("result") == used.get(name), "space", statuses[name])
        result = used.get(name, {"holds": [], "voted": 0})
        votes = [result["voted"]] if result["voted"] else []
        wanted = [result["holds"], votes if plan["kind"] != "row" else [], votes]
        found = [confirmed[name, service] for service in ("bank", "audit", "ledger")]
        expect(wanted == found, "confirms", name, wanted, found)
    expect(sql("select count(*) from pg_prepared_xacts") == "0", "the database holds locks")
    say(tally(statuses.values()), "rewinds", sum(it["rewinds"] for it in statuses.values()))
    say(collections.Counter(">".join(dict.fromkeys(it.seen)) for it in calls.values()))
    say("repeated", sum(len(it.seen) > len(it.keys) for it in calls.values()))
    say("database", sql("select confirmed, count(*) from fermata_votes group by 1").split())


# Scenes


def inject(cluster, fault):
    node = random.choice(cluster.nodes)
    if fault in ("kill", "kill all"):
        victims = [node] if fault == "kill" else cluster.nodes
        for victim in victims:
            send_signal(victim["pid"], signal.SIGKILL)
        time.sleep(2)
        for victim in victims:
            launch(victim["id"], *victim["command"])
            victim["pid"] = children[victim["id"]].pid
        time.sleep(6)
    elif fault == "pause":
        send_signal(node["pid"], signal.SIGSTOP)
        time.sleep(4)
        send_signal(node["pid"], signal.SIGCONT)
    elif fault == "cut":
        host = node["peer"].split(":")[0]
        rules = f"ip saddr {host} ip daddr 127.0.1.0/24 drop; ip daddr {host} ip saddr 127.0.1.0/24 drop;"
        run("nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}")
        time.sleep(4)
        run("nft", "delete table ip cut")
    else:
        kill(fault)
        start_application() if fault == "application" else until(database_is_up)


def load(cluster):
    over, numbers, keys = threading.Event(), itertools.count(), [f"k{i}" for i in range(8)]
    each(cluster.price, keys)

    def client():
        while not over.wait(0.2):
            kind, millis = random.choice(KINDS), random.randrange(1, 800)
            name = f"{kind}-{next(numbers)}"
            cluster.start(name, kind, random.choice(keys), millis, random.random() < 0.02)
            if kind == "cancel":
                time.sleep(millis / 1000 + random.random() * 0.15)
                told = cluster.ask("DELETE", f"/v1/workflows/{name}")["state"]
                expect(told == cluster.status(name)["state"], "a cancel's answer changed", name)
            else:
                cluster.status(name, 1)

    def raiser():
        while not over.wait(0.2):
            cluster.start(f"raise-{next(numbers)}", "", random.choice(keys))

    threads = [threading.Thread(target=it, daemon=True) for it in [raiser] + [client] * 60]
    each(threading.Thread.start, threads)
    for fault in ["kill", "pause", "cut", "database", "application", "kill all"] * 2:
        time.sleep(5)
        say(fault, "after", len(cluster.plans))
        inject(cluster, fault)
    time.sleep(5)
    over.set()
    each(threading.Thread.join, threads)
    judge(cluster)
    prepares = collections.Counter(it.workflow for it in calls.values())
    say("wavers that prepared anew", sum(n > 1 for it, n in prepares.items() if "waver" in it))
    say("heavy", sum(it["heavy"] for it in cluster.plans.values()))
    say("lines on sandboxes", sum(it.read_text().count("sandbox") for it in FOLDER.rglob("n?.log")))


def migration(cluster):
    names = [f"choose-{i}" for i in range(24)]
    each(lambda i: cluster.start(names[i], "choose", "chosen", i * i * 3, i % 6 == 5), range(24))
    time.sleep(12)
    deploy(cluster, kept=1)
    say(cluster.fermata("migrate", *names, check=False)[-900:])
    cluster.price("chosen")
    say(tally(each(cluster.rest, names)))
    judge(cluster)
    kept = [it for it in calls.values() if it.workflow in names and it.state == "confirm"]
    say("confirmed, by branch", collections.Counter(it.request["cents"] for it in kept))


def hot(cluster):
    """The request of a vote follows a tuple that keeps changing."""
    cluster.price("hot")
    end = time.monotonic() + 30

    def raiser(number):
        for turn in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            cluster.start(f"hot-{number}-{turn}", "", "hot")
            cluster.status(f"hot-{number}-{turn}", 2)

    for number in range(2):
        threading.Thread(target=raiser, args=[number], daemon=True).start()
    time.sleep(2)
    names = [f"follower-{i}" for i in range(5)]
    each(lambda i: cluster.start(names[i], "vote", "hot", i), range(5))
    for _ in range(13):
        time.sleep(2)
        price = cluster.ask("POST", "/v1/reads", {"queries": [{"channel": "price", "key": "hot"}]})
        say(price["results"][0][0]["tuple"], tally(map(cluster.status, names)))
    say([(it["state"], it["rewinds"], it.get("paused"), it.get("result")) for it in map(cluster.status, names)])
    judge(cluster)


def crowd(cluster, *options, size=2000):
    deploy(cluster, *options)
    names, began = [f"row-{len(cluster.plans)}-{i}" for i in range(size)], time.monotonic()
    each(lambda name: cluster.start(name, "row", "none"), names)
    say(options, tally(each(cluster.rest, names)), f"in {time.monotonic() - began:.1f} s")
    deploy(cluster, "--limit=ledger=0", "--rate=ledger=0")
    judge(cluster)


def limit(cluster):
    crowd(cluster, "--limit=ledger=16", size=200)


def rate(cluster):
    crowd(cluster, "--rate=ledger=50/s", size=200)


def gate(cluster, key):
    names = [f"{key}-{i}" for i in range(10)]
    each(lambda name: cluster.start(name, "gated", key), names)
    until(lambda: set(names) <= {it.workflow for it in list(calls.values())})
    time.sleep(3)
    return names


def decide_otherwise(heir, key, names):
    """The old cluster has confirmed all. The new one cancels half, and commits the others."""
    heir.price(key)
    expect(tally(each(heir.rest, names)) == {"restored": 10}, "no pause", key)
    each(lambda name: heir.ask("DELETE", f"/v1/workflows/{name}"), names[:5])
    heir.fermata("resume", *names[5:])
    wanted = [("aborted", {"pending": 0, "failed": 1})] * 5 + [("committed", None)] * 5

    def found():
        return [(it["state"], it.get("afterCommit")) for it in map(heir.status, names)]

    expect(until(lambda: found() == wanted, 30), key, found())
    say(heir.fermata("calls", check=False))
    say(heir.fermata("show", names[0]))
    heir.down()


def restore(cluster):
    names = gate(cluster, "backup")
    cluster.fermata("backup", FOLDER / "backup")
    cluster.price("backup")
    judge(cluster)
    cluster.down()
    decide_otherwise(Cluster("restore", FOLDER / "backup"), "backup", names)


def archive(cluster, *options):
    (FOLDER / "archive").mkdir()
    cluster.fermata("archive", f"file:{FOLDER}/archive", *options)


def cuts(cluster):
    archive(cluster, "--every=50ms")


def loss(cluster):
    """After the scene cuts: the cluster is lost under load, and its heir ends every prepare."""
    cluster.price("loss")
    kinds = [kind for kind in KINDS if kind not in ("vote", "veto")]
    for i in range(400):
        cluster.start(f"lost-{i}", random.choice(kinds), "loss", random.randrange(1, 800))
    cluster.down()
    say("standing", sum(it.state == "prepare" for it in list(calls.values())))
    heir = Cluster("promote", f"file:{FOLDER}/archive")
    each(lambda it: heir.start(it[0], **it[1]), cluster.plans.items())
    judge(heir)


def promotion(cluster):
    """A waived service is confirmed after the last cut."""
    archive(cluster, "--waive=bank")
    names = gate(cluster, "waived")
    (FOLDER / "archive").rename(FOLDER / "away")
    cluster.price("waived")
    judge(cluster)
    cluster.down()
    decide_otherwise(Cluster("promote", f"file:{FOLDER}/away"), "waived", names)


def force(cluster):
    """It takes 17 minutes. The last promotion is told a lie, to show that the option counts."""
    archive(cluster)
    names = gate(cluster, "forced")
    (FOLDER / "archive").rename(FOLDER / "away")
    cluster.price("forced")
    for options in (["--force"], [], ["--force"]):
        say(options, run("timeout", 20, "./fermata", "archive", "--stop", *options, "--cluster", cluster.nodes[0]["http"], check=False))
    time.sleep(900)
    expect(all(it.state == "prepare" for it in calls.values()), "a confirm left without a cut")
    say(cluster.fermata("archive", "--stop", "--force"))
    judge(cluster)
    cluster.down()
    shutil.copytree(FOLDER / "away", FOLDER / "copy")
    decide_otherwise(Cluster("promote", f"file:{FOLDER}/away"), "forced", names)
    heir = Cluster("promote", f"file:{FOLDER}/copy", "--never-forced")
    heir.price("forced")
    expect(tally(each(heir.rest, names)) == {"committed": 10}, "--never-forced has paused")


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))
    FOLDER.chmod(0o777)
    say(FOLDER)
    try:
        run(*AS_POSTGRES, POSTGRES / "initdb", "--auth=trust", "-Utest", "--no-sync", FOLDER / "pg")
        until(database_is_up)
        start_application()
        threading.Thread(target=Server(("127.0.0.1", PORT), Service).serve_forever, daemon=True).start()
        (FOLDER / "headers").write_text(f"http://127.0.0.1:{PORT + 2} Authorization: Bearer {SECRET}")
        headers = f"--node-flag=--service-headers={FOLDER}/headers"
        cluster = Cluster("up", "--shards=4", "--hosts=127.0.1.1,127.0.1.2,127.0.1.3", headers)
        until(lambda: sql("select count(*) from entries") == "0")
        sql("insert into accounts select 'vote' || n, 1e12 from generate_series(0, 49) n")
        sql("insert into accounts select 'veto' || n, 0 from generate_series(0, 49) n")
        deploy(cluster)
        for scene in sys.argv[1:]:
            say("SCENE", scene)
            globals()[scene](cluster)
    finally:
        say(len(faults), "faults", *faults[:10])
        each(Cluster.down, clusters)
        each(kill, list(children))
        say(run("sh", "-c", f"grep -rh -A3 ' ERROR ' --include='n?.log' {FOLDER} | head -40"))
        shutil.rmtree(FOLDER, ignore_errors=True)
    sys.exit(bool(faults))


main()
