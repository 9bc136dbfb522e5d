# A record held against the promises, with the operator's tools

At `16faa6fc`, on unchanged nodes as separate processes, with SeaweedFS as the store.

## Method

Clients in two namespaces, with equal ids and shared stock, ran transactions, reads, bad requests and random workflows. A workflow mixed matches, reservations, once and keyed calls, business keys,
webhooks, prepares, votes, messages, timed waits, cancelled branches, children and calls after the commit. Prices kept changing, which rewound them. Each namespace had a consumer, a schedule and an expiry.
The services dropped or refused 6% of their requests. Every request, answer and call was recorded.

The checker ties each change in the feed to a request or a trigger, and replays the changes in order. It holds reads, results, replies and what the services saw against that replay.
It caught 12 of 12 flaws that were planted in a copy of a record.

| Run | Nodes | What the operator did under load | Faults and splits |
| --- | --- | --- | --- |
| 1 | 3 | Upgraded from `5ddb48be` by the manual. Promoted a standby beside the live cluster. Moved by read-only, backup and restore | 12, among them 42 s without the store |
| 2 | 3 | Upgraded a standby, and then its cluster after a kill. Promoted while the old cluster could not reach the store. Restarted node by node, changed to a new archive that keeps 12 s, and promoted with no loss | 9 |
| 3 | 4 | Drained a node, deployed, and promoted beside the live cluster | 19, among them one node 45 s without the store |

The others were kills of one node and of all, clean stops, reboots, wiped disks, freezes of a node and of a majority, cuts, one-way cuts, kills in the standby, and read-only periods.
Nine backups and points of the archive were restored afterwards, and compared with the replay.

In all: 155,250 requests, 46,024 calls, 29,647 commits and 1,853 rewinds. The load was light, about six workflows a second, on five cores that other probes shared.

Three rules were corrected after they had flagged right behaviour: an expiry may move several tuples at once, a deploy is for one namespace, and the manual allows a pause for a late message (13 cases).
A child that was 404 before an upgrade is the old release's bug 869. One resumed prepare was flagged for a new key; its release shows that it was one which the old cluster had given up unsent.

## Broken

| Promise | What happened | Seen |
| --- | --- | --- |
| A prepare gets one ending, and a deed keeps its key through a restore (PART-1, BAK-5, CALL-6) | 982: the pause after a restore releases a vote that the old cluster confirmed. A resume then debits again | 18 releases in the record, and a script |
| What was accepted ends (CORE-8, BAK-4) | 984: a restored transaction that puts on a trigger's channel never ends | A script |
| A fenced cluster is silent (ARC-7) | 980: `promote --original` claims that of a cluster on the last release, which goes on acknowledging | A script |
| Statuses work in read-only mode (BAK-6) | 981: a committed parent's status is 503 | A script |
| A prepare causes no conflict (PART-2) | 985: a harmless rewind pauses if a prepare that is made anew is slow | Once in the record, and a script |
| A position of the feed can be followed (FEED-2) | 983: after two restores the feed refuses its own `next` | Two records, and a script |
| Acknowledged means saved (BRIEF-1) | A known issue: a promotion loses what came above its cut. 693 answers with an outcome were excused for that | The record |

## Kept in the record

Apart from the above. "Part" means that only what is named was checked.

| Promises | Evidence |
| --- | --- |
| BRIEF-1, 2; CORE-1, 7 | 16,745 commits had just their effects. 21,350 outcomes stayed. 230 reused ids were refused. No loss of unsynced writes was simulated |
| BRIEF-3; CORE-2, 3, 10 | 17,283 snapshots, 9,124 observations, 11,534 transactions, 26,427 orders in real time. Reads had one page |
| BRIEF-4; FLOW-1, 10, 11 | Part: 10,298 answers were true to their requests. Random numbers in deeds stayed. Nothing diverged |
| BRIEF-5; CORE-4 | Part: 34 requests to a node without a majority got no result |
| CORE-5, 6, 8 | 5,131 calls had a true view. Each abort had its cause in the record, but refused seats were not checked. All ended |
| CORE-9, 11; NS-1, 3, 6 | Part: 2,137 bad or ungranted requests left nothing. Errors were problem documents. No key crossed namespaces |
| FLOW-3, 4, 6, 15 | 383 timers of 45 s, also across promotions. 1,891 children. 6,115 versions. 617 reports |
| FLOW-8, 9 | Part: 1,728 timed waits agreed with what the service was told. No cancelled branch left a tuple |
| CALL-1, 2, 3, 6 | 5,427 once calls left once. 19,770 deeds had one key. 697 repeats away from faults had a reason, and kept `Retry-After` |
| CALL-5, 8, 9, 10 | 37 refused replies, 1,825 calls after commits, 31 notices, 196 failures |
| PART-1, 3, 4 | Part: without a restore to an earlier moment, 6,533 prepares had one right ending, also through four promotions. One vote for each workflow |
| RES-1, 2, 3 | Part: no holder lost its seat after a call, none was sold twice, and no reservation was left |
| MSG-1, 3, 4; LAB-1, 2, 4 | Part: 4,223 messages taken once, 3,791 replies that stood, final labels and lists, 7,112 notices of the end |
| TRIG-1 to 6 | Part: 1,412 scheduled times ran once, none early or missing. Each job and offer was served once. Clocks were right, and `--limit` was not checked |
| FEED-1, 3 | 2,221 pages equalled the replay. 3 readers ahead of a cut got 410. Expiry was not checked |
| NODE-1, 5, 15 | Part: 2 wipes, 2 reboots, 1 drain, 6 splits |
| UPG-1 to 4 | Clean stops lost and repeated no call. Two upgrades paused nothing as `upgrade` or `diverged`, nor did a third with 300 workflows. The check wrongly lists open votes |
| BAK-1, 3; ARC-1, 2 | All 9 restores had exactly the commits below their positions. 4 archives were verified. No restore was interrupted |
| BAK-5, 6 | Apart from votes, 493 calls of restored clusters held no new deed, and resumed deeds had their old keys. About 4,000 writes to a read-only cluster were refused, and no call left it |
| ARC-4, 6, 7, 8 | No deed came from a workflow that the promoted cluster lacked. 5,601 requests to fenced clusters got no ack or read. The planned switch lost nothing |
| The archive's lease | From 35 s into the outage, about 1,250 requests got no ack or read, and no call left. All went on afterwards |
| BRIEF-7, 8; FLOW-5 | Not in this record. The audit's `crowds` passed |

The audit's `rules` passed its 24 checks of values, limits, deploys and disks. Its `parked-read-only` also ran, from `5ddb48be`. It kept 11 of its 12 rules. The twelfth expects the notices of an older release, so its judge needs mending.

## Untested by this record

BRIEF-6; CORE-12; FLOW-2, 7, 12 to 14; VAL; CALL-4, 7, 11 to 14; PART-5; RES-4, 5; MSG-2, 5; LAB-3; FIX; FEED-4; NODE-2 to 4, 6 to 14; UPG-5; BAK-2; ARC-3, and the alert of ARC-5;
SEC; NS-2, 4, 5, 7; LIM; JAVA; SPR; KIT; CLI; OBS; HELM. So are the table of security in `docs/promises.md`, and its rows on damage, full disks, twins, power cuts and checkpoints.

Of what lay behind the known bugs, the load had no wrong clocks, proxies, HTTP/2, migrations, `retry`, redefined consumers, real databases, token store, versioned bucket or floods.
