"""Peak resident memory of nodes that are set up as in a container of 4 GiB. Arguments: the launcher, a folder."""
import base64, http.client, json, os, signal, subprocess, sys, threading, time, uuid

launcher, folder = sys.argv[1:]
subprocess.run([launcher, "up", "--dir", folder, "--shards", "16", "--jvm-flag=-Xmx1638m", "--jvm-flag=-Xms1638m",
                "--jvm-flag=-XX:+AlwaysPreTouch", "--node-flag=--lanes=4"], check=True, capture_output=True)
nodes = json.load(open(folder + "/cluster.json"))["nodes"]
end, done = time.time() + 70, []


def write(port):
    while time.time() < end:
        puts = [{"channel": "c", "key": uuid.uuid4().hex, "tuple": {"t": base64.b64encode(os.urandom(15000)).decode()}}
                for _ in range(30)]
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        link.request("PUT", f"/v1/transactions/{uuid.uuid4()}", json.dumps({"put": puts}))
        done.append(link.getresponse().status == 200)


try:
    writers = [threading.Thread(target=write, args=(7100 + 2 * (i % 2),)) for i in range(12)]
    for writer in writers:
        writer.start()
    time.sleep(40)
    os.kill(nodes[2]["pid"], signal.SIGSTOP)
    time.sleep(10)
    os.kill(nodes[2]["pid"], signal.SIGCONT)
    for writer in writers:
        writer.join()
    peaks = [int(line.split()[1]) // 1024 - 1638 for node in nodes
             for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM")]
    print(f"{sum(done) * 0.6:.0f} MB put; MiB beyond the heap: {peaks}")
finally:
    subprocess.run([launcher, "down", "--dir", folder], capture_output=True)
