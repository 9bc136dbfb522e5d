"""Times two pages of the console in Chromium. Usage: console.py CLUSTER_URL DRIVER_PORT"""
import json
import subprocess
import sys
import time
import urllib.request

WAIT = """
const [hash, text, done] = arguments, began = performance.now();
const poll = () => document.querySelector('main').innerText.includes(text)
  ? done(performance.now() - began) : setTimeout(poll, 2);
location.hash = hash;
poll();
"""


def post(path, body, method="POST"):
    url = f"http://127.0.0.1:{sys.argv[2]}{path}"
    request = urllib.request.Request(url, json.dumps(body).encode(), method=method)
    return json.load(urllib.request.urlopen(request))["value"]


driver = subprocess.Popen(["chromedriver", "--silent", f"--port={sys.argv[2]}"])
time.sleep(2)
options = {"goog:chromeOptions": {"args": ["--headless", "--no-sandbox", "--disable-dev-shm-usage"]}}
session = "/session/" + post("/session", {"capabilities": {"alwaysMatch": options}})["sessionId"]
try:
    post(session + "/url", {"url": sys.argv[1]})
    times = {("#/workflows?state=running&label=approver=a7", "Labels and"): [], ("#/workflow?id=po-7", "Branches"): []}
    for _ in range(41):
        for page, all_of_it in times.items():
            all_of_it.append(post(session + "/execute/async", {"script": WAIT, "args": page}))
    for page, all_of_it in times.items():
        print(f"p50 {sorted(all_of_it)[20]:.0f} ms  {page[0]}")
finally:
    post(session, {}, "DELETE")
    driver.terminate()
