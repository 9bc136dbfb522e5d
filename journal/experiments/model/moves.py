"""Searches a group that moves for a unanimous vote that loses a commit. Run it with python3.

The log is a fixed series of changes of members, each followed by a write. Every majority is tried for every entry.
A node that has left may have any old copy of its disk, or a blank one. So may a minority of each set of voters
since the last finished move. A disk is the length of its log. Terms and rival leaders are in Identity.java.
"""
from itertools import combinations

ENDS = "a move ends"
# Voters, and after a plus the learners.
SERIES = {
    "two drains": ["ABC", "ABC+D", "ABCD", "ABD", ENDS, "ABD+E", "ABDE", "ADE", ENDS],
    "two rebuilds": ["ABC", "ABC+D", "AB+D", "ABD", ENDS, "AD", "AD+E", "ADE", ENDS],
    "away and back": ["ABC", "ABC+D", "ABCD", "ABD", ENDS, "ABD+C", "ABCD", "BCD", ENDS],
    "five": ["ABCDE", "ABCDE+F", "ABCDEF", "ABCDF", ENDS, "ABCDF+G", "ABCDFG", "ABCFG", ENDS],
}
MISTAKES = ["none", "no-record", "record-of-the-move's-start"]


def voters(members):
    return members.split("+")[0]


def must_agree(members):
    return members.replace("+", "") if len(voters(members)) % 2 == 0 else voters(members)


def lost_commit(log, disks, since, record):
    """A unanimous vote for a candidate whose log is too short, if there is one."""
    replicas = sorted(set("".join(log[since - 1:])) - {"+"})
    for count in range(3):
        for old in combinations(replicas, count):
            if any(len(set(old) & set(voters(it))) > max(1, (len(voters(it)) - 1) // 2) for it in log[since - 1:]):
                continue
            sound = {node: disks.get(node, 0) for node in replicas if node not in old}
            for length in range(max(1, record), len(log)):
                members = log[length - 1]
                if all(sound.get(node, 0) <= length for node in must_agree(members)):
                    return f"{members} are unanimous while the group is {log[-1]}, with old disks on {list(old)}"
    return None


def search(series, mistake):
    log, since, record, states = [], 1, 0, 0
    reached = {frozenset()}
    for step in series:
        for _ in range(2):
            if step != ENDS:
                log.append(step)
                quorums = list(combinations(voters(step), len(voters(step)) // 2 + 1))
                reached = {frozenset((dict(disks) | dict.fromkeys(quorum, len(log))).items())
                           for disks in reached for quorum in quorums}
            elif since < len(log) - 1:
                record = {"none": len(log) - 1, "no-record": 0}.get(mistake, since + 2)
                since = len(log) - 1
            for disks in sorted(reached, key=sorted):
                states += 1
                if found := lost_commit(log, dict(disks), since, record):
                    return "UNSAFE: " + found
    return f"{states} states, safe"


if __name__ == "__main__":
    results = {(name, mistake): search(series, mistake) for name, series in SERIES.items() for mistake in MISTAKES}
    for (name, mistake), result in results.items():
        print(f"{name}, {mistake}: {result}")
    raise SystemExit({mistake for (_, mistake), result in results.items() if "UNSAFE" in result} != set(MISTAKES[1:]))
