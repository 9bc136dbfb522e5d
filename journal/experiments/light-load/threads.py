"""threads.py SECONDS TEXT: each period, the CPU ms and wake-ups a second of the nodes whose command line has the text."""
import collections, os, re, sys, time

period, text, before = float(sys.argv[1]), sys.argv[2], {}
while True:
    time.sleep(period)
    ran, woke = collections.Counter(), collections.Counter()
    for pid in filter(str.isdigit, os.listdir('/proc')):
        try:
            command = open(f'/proc/{pid}/cmdline').read()
            for thread in os.listdir(f'/proc/{pid}/task') if 'NodeCommand' in command and text in command else ():
                name = re.sub(r'[-#\d\s]+', '', open(f'/proc/{pid}/task/{thread}/comm').read())[:7]
                nanos, _, wakes = map(int, open(f'/proc/{pid}/task/{thread}/schedstat').read().split())
                ran[name] += (nanos - before.get(thread, (0, 0))[0]) / 1e6 / period
                woke[name] += (wakes - before.get(thread, (0, 0))[1]) / period
                before[thread] = nanos, wakes
        except OSError:
            pass
    if ran:
        print(f'{ran.total():.0f}', *(f'{name} {ms:.0f}' + (f'/{woke[name]:.0f}' if name == 'lane' else '') for name, ms in ran.most_common(4)), flush=True)
