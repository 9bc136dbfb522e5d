"""Sends messages while nodes are killed and frozen and shards split, and checks every reply.

From the project's root, after a build: python3 journal/experiments/messages/faults.py
"""
import collections, json, os, random, shutil, signal, subprocess, tempfile, threading, time
import http.client, urllib.error, urllib.request

folder = tempfile.mkdtemp()
run = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)
sums, wrong, stop = collections.defaultdict(list), [], threading.Event()


def put(path, body, wanted):
    while True:
        request = urllib.request.Request(random.choice(urls) + path, json.dumps(body).encode(), method="PUT")
        try:
            with urllib.request.urlopen(request, timeout=3) as response:
                if response.status == wanted:
                    return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code < 500 and error.code != 429:
                wrong.append((path, error.code, error.read()))
                raise
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.05)


def sender(name):
    for number in range(10**9):
        workflow = f"w{int(20 * random.random() ** 2)}"
        path = f"/v1/workflows/{workflow}/mailboxes/add/{name}-{number}?wait=2s"
        began = time.monotonic()
        reply = put(path, {"amount": 1}, 200)
        sums[workflow].append((reply["amount"], began, time.monotonic()))
        if random.random() < 0.2 and put(path, {"amount": 1}, 200) != reply:
            wrong.append((path, "another reply"))
        if stop.wait(0.03):
            return


def nodes():
    return json.load(open(f"{folder}/c/cluster.json"))["nodes"]


try:
    jdk = "$(./fermata jdk)/bin"
    run(f"{jdk}/javac -cp 'cli/target/lib/*' -d {folder}/k {os.path.dirname(__file__)}/Adder.java && {jdk}/jar cf {folder}/a.jar -C {folder}/k .")
    run(f"./fermata up --dir {folder}/c --shards 4 && ./fermata deploy {folder}/a.jar")
    urls = [node["http"] for node in nodes()]
    for i in range(20):
        put(f"/v1/workflows/w{i}", {"type": "add", "input": {"amount": 0}}, 202)
    senders = [threading.Thread(target=sender, args=(i,), daemon=True) for i in range(12)]
    for thread in senders:
        thread.start()
    for victim in range(3):
        time.sleep(3)
        os.kill(nodes()[victim - 1]["pid"], signal.SIGSTOP)
        time.sleep(2)
        os.kill(nodes()[victim - 1]["pid"], signal.SIGCONT)
        os.kill(nodes()[victim]["pid"], signal.SIGKILL)
        time.sleep(2)
        run(f"./fermata up --dir {folder}/c")
    run("./fermata reshard --shards 8")
    stop.set()
    for thread in senders:
        thread.join(60)
    for workflow, replies in sums.items():
        replies.sort()
        if [it[0] for it in replies] != list(range(1, len(replies) + 1)):
            wrong.append((workflow, "a message was lost or taken twice"))
        if any(later[2] < earlier[1] for earlier, later in zip(replies, replies[1:])):
            wrong.append((workflow, "out of order"))
    print(sum(map(len, sums.values())), "replies; stuck:", sum(it.is_alive() for it in senders), "wrong:", wrong)
finally:
    run(f"./fermata down --dir {folder}/c")
    shutil.rmtree(folder)
