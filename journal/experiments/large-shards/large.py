"""One real node with one large shard. Arguments: a folder of Fermata's JARs, a scratch folder, workflows, characters in each, and steps."""
import atexit, base64, glob, http.client, json, os, random, re, shutil, subprocess, sys, threading, time
lib, run, count, chars, *steps = sys.argv[1:]; count = int(count); here = os.path.dirname(os.path.abspath(__file__))
CP = ['-cp', f'{run}/classes:{lib}/*']; BASIC = ['java', '--enable-native-access=ALL-UNNAMED', '--sun-misc-unsafe-memory-access=allow']; nodes = {}
def end(): [(p.kill(), p.wait()) for p in nodes.values()]; [shutil.rmtree(f'{run}/n{i}', True) for i in nodes]; [os.remove(f) for f in glob.glob(run + '/*.backup')]
shutil.rmtree(run, True); os.makedirs(run); atexit.register(end)
subprocess.check_call(['javac', '-proc:none', '-parameters', '-d', run + '/classes', *CP, here + '/Fill.java', here + '/Parked.java'])
FLAGS = subprocess.check_output(['java', *CP, 'dev.fermata.node.local.JvmFlags', '-Xmx1600m'], text=True).split()
port = lambda i: 18000 + 2 * i; peer = lambda i: f'127.0.0.1:{port(i) + 1}'; local = threading.local(); say = lambda *a: print(*a, flush=True); at = 1
def ask(method, path, body=None):
    try:
        if getattr(local, 'at', 0) != at: local.c = http.client.HTTPConnection('127.0.0.1', port(at), timeout=70); local.at = at
        local.c.request(method, path, body and json.dumps(body).encode(), {'Content-Type': 'application/json'}); r = local.c.getresponse(); return r.status, r.read().decode()
    except (OSError, http.client.HTTPException): local.at = 0; return 0, ''
def start(i, seed=1): nodes[i] = subprocess.Popen([*BASIC, *FLAGS, *CP, 'dev.fermata.cli.Fermata', 'node', '--id', f'n{i}', '--data', f'{run}/n{i}', '--port', str(port(i)), '--seeds', peer(seed), '--lanes', '2', '--no-jit-warmup'], stdout=open(f'{run}/n{i}.log', 'a'), stderr=subprocess.STDOUT)
def until(f):
    t = time.time()
    while not f(): time.sleep(.05)
    return time.time() - t
def cli(*a):
    t, before = time.time(), os.times(); r = subprocess.run([*BASIC, '-Xmx1g', *CP, 'dev.fermata.cli.Fermata', *map(str, a), '--cluster', f'http://127.0.0.1:{port(at)}'], capture_output=True, text=True)
    return f'{a[0]}: {time.time() - t:.1f} s, CPU {sum(os.times()[2:4]) - sum(before[2:4]):.1f} s. ' + ' '.join((r.stderr.splitlines()[-1:] + r.stdout.splitlines())[:3])
put = lambda key: 'committed' in ask('PUT', f'/v1/transactions/t{random.getrandbits(60)}', {'put': [{'channel': 'go', 'key': key, 'tuple': {'n': 1}}]})[1]
size = lambda: int(subprocess.run(['du', '-sb', f'{run}/n{at}/state'], capture_output=True).stdout.split()[0]) / 1e9
memory = lambda: int(re.search(r'RssAnon:\s+(\d+)', open(f'/proc/{nodes[at].pid}/status').read())[1]) // 1000
cpu = lambda: sum(map(int, open(f'/proc/{nodes[at].pid}/stat').read().split()[13:15])) / 100
shards = lambda: json.loads(ask('GET', '/v1/cluster')[1])['shards']; woken = set()
def wake(n):
    if n in woken: return
    woken.add(n); id = f'w{n:08d}'
    if n % 10 == 0: assert put(id)
    else: r = ask('POST', '/v1/replies/' + base64.urlsafe_b64encode(KEY + id.encode()).decode().rstrip('='), {'n': 1}); assert r[0] == 200, r
    r = ask('GET', f'/v1/workflows/{id}?wait=60s'); assert json.loads(r[1]).get('result') == 1, r
def load(seconds, done=lambda: False):
    """Eight clients each wake a random old workflow and await its commit, and park a new one between the old ids."""
    times, errors, on = [], [], True
    def client():
        while on:
            n = random.randrange(count); t = time.time()
            try:
                wake(n); times.append(time.time() - t)
                r = ask('PUT', f'/v1/workflows/w{random.randrange(count):08d}-{random.getrandbits(30)}', {'type': 'tuple', 'input': {'text': base64.b64encode(os.urandom(1800)).decode()}}); assert r[0] == 202, r
            except (AssertionError, ValueError) as e: errors.append(e)
    threads = [threading.Thread(target=client) for _ in range(8)]; [t.start() for t in threads]
    for s in range(10, seconds + 1, 10):
        time.sleep(10); v = sorted(times) or [0]; times.clear()
        say(f'{s} s: {len(v) // 10}/s, p50 {v[len(v) // 2] * 1e3:.1f}, p99 {v[len(v) * 99 // 100] * 1e3:.0f}, worst {v[-1] * 1e3:.0f} ms; {len(shards())} shards, {size():.1f} GB, memory {memory()} MB, errors {len(errors)} {errors[:1]}')
        if done() or size() > 28.5: break
    on = False; [t.join() for t in threads]

fill = lambda *a: subprocess.check_call([*BASIC, '-Xmx2g', '-Xmn1g', '-XX:+UseParallelGC', *CP, 'dev.fermata.node.storage.Fill', run + '/p.jar', *a])
fill(); start(1); until(lambda: ask('GET', '/health/live')[0] == 200)
cli('init', '--peers', peer(1), '--shards', 1, '--replicas', 1); say(cli('deploy', run + '/p.jar', '--service', 'service=http://127.0.0.1:18099'))
for i in range(80): ask('PUT', f'/v1/transactions/big{i}', {'put': [{'channel': 'big', 'key': 'k', 'tuple': {'text': os.urandom(200_000).hex()}}]}); time.sleep(.1)  # Until the state has been flushed.
nodes[1].terminate(); nodes[1].wait(); fill(glob.glob(run + '/n1/state/1-*')[0], str(count), chars)
KEY = base64.urlsafe_b64decode(open(run + '/p.jar.token').read() + '==')[:16]
for _ in range(int(os.environ.get("RESTARTS", 3))):
    nodes[1].kill(); nodes[1].wait(); start(1); first = until(lambda: put('x')); waits = []
    for n in (random.randrange(count // 10) * 10 + 1, count - 10 - len(woken) * 10): t = time.time(); wake(n); waits.append(round(time.time() - t, 2))
    time.sleep(5); say(f'{shards()[0]["running"]} parked, {size():.1f} GB: start to commit {first:.1f} s; then a reply and a tuple wake theirs in {waits} s; 5 s later memory {memory()} MB, CPU {cpu()} s')
for step in steps:
    if step == 'idle': time.sleep(15); c = cpu(); time.sleep(5); say(f'idle: {(cpu() - c) / 5:.2f} cores, memory {memory()} MB')
    elif step.startswith('load'): load(int(step[4:]))
    elif step == 'restart': nodes[at].kill(); nodes[at].wait(); start(at); say(f'kill to commit {until(lambda: put("x")):.1f} s')
    elif step == 'move':
        start(2); until(lambda: '"n2"' in ask('GET', '/v1/cluster')[1]); say(cli('drain', 'n1')); at = 2; say(f'{size():.1f} GB, CPU of the receiver {cpu()} s'); nodes[1].kill()
    elif step.startswith('split'):
        say(cli('reshard', '--auto', '--shard-size', '1M', '--after', '1s', '--max-shards', step[5:])); load(600, lambda: len(shards()) == int(step[5:]))
    elif step.startswith('reshard'): say(cli('reshard', '--shards', step[7:])); until(lambda: sum(s['running'] for s in shards()) <= count)
    elif step == 'promote':
        os.mkdir(run + '/archive'); atexit.register(shutil.rmtree, run + '/archive'); url = f'file:{run}/archive'; say(cli('archive', url)); old = at; start(4, 4); time.sleep(5); t = time.time()
        follower = nodes['follower'] = subprocess.Popen([*BASIC, '-Xmx1g', *CP, 'dev.fermata.cli.Fermata', 'restore', url, '--follow', '--cluster', f'http://127.0.0.1:{port(4)}', '--peers', peer(4)], stderr=subprocess.PIPE, text=True)
        next(line for line in follower.stderr if 'The standby is at' in line); say(f'the standby has its image after {time.time() - t:.0f} s'); load(10); nodes[old].kill(); at = 4; t = time.time()
        say(cli('promote', url)); until(lambda: put('x')); first = time.time() - t; [wake(next(n for n in range(count - 10 + kind, 0, -10) if n not in woken)) for kind in (1, 0)]
        say(f'{size():.1f} GB: promote to commit {first:.1f} s, and to the commits of two old workflows {time.time() - t:.1f} s; {sum(s["running"] for s in shards())} parked'); load(10)
    elif step == 'restore':
        say(cli('backup', run + '/all.backup'), sum(s['running'] for s in shards()), 'parked'); nodes[at].kill(); nodes[at].wait(); shutil.rmtree(f'{run}/n{at}')
        say(cli('backup', '--verify', run + '/all.backup')); at = 3; start(3, 3); until(lambda: ask('GET', '/health/live')[0] == 200)
        say(cli('restore', run + '/all.backup', '--peers', peer(3), '--replicas', 1, '--last-state'), f'CPU of the node {cpu()} s'); time.sleep(2); say(sum(s['running'] for s in shards()), 'parked'); load(10)
