# Chaos: passed

```text
200,557 purchases in 402 s, seed 2.
15 faults, of which 11 were seen to hit. Groups lost their majority 4 times.
Checked 170,581 commits, aborts {cancelled=8759, no-funds=15235, no-match=14828, rejected=5966, too-few-quotes=16}, 17,780 reads and 1,284,745 calls (6,686 repeated): every promise held.
```

![Answer to ack against the faults](run-2.svg)

The waits are those of the committed purchases whose approval was due during the fault.

| # | At (s) | For (s) | Fault | Reads unanswered | New leaders | Commits | Median wait (ms) | Longest (ms) |
| --: | --: | --: | --- | --: | --: | --: | --: | --: |
| 1 | 16.9 | 43.6 | machine n1 destroyed, and replaced by an empty one | 434 | 10 | 18,705 | 19 | 1,668 |
| 2 | 121.4 | 7.6 | every disk slowed, then power loss of all, marks deleted | 194 | 0 | 3,383 | 5,931 | 28,197 |
| 3 | 132.4 | 2.6 | power loss of all during that recovery | 130 | 0 | 1,155 | 6,992 | 22,725 |
| 4 | 154.4 | 2.6 | power loss of n2, which returns wiped | 26 | 3 | 1,049 | 26 | 1,192 |
| 5 | 159.4 | 2.6 | power loss of all while n2 is refilled, marks deleted | 130 | 0 | 1,205 | 5,480 | 16,843 |
| 6 | 184.4 | 0.6 | clock of n0 goes back 3 hours | 0 | 0 | 246 | 39 | 891 |
| 7 | 185.4 | 0.6 | clock of n4 goes ahead 2 days | 0 | 0 | 256 | 28 | 71 |
| 8 | 189.4 | 2.6 | power loss of n4 with its wrong clock, marks deleted | 25 | 4 | 1,110 | 54 | 1,145 |
| 9 | 199.4 | 2.6 | power loss of n0 with its wrong clock | 24 | 3 | 1,018 | 34 | 1,175 |
| 10 | 209.4 | 1.6 | both clocks jump back to the right time | 0 | 0 | 658 | 22 | 111 |
| 11 | 215.4 | 6.4 | n3 loses and reorders 10% of its packets | 0 | 0 | 2,702 | 157 | 3,664 |
| 12 | 229.4 | 10.6 | disk of n1 slowed to 20 operations a second, then power loss | 45 | 3 | 4,517 | 21 | 957 |
| 13 | 251.4 | 9.2 | power loss of n2 and n3, marks deleted, back one after the other | 432 | 6 | 4,035 | 6,230 | 28,213 |
| 14 | 275.1 | 4.4 | pause every node | 198 | 0 | 1,868 | 3,103 | 11,944 |
| 15 | 318.0 | 16.0 | machine n4 replaced by an empty one | 73 | 4 | 6,721 | 21 | 933 |
