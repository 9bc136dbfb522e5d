"""One shard on three nodes, whose leader does nothing else. Arguments: a build, and runs as HotKey.java takes them.
The run 'profile' profiles the next one into RUN/hot.txt, with the async-profiler library that PROFILER names."""
from rig import *
cores, build, STOCK = sorted(os.sched_getaffinity(0)), sys.argv[1], 10**15
c = Cluster('hot', 3, 16100, build, flags=['--lanes', '3', '--neighbours', '1'], jvm='-XX:+UseZGC -Xms3g -Xmx3g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=4'.split(), root=os.environ.get('ROOT'),
    env={'LD_PRELOAD': RUN + '/slowsync.so', 'SYNC_MICROS': os.environ.get('SYNC_MICROS', '1000')}); c.up(1)
c.cli('put', 'stock', 'peak-i0', '{}', '--count', STOCK, '--cluster', c.url(1)); time.sleep(7)
L = int(c.view()['shards'][0]['leader'][1:]); pid, third = c.p[L].pid, len(cores) // 3
listed = lambda cs: ','.join(map(str, cs))
for i in c.p: subprocess.run(['taskset', '-apc', listed(cores[third:] if i == L else cores[:third]), str(c.p[i].pid)], capture_output=True)
g = subprocess.Popen([JAVA, *BASIC, '-Xmx3g', '-Xmn64m', '-XX:+UseSerialGC', *c.cp, 'HotKey', c.host(L), str(c.base + 2 * L + 1), f'n{L}', c.id], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True); mine.append(g)
profile = lambda what: subprocess.run([JAVA[:-4] + 'jcmd', str(pid), 'JVMTI.agent_load', os.environ['PROFILER'], f'"{what}"'], capture_output=True)
for before, run in zip(sys.argv[1:], sys.argv[2:]):
    if run == 'profile': profile('start,event=cpu,interval=1ms,threads'); continue
    m0 = c.metrics('fermata_', [L]); g.stdin.write(run + '\n'); g.stdin.flush(); g.stdout.readline()
    t0 = threads(pid); n, secs, p50, p99, others, refused, left, taken = map(float, g.stdout.readline().split())
    t = threads(pid) - t0; lane = max(v for k, v in t.items() if re.search('lane.*2$', k)); m = c.metrics('fermata_', [L]); d = lambda k: m[f'fermata_{k}_total'] - m0[f'fermata_{k}_total']
    say(f'{run:24} {n / secs:6.0f}/s lane {lane / n:5.1f} us {lane / secs / 1e4:3.0f}% all lanes {sum(v for k, v in t.items() if "lane" in k) / n:5.1f} node {sum(t.values()) / n:5.1f} | vote p50 {p50} p99 {p99} ms, other items p99 {others} | each: writes {d("peer_writes") / n:.2f} commands {d("commands") / n:.2f} syncs {d("log_syncs") / n:.3f} sent {d("peer_sent_bytes") / n:.0f} B | refused {refused:.0f} left {left:.0f}')
    if before == 'profile': profile(f'stop,collapsed,total,file={RUN}/hot.txt'); open(RUN + '/hot.n', 'w').write(str(n))
say('every unit is accounted for' if str(STOCK - int(taken)) in c.cli('read', 'stock', 'peak-i0', '--cluster', c.url(L)).replace(',', '') else 'THE STOCK IS WRONG')
c.down()
