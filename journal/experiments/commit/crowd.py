"""Reads $MARKS/phases-* of bench hot-counter, and prints when each share of the crowd passed each point, in seconds."""
import collections, glob, os
marks = collections.defaultdict(lambda: collections.defaultdict(list))
for name in glob.glob(os.environ["MARKS"] + "/phases-*"):
    for words in map(str.split, open(name)):
        if len(words) == 3:
            marks[words[0]][words[1]].append(int(words[2]) / 1e9)
crowd = [it for it in marks.values() if it["post"] and it["ended"] and len(it["attempt"]) > 1]
last = max(max(it["post"]) for it in crowd)
crowd = [it for it in crowd if max(it["post"]) > last - 6]
first = min(min(it["post"]) for it in crowd)
for point, pick in [("post", min), ("attempt", min), ("vote", min), ("ended", max)]:
    times = sorted(pick(it[point]) - first for it in crowd if it[point])
    print(point, *(f"{times[min(len(times) - 1, int(len(times) * share))]:.1f}" for share in (.1, .3, .5, .7, 1)), end="; ")
print(f"attempts {sum(len(it['attempt']) for it in crowd) / len(crowd):.2f}")
