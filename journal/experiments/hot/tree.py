"""Prints the hot lane's profile as a tree, in microseconds a purchase. Arguments: the least to show."""
import collections, os, re, sys
run, least = os.environ['RUN'], float(sys.argv[1])
n, costs = float(open(run + '/hot.n').read()), collections.Counter()
for line in open(run + '/hot.txt'):
    stack, nanos = line.rsplit(' ', 1); thread, *frames = stack.split(';')
    if not re.search(r'lane\S*2 ', thread): continue
    own = [f.split('/')[-1] for f in frames if f.startswith('dev/fermata') and not re.search(r'\$\$Lambda|LaneLoop|lambda\$', f)] or ['other']
    for depth in range(len(own) + 1): costs[tuple(own[:depth])] += int(nanos) / 1e3 / n
def show(path, indent):
    below = sorted((p for p in costs if p[:-1] == path and p and costs[p] >= least), key=lambda p: -costs[p])
    if len(below) == 1 and costs[below[0]] > costs[path] - least: return show(below[0], indent)
    print(f'{" " * indent}{costs[path]:.1f} {path[-1] if path else ""}')
    for p in below: show(p, indent + 1)
show((), 0)
