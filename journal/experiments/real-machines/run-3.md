# Chaos: passed

```text
90,495 purchases in 603 s, seed 3.
50 faults, of which 50 were seen to hit. Groups lost their majority 15 times.
Checked 79,331 commits, aborts {cancelled=3869, no-funds=1846, no-match=1778, rejected=2560, sold-out=2501, too-few-quotes=388}, 20,550 reads and 567,479 calls (2,840 repeated): every promise held.
```

![Answer to ack against the faults](run-3.svg)

The waits are those of the committed purchases whose approval was due during the fault.

| # | At (s) | For (s) | Fault | Reads unanswered | New leaders | Commits | Median wait (ms) | Longest (ms) |
| --: | --: | --: | --- | --: | --: | --: | --: | --: |
| 1 | 30.7 | 4.3 | split n0 n1 from the rest | 158 | 2 | 575 | 3,246 | 5,456 |
| 2 | 37.8 | 3.3 | cut every node from every other | 109 | 0 | 460 | 2,898 | 4,665 |
| 3 | 45.7 | 3.3 | cut every node from every other | 105 | 0 | 443 | 2,931 | 4,653 |
| 4 | 51.5 | 2.5 | power loss of n1 | 24 | 4 | 357 | 71 | 933 |
| 5 | 60.6 | 4.3 | pause n1 | 32 | 0 | 545 | 34 | 783 |
| 6 | 68.4 | 2.5 | power loss of n3, marks deleted | 24 | 3 | 360 | 90 | 1,066 |
| 7 | 73.8 | 4.3 | drop all that n2 sends | 116 | 3 | 563 | 2,576 | 6,291 |
| 8 | 82.7 | 4.3 | split n0 n1 from the rest | 158 | 2 | 604 | 3,246 | 5,837 |
| 9 | 91.6 | 4.3 | cut n3 from n1 and n4 | 155 | 1 | 566 | 1,947 | 5,001 |
| 10 | 102.4 | 2.5 | power loss of n3, marks deleted | 24 | 3 | 316 | 37 | 764 |
| 11 | 110.1 | 4.3 | split n0 n1 from the rest | 160 | 1 | 574 | 3,021 | 5,603 |
| 12 | 118.5 | 2.5 | power loss of n3 | 23 | 3 | 360 | 42 | 1,209 |
| 13 | 126.4 | 2.5 | power loss of n0, marks deleted | 30 | 4 | 332 | 148 | 1,666 |
| 14 | 131.7 | 3.3 | cut every node from every other | 120 | 0 | 443 | 3,867 | 6,767 |
| 15 | 137.4 | 2.5 | power loss of n1 | 45 | 8 | 285 | 164 | 1,630 |
| 16 | 146.0 | 2.5 | power loss of all | 123 | 0 | 300 | 10,412 | 13,894 |
| 17 | 152.9 | 4.3 | drop all that n2 sends | 165 | 13 | 572 | 3,213 | 10,142 |
| 18 | 164.0 | 4.3 | pause n4 | 36 | 5 | 566 | 130 | 2,314 |
| 19 | 174.0 | 4.3 | pause n0 | 33 | 5 | 585 | 121 | 1,659 |
| 20 | 182.5 | 3.3 | cut every node from every other | 107 | 0 | 455 | 2,986 | 4,510 |
| 21 | 190.2 | 2.5 | power loss of n2 | 24 | 6 | 310 | 90 | 1,044 |
| 22 | 199.1 | 2.5 | power loss of n0, marks deleted | 24 | 3 | 338 | 102 | 899 |
| 23 | 203.8 | 4.3 | pause n1 | 159 | 2 | 590 | 2,789 | 5,173 |
| 24 | 211.4 | 4.3 | cut n3 from n1 and n4 | 106 | 3 | 591 | 1,271 | 5,079 |
| 25 | 220.1 | 4.3 | cut n3 from n1 and n4 | 117 | 1 | 618 | 73 | 4,772 |
| 26 | 230.8 | 4.3 | pause n4 | 33 | 3 | 562 | 41 | 892 |
| 27 | 239.9 | 4.3 | pause n3 | 32 | 6 | 567 | 32 | 1,820 |
| 28 | 249.2 | 4.3 | split n0 n1 from the rest | 155 | 6 | 568 | 2,871 | 5,267 |
| 29 | 258.7 | 3.3 | cut every node from every other | 110 | 0 | 423 | 2,855 | 4,432 |
| 30 | 265.3 | 2.5 | power loss of all, marks deleted | 120 | 0 | 323 | 20,644 | 26,345 |
| 31 | 273.2 | 2.5 | power loss of n2 | 122 | 7 | 345 | 13,418 | 18,711 |
| 32 | 282.0 | 3.3 | cut every node from every other | 144 | 0 | 440 | 5,526 | 11,928 |
| 33 | 290.9 | 2.5 | power loss of n0 | 33 | 7 | 291 | 251 | 3,406 |
| 34 | 298.9 | 2.5 | power loss of all, marks deleted | 124 | 0 | 318 | 14,606 | 20,824 |
| 35 | 308.2 | 3.3 | cut every node from every other | 162 | 2 | 440 | 5,915 | 12,255 |
| 36 | 316.5 | 4.3 | drop all that n2 sends | 82 | 6 | 510 | 1,498 | 6,246 |
| 37 | 326.3 | 4.3 | cut n3 from n1 and n4 | 115 | 1 | 567 | 1,439 | 5,439 |
| 38 | 337.0 | 3.3 | cut every node from every other | 107 | 0 | 425 | 3,006 | 4,735 |
| 39 | 343.8 | 2.5 | power loss of n3, marks deleted | 24 | 9 | 324 | 59 | 981 |
| 40 | 348.6 | 4.3 | cut n3 from n1 and n4 | 33 | 2 | 571 | 41 | 3,273 |
| 41 | 360.1 | 2.5 | power loss of n0, marks deleted | 24 | 3 | 301 | 315 | 1,504 |
| 42 | 366.3 | 2.5 | power loss of n1, marks deleted | 30 | 4 | 310 | 325 | 1,812 |
| 43 | 372.8 | 2.5 | power loss of n4 | 74 | 2 | 312 | 3,781 | 11,313 |
| 44 | 404.6 | 5.5 | every disk slowed, then power loss of all, marks deleted | 160 | 0 | 729 | 19,399 | 27,476 |
| 45 | 416.6 | 2.5 | power loss of all during that recovery | 124 | 0 | 316 | 13,533 | 20,595 |
| 46 | 438.6 | 2.5 | power loss of n2, which returns wiped | 23 | 3 | 324 | 147 | 1,468 |
| 47 | 445.6 | 2.5 | power loss of all 5 s after the wiped n2 started, marks deleted | 123 | 0 | 303 | 15,614 | 22,594 |
| 48 | 469.6 | 6.5 | disk of n1 slowed, then power loss | 24 | 4 | 878 | 124 | 1,461 |
| 49 | 487.6 | 2.5 | power loss of all | 121 | 0 | 310 | 11,952 | 19,956 |
| 50 | 509.6 | 40.3 | machine n4 destroyed, and replaced by an empty one | 402 | 11 | 5,267 | 54 | 1,142 |
