"""Says what the slowest purchases of a traced run waited for: analyse.py SECTION..."""
import collections, glob, os, re, sys
import numpy as np

folder = os.environ.get('TRACE', '/dev/shm/trace')
variants = os.environ.get('VARIANTS', 'base').split(' ')
period = int(os.environ.get('PERIOD_MS', 2000)) * 10**6
MS = 1e6
ids = {'': 0}
marks = collections.defaultdict(list)


class Thread:
    def __init__(self, path):
        self.pid, self.tid, self.name, _ = os.path.basename(path).split('.')
        local = np.array([0] + [ids.setdefault(l, len(ids)) for l in open(f'{folder}/{self.pid}.labels').read().split('\n')[:-1]], np.int16)
        data = np.fromfile(path, np.int64).reshape(-1, 2)
        time, label = data[:, 0] >> 10, local[data[:, 0] & 1023]
        point = np.array([name.startswith('@') for name in ids])[label]
        self.time, self.label = time[~point], label[~point]
        time, label, argument = time[point], label[point], data[point, 1]
        for name, number in ids.items():
            here = label == number
            if name == '@cpu':
                self.polls, self.cpu = time[here], argument[here]
            elif here.any():
                marks[name[1:]].append((argument[here], time[here], np.full(here.sum(), len(threads))))

    def spent(self, weight):
        """The time in each activity, where each moment counts by the growth of `weight`."""
        return np.bincount(self.label[:-1], np.diff(weight(self.time)), len(ids) + 1)

    def spans(self, name):
        at = np.nonzero(self.label[:-1] == ids.get(name, -1))[0]
        return self.time[at], self.time[at + 1] - self.time[at]


threads = []
for path in sorted(glob.glob(folder + '/*.trace')):
    if os.path.getsize(path):
        threads.append(Thread(path))
names = list(ids)
pids = sorted({t.pid for t in threads if t.name == 'log-sync'})
for t in threads:
    t.short = 'abcdefg'[pids.index(t.pid)] + (t.name[-1] if t.name.startswith('lane') else 'L') if t.pid in pids else 'driver'
lanes = sorted((t for t in threads if t.name.startswith('lane')), key=lambda t: t.short)
logs = [t for t in threads if t.name == 'log-sync']
marks = {name: [np.concatenate(column) for column in zip(*parts)] for name, parts in marks.items()}
POINTS = 'due sent post home attempt shard held vote decide ended ack seen'.split()
keys = np.unique(marks['due'][0])
when, where = {}, {}
for name in POINTS + ['submitted', 'called']:
    key, time, thread = marks[name]
    order = np.argsort(time)  # Of several marks, the last counts.
    key, time, thread = key[order], time[order], thread[order]
    at = np.minimum(np.searchsorted(keys, key), len(keys) - 1)
    found = keys[at] == key
    when[name], where[name] = np.zeros(len(keys), np.int64), np.zeros(len(keys), int)
    when[name][at[found]], where[name][at[found]] = time[found], thread[found]
whole = np.all([when[name] > 0 for name in POINTS], axis=0)
wait = (when['seen'] - when['due']) / MS
first = (when['called'] - when['submitted']) / MS
collections_ = []
for pid in pids:
    for at, kind, seconds in re.findall(r'\[(\d+)ns\].*(Major|Minor) Collection.* ([\d.]+)s', open(f'{folder}/{pid}.gc').read()):
        collections_.append((int(at) - float(seconds) * 1e9, int(at), 'abcdefg'[pids.index(pid)] + kind[:3]))
samples = collections.defaultdict(list)
for line in open(folder + '/threads'):
    f = line.split()
    if len(f) == 7:
        samples[f[1], f[2], f[3]].append([int(x) for x in (f[0], *f[4:])])
samples = {key: np.array(rows) for key, rows in samples.items()}


def between(start, end):
    return lambda time: np.clip(time, start, end) - start


def covering(starts, ends):
    """A weight that grows by the number of these intervals that are open."""
    edges = np.concatenate([starts, ends])
    order = np.argsort(edges, kind='stable')
    edges, open_ = edges[order], np.cumsum(np.where(order < len(starts), 1, -1))
    sums = np.concatenate([[0], np.cumsum(open_[:-1] * np.diff(edges))])
    return lambda time: np.interp(time, edges, sums)


def top(spent, count, scale=None):
    scale = scale or spent.sum() / 100
    return ' '.join(f'{names[i][:13]} {spent[i] / scale:.0f}' for i in np.argsort(-spent)[:count])


def grown(rows, column, start, end):
    return np.diff(np.interp([start, end], rows[:, 0], rows[:, column]))[0]


def groups(start, end):
    ran = collections.Counter()
    for (_, _, name), rows in samples.items():
        ran[re.sub(r'[-#_:].*', '', name) + ('-' + name[8:11] if name.startswith('rocksdb') else '')] += grown(rows, 1, start, end) / (end - start)
    return ran


def own(thread):
    return next(rows for (_, tid, _), rows in samples.items() if tid == thread.tid)


def percentiles(values, *shares):
    return '/'.join(f'{v:.0f}' if v >= 10 else f'{v:.1f}' for v in np.percentile(values, shares)) if len(values) else '-'


def busy_turns(lane, start, end):
    """How long each round of the loop took, without its wait for work."""
    began, _ = lane.spans('poll')
    woke = lane.time[np.minimum(np.searchsorted(lane.time, began, 'right'), len(lane.time) - 1)]
    keep = (began[1:] > start) & (began[1:] < end)
    return woke[:-1][keep], began[1:][keep]


def summary(start, end, mine, slow):
    ran = groups(start, end)
    rate = mine.sum() / (end - start) * 1e9
    print(f'## {rate:.0f}/s ack {percentiles(wait[mine], 50, 90, 99, 99.9)} call {percentiles(first[mine], 50, 99)} cpu {sum(ran.values()) / rate * 1e3:.2f}')


def cores(start, end, mine, slow):
    print('cores', ' '.join(f'{name} {use:.2f}' for name, use in groups(start, end).most_common(9)))


def phases(start, end, mine, slow):
    middle = mine & whole & (np.abs(wait - np.median(wait[mine])) < 1)
    print('mid/slow', ' '.join(f'{b} {np.mean((when[b] - when[a])[middle]) / MS:.1f}/{np.mean((when[b] - when[a])[slow & whole]) / MS:.1f}' for a, b in zip(POINTS, POINTS[1:])))


def lane_use(start, end, mine, slow):
    cells = []
    for lane in lanes:
        woke, slept = busy_turns(lane, start, end)
        turns, rows = (slept - woke) / MS, own(lane)
        pinned = np.mean(rows[(rows[:, 0] > start) & (rows[:, 0] < end), 3] == 1)
        cells.append(f'{lane.short} {grown(rows, 1, start, end) / (end - start) * 100:.0f} {grown(rows, 2, start, end) / (end - start) * 100:.0f} {pinned * 100:.0f} {(turns ** 2).sum() / turns.sum():.1f}')
    print('run% wait% pinned% turn:', '|'.join(cells))
    cells = []
    for log in logs:
        at, took = log.spans('disk')
        cells.append(f'{grown(own(log), 1, start, end) / (end - start) * 100:.0f} {grown(own(log), 2, start, end) / (end - start) * 100:.0f} {percentiles(took[(at > start) & (at < end)] / MS, 50, 99, 100)}')
    print('log run% wait% disk:', '|'.join(cells))


def activities(start, end, mine, slow):
    print('us each:', top(sum(lane.spent(between(start, end)) for lane in lanes), 22, mine.sum() * 1e3))


def saves(start, end, mine, slow):
    spent = sum(lane.spent(between(start, end)) for lane in lanes)
    print('saves, ns each:', top(spent * np.array([name == 'save' or name.startswith('s-') for name in names + ['']]), 8, mine.sum()))


def long_turns(start, end, mine, slow):
    spent, total, off = 0, 0, 0
    for lane in lanes:
        woke, slept = busy_turns(lane, start, end)
        long = slept - woke > 6 * MS
        if long.any():
            spent = spent + lane.spent(covering(woke[long], slept[long]))
            total += (slept - woke)[long].sum()
            at = np.minimum(np.searchsorted(lane.polls, slept[long], 'right') - 1, len(lane.polls) - 1)
            off += np.maximum(0, (slept - woke)[long] - (lane.cpu[at] - lane.cpu[at - 1])).sum()
    if total:
        print(f'turns>6ms: {total / len(lanes) / (end - start) * 100:.1f}% of time, {off / total * 100:.0f}% off core:', top(spent, 8))
    stalls = collections.defaultdict(list)
    for lane in lanes:
        took = np.diff(lane.time)
        for at in np.nonzero((took > 2 * MS) & (lane.time[:-1] > start) & (lane.time[:-1] < end))[0]:
            stalls[names[lane.label[at]]].append(took[at] / MS)
    stalls.pop('poll', 0)
    print('steps>2ms n/sum/max:', ' '.join(f'{name[:13]} {len(ms)}/{sum(ms):.0f}/{max(ms):.0f}' for name, ms in sorted(stalls.items(), key=lambda it: -sum(it[1]))[:6]))


def collector(start, end, mine, slow):
    cells = []
    for kind in 'Min', 'Maj':
        inside = np.zeros(len(keys), bool)
        these = [c for c in collections_ if c[2].endswith(kind) and start < c[1] and c[0] < end]
        for a, b, _ in these:
            inside |= (when['seen'] > a) & (when['due'] < b + 100 * MS)
        if these:
            cells.append(f'{kind} {len(these)}x{np.mean([b - a for a, b, _ in these]) / MS:.0f}ms all {inside[mine].mean() * 100:.0f}% slow {inside[slow].mean() * 100:.0f}%')
            mine = mine & ~inside if (mine & ~inside).any() else mine
    print('gc', ', '.join(cells), 'outside', percentiles(wait[mine], 50, 99))


def episodes(start, end, mine, slow, most=int(os.environ.get('EPISODES', 4))):
    due = np.sort(when['due'][slow])
    runs = np.split(due, np.nonzero(np.diff(due) > 100 * MS)[0] + 1)
    print(len(runs), 'episodes:')
    for run in sorted(runs, key=len, reverse=True)[:most]:
        these = slow & (when['due'] >= run[0]) & (when['due'] <= run[-1])
        a, b = run[0] - 20 * MS, when['seen'][these].max()
        phase = max(zip(POINTS, POINTS[1:]), key=lambda p: np.sum((when[p[1]] - when[p[0]])[these & whole]))[1]
        worst = []
        for lane in lanes:
            woke, slept = busy_turns(lane, a, b)
            turns = (slept - woke) / MS
            worst.append(((turns ** 2).sum() / max(turns.sum(), 1), turns.max(initial=0), lane))
        mean, longest, lane = max(worst, key=lambda it: it[0])
        at = np.argmax(np.diff(lane.time) * ((lane.time[1:] > a) & (lane.time[:-1] < b) & (lane.label[:-1] != ids['poll'])))
        sync = max(took[(t > a) & (t < b)].max(initial=0) for t, took in (log.spans('disk') for log in logs)) / MS
        others = groups(a, b)
        del others['lane'], others['log']
        print(f'{len(run) / slow.sum() * 100:.0f}% t{(a - start) / 1e9:.1f}+{(b - a) / MS:.0f} max {wait[these].max():.0f} {phase}; {lane.short} turn {mean:.0f}/{longest:.0f}',
              f'{names[lane.label[at]][:9]} {(lane.time[at + 1] - lane.time[at]) / MS:.0f} wait {grown(own(lane), 2, a, b) / MS:.0f}; disk {sync:.0f}',
              *(c[2] for c in collections_ if c[0] < b and c[1] > a - 100 * MS), *(f'{name[:11]} {use:.1f}' for name, use in others.most_common(2)))


def compare(start, end, mine, slow):
    for number, variant in enumerate(variants):
        slots = [s * period for s in range(start // period + 1, end // period) if s % len(variants) == number]
        each = [mine & (when['due'] > s + period // 5) & (when['due'] < s + period - 60 * MS) for s in slots]
        these = np.any(each, axis=0)
        begun = np.any([mine & (when['submitted'] > s + period // 5) & (when['submitted'] < s + period - 60 * MS) for s in slots], axis=0)
        ran = sum((groups(s + period // 5, s + period) for s in slots), collections.Counter())
        rate = mine.sum() / (end - start) * 1e6 * len(slots)
        print(f'{variant} {percentiles(wait[these], 50, 90, 99)} p99s {percentiles([np.percentile(wait[e], 99) for e in each], 50)}',
              f'call {percentiles(first[begun], 50, 99)} cpu {ran["lane"] / rate:.2f}/{sum(ran.values()) / rate:.2f}')


for start, end in zip(np.sort(marks['from'][1]), np.sort(marks['until'][1])):
    mine = (when['due'] >= start) & (when['due'] < end)
    slow = mine & (wait >= np.percentile(wait[mine], 99))
    for section in ['summary'] + sys.argv[1:]:
        globals()[section](start, end, mine, slow)
