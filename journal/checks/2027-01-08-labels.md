# Labels, endings, named children and retries under faults

The check is [`check.py`](../experiments/labels-under-faults/check.py), whose author wrote none of these features. Three nodes with three replicas and the client shared three cores.
Sixteen buyers start orders and sign them by messages. Meanwhile two readers page through inboxes, one client cancels from stale lists, and an operator runs `cancel`, `pause` and `resume` by label, and `retry --all`.
Twelve orders share each child's id, and some of them give it another input. A quarter of the payments use up their attempts.

## Verdicts at `5f151e76`

The faults were two kills, a freeze, a kill of all nodes and a split from 3 to 6 shards, in 110 s. Then came a backup at rest, and its restore.

| Promise | Evidence | Verdict |
| --- | --- | --- |
| A list has each workflow once that matched throughout, or names silent shards. An answered approval has left the inbox | 595 whole lists, and 3 with silent shards | Held |
| The index equals the records | Every label of 4,330 workflows, before and after the restore | Held |
| A cancel skips a workflow whose label went after the list | 266 skipped and 247 hit. None that was cancelled had been signed | Held |
| Each ending is told under one key, as its status has it, and none early | All that ended | Held |
| A retried call keeps its key | 811 payments | Held |
| Parents share a child, and each whose id was taken gets one paused child | 3,244 parents, 291 children, 597 paused | Held |
| Names and values are compared exactly | 46 odd labels, with `+`, `&`, NUL, emoji and an empty value | Held |
| An ending that was told survives a promotion | In a run of its own, all nodes died after 600 cancels. 583 were told by then. The 16 that were lost were not among them | Held |

## All runs

| Run | Result |
| --- | --- |
| Seed 1, 70 s | Void: the sources were rebuilt under it, and the script's last read was malformed |
| Seed 1, 80 s | Three comparisons failed in each audit, since the script read only the first 1,000 tuples. It now asks for 10,000 |
| Seed 1, 80 s, again | Nothing wrong. Its time was up before the kill of all nodes |
| Seed 2, 110 s | The table above. The script then stopped, since it had not made the archive's folder. So the promotion was run alone |

## Found beside it, and fixed

- [A child whose id was taken ran unasked](../bugs/taken-id-run-unasked.md)
- [An inbox with an accent in its name looked empty](../bugs/unescaped-query-matches-nothing.md)
- [A ninth inbox was refused](../bugs/ninth-inbox-refused.md)

`RetryAmongOtherWaitsTest` retries among messages, prepares, reservations and timers, in virtual time, and found no fault. One guess was wrong: a wait whose time runs out during the pause is over after the retry.
The manual now says so. If the program then cancels the call's branch, nothing is sent. If it only returns, the call is sent once more.

## Not tried

Partitions, lost disks, a backup under load, and the purge of a shared child or of a workflow that holds a taken id. The console was only read, and run by `InboxIT`.
