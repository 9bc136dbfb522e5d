# Chaos: passed

```text
128,870 purchases in 430 s, seed 1.
44 faults, of which 42 were seen to hit. Groups lost their majority 14 times.
Checked 115,206 commits, aborts {cancelled=5094, no-funds=154, no-match=151, rejected=3508, sold-out=4900, too-few-quotes=8}, 17,278 reads and 809,318 calls (3,670 repeated): every promise held.
```

![Answer to ack against the faults](run-1.svg)

The waits are those of the committed purchases whose approval was due during the fault.

| # | At (s) | For (s) | Fault | Reads unanswered | New leaders | Commits | Median wait (ms) | Longest (ms) |
| --: | --: | --: | --- | --: | --: | --: | --: | --: |
| 1 | 9.7 | 2.6 | power loss of n3, marks deleted | 24 | 3 | 665 | 27 | 795 |
| 2 | 16.2 | 4.6 | cut n3 from n1 and n4 | 35 | 0 | 1,326 | 14 | 4,858 |
| 3 | 27.8 | 4.6 | cut n3 from n1 and n4 | 94 | 1 | 1,288 | 20 | 5,173 |
| 4 | 38.7 | 2.6 | power loss of all, marks deleted | 120 | 0 | 723 | 4,559 | 7,217 |
| 5 | 44.3 | 2.6 | power loss of n0 | 32 | 2 | 702 | 417 | 2,576 |
| 6 | 54.6 | 3.6 | cut every node from every other | 120 | 0 | 985 | 2,470 | 4,502 |
| 7 | 63.2 | 2.6 | power loss of n4 | 25 | 9 | 693 | 15 | 942 |
| 8 | 72.4 | 4.6 | split n0 n1 from the rest | 175 | 4 | 1,274 | 2,707 | 5,272 |
| 9 | 83.7 | 2.6 | power loss of all, marks deleted | 120 | 0 | 706 | 4,057 | 5,296 |
| 10 | 92.3 | 2.6 | power loss of n2, marks deleted | 24 | 10 | 694 | 43 | 956 |
| 11 | 102.7 | 2.6 | power loss of n3 | 24 | 5 | 701 | 19 | 946 |
| 12 | 107.8 | 4.6 | pause n3 | 40 | 2 | 1,271 | 14 | 758 |
| 13 | 114.9 | 3.6 | cut every node from every other | 120 | 0 | 948 | 2,853 | 4,702 |
| 14 | 125.0 | 3.6 | cut every node from every other | 120 | 0 | 984 | 2,415 | 5,136 |
| 15 | 135.4 | 4.6 | pause n0 | 32 | 3 | 1,238 | 12 | 1,494 |
| 16 | 143.7 | 4.6 | cut n3 from n1 and n4 | 89 | 3 | 1,278 | 670 | 4,927 |
| 17 | 156.3 | 4.6 | pause n2 | 40 | 4 | 1,257 | 13 | 1,565 |
| 18 | 164.7 | 2.6 | power loss of all, marks deleted | 120 | 0 | 684 | 4,272 | 6,160 |
| 19 | 173.8 | 4.6 | cut n3 from n1 and n4 | 103 | 6 | 1,233 | 722 | 5,214 |
| 20 | 186.5 | 2.6 | power loss of n3 | 24 | 3 | 717 | 14 | 949 |
| 21 | 194.0 | 4.6 | pause n2 | 32 | 7 | 1,298 | 18 | 1,534 |
| 22 | 206.5 | 2.6 | power loss of n4, marks deleted | 25 | 3 | 697 | 15 | 883 |
| 23 | 212.6 | 4.6 | split n0 n1 from the rest | 170 | 6 | 1,223 | 2,564 | 4,997 |
| 24 | 220.4 | 4.6 | drop all that n2 sends | 34 | 4 | 1,268 | 467 | 4,850 |
| 25 | 232.7 | 4.6 | pause n1 | 40 | 4 | 1,283 | 13 | 1,424 |
| 26 | 245.4 | 3.6 | cut every node from every other | 120 | 0 | 988 | 2,431 | 4,510 |
| 27 | 254.4 | 2.6 | power loss of all, marks deleted | 120 | 0 | 721 | 4,473 | 6,382 |
| 28 | 261.2 | 2.6 | clock of n3 jumps two days and back | 0 | 0 | 677 | 35 | 462 |
| 29 | 272.1 | 4.6 | cut n3 from n1 and n4 | 96 | 0 | 1,278 | 682 | 4,973 |
| 30 | 284.1 | 4.6 | pause n3 | 40 | 3 | 1,181 | 13 | 1,561 |
| 31 | 293.5 | 2.6 | power loss of n4 | 25 | 6 | 669 | 15 | 881 |
| 32 | 301.4 | 3.6 | cut every node from every other | 125 | 0 | 944 | 2,603 | 5,022 |
| 33 | 309.9 | 2.6 | power loss of all | 120 | 0 | 705 | 4,188 | 6,402 |
| 34 | 317.1 | 4.6 | drop all that n2 sends | 34 | 7 | 1,192 | 551 | 5,382 |
| 35 | 324.6 | 4.6 | pause n4 | 40 | 7 | 1,191 | 31 | 1,675 |
| 36 | 332.2 | 2.6 | power loss of all | 120 | 0 | 743 | 4,751 | 7,057 |
| 37 | 340.4 | 3.6 | cut every node from every other | 121 | 0 | 998 | 3,002 | 5,259 |
| 38 | 348.6 | 2.6 | power loss of n4 | 24 | 7 | 696 | 30 | 785 |
| 39 | 356.4 | 4.6 | split n0 n1 from the rest | 172 | 7 | 1,264 | 2,757 | 5,231 |
| 40 | 367.6 | 2.6 | clock of n3 jumps two days and back | 0 | 0 | 724 | 14 | 34 |
| 41 | 376.2 | 3.6 | cut every node from every other | 120 | 0 | 967 | 2,490 | 4,690 |
| 42 | 386.1 | 2.6 | power loss of all | 120 | 0 | 735 | 4,616 | 7,344 |
| 43 | 394.1 | 2.6 | power loss of n4 | 24 | 4 | 673 | 49 | 772 |
| 44 | 403.7 | 4.6 | pause n2 | 39 | 4 | 1,276 | 20 | 1,517 |
