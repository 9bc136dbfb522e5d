"""Real purchases with a delay between nodes, and syncs of SYNC_MICROS. Clients and services are next to the node that they ask.
Arguments: build, nodes, shards, purchases a second, round trip in ms, seconds to warm up, and the number of windows of 10 s."""
from rig import *
build, (n, shards, rate, rtt, warm, windows) = sys.argv[1], (float(x) if '.' in x else int(x) for x in sys.argv[2:])
c = Cluster('latency', n, 16200, build, ['abc'[i % 3] for i in range(n)], True, ['--lanes', '1', '--neighbours', str(n - 1)], ('-XX:+UseZGC -Xms1g -Xmx1g ' + os.environ.get('JVM', '')).split(), os.environ.get('ROOT'),
    {'LD_PRELOAD': RUN + '/slowsync.so', 'SYNC_MICROS': os.environ.get('SYNC_MICROS', '2000')})
c.delay(lambda a, b: 0 if a == b else rtt)
c.up(shards); c.stubs('--direct', '--history', c.dir + '/stubs.history', '--suppliers', 1)
p = c.load('m', '--direct', '--keys', 200, '--suppliers', 1, '--approval-ms', 1000, '--rate', rate, '--ramp', 8, '--duration', warm + 10 * windows + 3); time.sleep(10 + warm)
seen, busy = [], lambda: sum(lanes(q.pid) for q in c.p.values())
for _ in range(windows):
    m0, l0, t0 = c.metrics('fermata_'), busy(), time.time(); time.sleep(10)
    seen.append((t0, time.time(), busy() - l0, c.metrics('fermata_') - m0))
p.wait(); time.sleep(1); c.st.terminate(); c.st.wait(); c.down()
say([l for l in c.cli('judge', c.dir, '--shards', shards, '--waits', c.dir + '/waits.csv', heap='8g').splitlines() if re.search('iolat|romise|rong', l) and l[0] != '{'][:4])
waits = [tuple(map(int, r)) for r in list(csv.reader(open(c.dir + '/waits.csv')))[1:]]
for t0, t1, lane, m in seen:
    w = [r[1] / 1e3 for r in waits if t0 <= r[0] / 1e3 <= t1]; each = lambda k: m[f'fermata_{k}_total'] / max(1, len(w))
    say(f'n {len(w)} p50 {pct(w, .5):.1f} p99 {pct(w, .99):.1f} | lanes {lane / max(1, len(w)):.0f} us {lane / (t1 - t0) / 1e4 / n:.0f}% | each: packets {each("packets_sent"):.1f} writes {each("peer_writes"):.1f} commands {each("commands"):.1f} syncs {each("log_syncs"):.1f} of {1e3 * each("log_sync_seconds") / each("log_syncs"):.1f} ms, {each("peer_sent_bytes"):.0f} B')
