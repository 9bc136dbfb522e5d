"""Races messages against commits, rewinds, cancelled branches and migrations on three real nodes,
while those are frozen and killed. What the senders were told is compared with each workflow's result.

From the project's root, after a build: python3 journal/experiments/messages/races.py
"""
import collections, http.client, itertools, json, os, random, shutil, signal, subprocess, tempfile, threading, time
import urllib.error, urllib.request

folder, here = tempfile.mkdtemp(), os.path.dirname(__file__)
run = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)
seen, wrong, stop = collections.Counter(), [], threading.Event()
nodes = lambda: json.load(open(f"{folder}/c/cluster.json"))["nodes"]


def ask(method, path, body=None):
    """Repeats the request until its outcome is known."""
    began, last = time.monotonic(), None
    while time.monotonic() < began + 90:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(random.choice(urls) + path, data, {"Content-Type": "application/json"}, method=method)
        try:
            with urllib.request.urlopen(request, timeout=30 if method == "POST" else 4) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            last = error.code
            if error.code < 500 and error.code != 429:
                return error.code, json.load(error)
        except (OSError, http.client.HTTPException):
            last = "lost"
        seen[f"retry after {last}"] += 1
        time.sleep(0.05)
    raise TimeoutError(f"{path}: {last}")


def background(task, *arguments):
    def guarded():
        try:
            task(*arguments)
        except Exception as error:
            wrong.append(repr(error))
    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


class Letter:
    def __init__(self, workflow, box, name, text):
        self.box, self.name, self.text, self.told = box, name, text, []
        self.path = f"/v1/workflows/{workflow}/mailboxes/{box}/{name}"
        self.sent = time.monotonic()
        self.send(random.choice(["0s", "300ms"]))
        self.known = time.monotonic()

    def send(self, wait):
        status, body = ask("PUT", f"{self.path}?wait={wait}", {"text": self.text})
        text = body.get("text") or body.get("detail", "")
        if status == 410:
            status = next(it for it in ("without reading", "has read", "not recorded") if it in text)
        self.told.append((status, text))


def judge(kind, workflow, letters, diary, waived):
    for box in "ab":
        took = [it for it in diary["took"] if it["box"] == box]
        order, answers = [it["id"] for it in took], {it["id"]: it["answer"] for it in took}
        own = [it for it in letters if it.box == box]
        assert len(order) == len(answers) and set(order) <= {it.name for it in own}, (workflow, order)
        for it in own:
            if it.told[0][0] != 400:
                it.send("0s")
            first, (fate, text) = it.told[0], it.told[-1]
            context = (workflow, it.name, it.told, diary)
            seen[f"{'slow' if 'slow' in it.text else kind}: {fate}"] += 1
            if answers.get(it.name) == "replying":  # Cancelled inside flow.reply, so both are right.
                seen[f"cancelled while replying: {fate}"] += 1
                answers[it.name] = "" if fate == "has read" else f"{it.name}#0@"
            assert first == (fate, text) or (first[0] == 202 and fate != "not recorded"), context
            assert fate in (200, 422, 400, "without reading", "has read", "not recorded"), context
            assert (it.name in answers) == (fate in (200, 422, "has read")), context
            if fate in (200, 422):
                assert (fate == 422) == (it.text == "no"), context
                assert text == answers[it.name] or (waived and text.split("@")[0] == answers[it.name].split("@")[0]), context
            assert fate != "has read" or not answers[it.name], context
            unfit = it.text in ([], "slow, bad") or (it.text == "old" and diary["version"] == 2)
            assert fate == "not recorded" or unfit == (fate == 400), context
        for earlier, later in itertools.permutations(own, 2):
            if earlier.known < later.sent and earlier.told[0][0] != 400 and later.name in order:
                assert earlier.name in order[: order.index(later.name)], (workflow, earlier.name, later.name, order)


def start(kind, workflow, ballast=0, spins=0):
    plan = {"key": kind, "ballast": ballast, "spins": spins}
    assert ask("PUT", f"/v1/workflows/{workflow}", {"type": kind, "input": plan})[0] < 300


def converse(kind, workflow):
    letters, migrations = [], []
    boxes = "ab" if kind in ("steady", "patient", "cancelling") else "a"
    texts = ["yes"] * 5 + ["no", []] + (["old"] if kind == "moving" and random.random() < 0.6 else [])
    texts += ["slow", "slow, bad"] if workflow in ("moving-15", "moving-65", "moving-115") else []

    def write(box, sender):
        for number in range(random.randint(2, 7)):
            time.sleep(random.random() * 0.25)
            letters.append(Letter(workflow, box, f"{sender}{number}", random.choice(texts)))

    def migrate():
        time.sleep(random.random() * 0.5)
        migrations.append(ask("POST", "/v1/admin/migrations", {"ids": [workflow]})[1]["results"][0])

    threads = [background(write, box, sender) for box in boxes for sender in "xy"]
    for thread in threads + ([background(migrate)] if kind == "moving" else []):
        thread.join()
    letters += [Letter(workflow, box, "last", "end") for box in boxes]
    waived, began = False, time.monotonic()
    while (status := ask("GET", f"/v1/workflows/{workflow}?wait=300ms")[1])["state"] == "running":
        assert time.monotonic() < began + 90, status
        if status.get("paused"):
            assert status["paused"]["reason"] == "conflict" and kind in ("quoting", "steady"), status  # "steady" is bug 573.
            ask("DELETE", f"/v1/admin/pauses/{workflow}?waive=true")
            waived = True
    assert status["state"] == "committed", status
    seen[f"{kind} workflows" + (", waived" if waived else "")] += 1
    seen[f"{kind} rewinds"] += status.get("rewinds", 0)
    for it in migrations:
        seen[f"migration {[value for key, value in it.items() if key != 'id'][0]}, ended on {status['result']['version']}"] += 1
        assert status["result"]["version"] == 2 or "cannot read the message" in str(it), it
    judge(kind, workflow, letters, status["result"], waived)


def customer(kind, name):
    for number in itertools.count():
        if stop.is_set():
            return
        workflow = f"{kind}-{name}-{number}"
        start(kind, workflow, spins=10_000_000 if kind in ("steady", "patient") and (name, number % 8) == (0, 1) else 0)
        background(converse, kind, workflow).join()


def mover(workflows):
    for workflow in workflows:
        if not stop.is_set():
            background(converse, "moving", workflow).join()


def reprice(key, seconds):
    price = lambda field, number: [{"channel": "prices", "key": key, field: {"text": str(number)}}]
    for number in itertools.count():
        change = {"put": price("tuple", number), "take": price("match", number - 1) if number else []}
        outcome = ask("PUT", f"/v1/transactions/price-{key}-{number}", change)
        assert outcome[1].get("state") == "committed", outcome
        if stop.wait(seconds):
            return


try:
    jdk = "$(./fermata jdk)/bin"
    for version in "12":
        run(f"mkdir {folder}/{version} && sed 's/VERSION = 1/VERSION = {version}/' {here}/Races.java > {folder}/{version}/Races.java"
            f" && {jdk}/javac -cp 'cli/target/lib/*:lib/*' -d {folder}/k{version} {folder}/{version}/Races.java"
            f" && {jdk}/jar cf {folder}/{version}.jar -C {folder}/k{version} .")
    run(f"./fermata up --dir {folder}/c --shards 4 && ./fermata deploy {folder}/1.jar")
    urls = [node["http"] for node in nodes()]
    movers = [f"moving-{number}" for number in range(300)]
    for number, workflow in enumerate(movers):
        start("moving", workflow, ballast=600_000 * (number % 20 == 3), spins=10_000_000 * (number % 40 == 9))
    run(f"./fermata deploy {folder}/2.jar")
    threads = [background(reprice, "steady", 0.7), background(reprice, "patient", 0.7), background(reprice, "quoting", 2)]
    threads += [background(customer, kind, name) for kind in ("closing", "quoting", "steady", "patient", "cancelling") for name in range(4)]
    threads += [background(mover, movers[name::7]) for name in range(7)]
    for victim in range(3):
        time.sleep(8)
        os.kill(nodes()[victim - 1]["pid"], signal.SIGSTOP)
        time.sleep(2)
        os.kill(nodes()[victim - 1]["pid"], signal.SIGCONT)
        time.sleep(3)
        os.kill(nodes()[victim]["pid"], signal.SIGKILL)
        time.sleep(2)
        run(f"./fermata up --dir {folder}/c")
    stop.set()
    for thread in threads:
        thread.join()
    run(f"grep -rhE 'ERROR|not checked' {folder}/c --include='*.log' | cut -c1-200 | tail -20 >&2")
    print(*sorted(seen.items()), f"{len(wrong)} wrong", *[it[:700] for it in random.sample(wrong, min(20, len(wrong)))], sep="\n")
finally:
    run(f"./fermata down --dir {folder}/c")
    shutil.rmtree(folder)
