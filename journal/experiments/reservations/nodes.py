"""Real nodes through `fermata up`. FERMATA is the launcher, and HALL is Hall.java as a JAR."""

import http.client, json, os, signal, subprocess, threading, time

FERMATA, HALL = os.environ["FERMATA"], os.environ["HALL"]
BEGAN = time.time()
local = threading.local()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()


def fermata(*arguments):
    say(arguments[0], run(FERMATA, *arguments)[-200:])


def ask(port, method, path, body=None, seconds=6):
    links = local.__dict__
    link = links.setdefault(port, http.client.HTTPConnection("127.0.0.1", port, timeout=seconds))
    try:
        link.request(method, path, body and json.dumps(body).encode(), {"Content-Type": "application/json"})
        response = link.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text[:1] == b"{" else text.decode()
    except (OSError, http.client.HTTPException):
        link.close()
        return 0, ""


def metric(port, name):
    lines = ask(port, "GET", "/metrics")[1].splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(name))


def nodes(folder):
    return json.load(open(f"{folder}/cluster.json"))["nodes"]


def kill(node):
    os.kill(node["pid"], signal.SIGKILL)


def start(node):
    log = open(node["log"], "a")
    node["pid"] = subprocess.Popen(node["command"], stdout=log, stderr=log, start_new_session=True).pid
