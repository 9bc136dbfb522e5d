# Reservations on real nodes, 8 January 2027

A check by somebody who had written none of that code, and who then fixed three of the finds. Nothing was oversold or lost, and nobody was falsely told that stock was gone.
The scripts are in [experiments/reservations](../experiments/reservations). Nodes, clients and builds shared three cores, so all times are rough.

## The five races

`races.py` runs its own program and Tidewell's `"reserve": true` on three nodes, beside plain takers, restocks, and a price that rewinds the holders. Each node is frozen and then killed.
Four shards become seven while a node is frozen again. A backup is taken under load, and restored. Every outcome and read is replayed in the serial order, on both clusters.

| Promise or race | How it was judged |
| --- | --- |
| Expiry against a commit | Tickets of 1 to 500 ms commit after 300 ms. No count goes below 0. |
| A ticket against a rival's hold | A holder with an hour's ticket never loses, and commits the seats that it has named. |
| A request after its release or commit | Cancels come up to 100 ms after the start. No ticket is left. |
| Failover or split before the answer | The same checks, and 20 long tickets keep their time. |
| A backup between shard and home | The restored books balance, and those 20 still refuse rivals. |
| No read shows a reservation | Each read equals the commits below it. |
| A rival is never told that stock is gone | Each `TOO_FEW`, `sold-out` and `no-match` is true at its position. |
| None expires early | A rival polls for a seat with a ticket of 8 s. It got it at most 2.9 s late. |

| Build | Seed | Outcomes | Rewound holders | Restored outcomes | Result |
| --- | --- | --- | --- | --- | --- |
| With fixes 580 to 582 | 1 | 5,977 | 502 | | Held, but incomplete. The split was refused as too soon after a restart, and the script waited for three restored sleepers that it should have cancelled. |
| The same, with the script mended and scarcer stock | 1 | 4,970 | 302 | 4,865 | All held |
| The code of 63a1e9a1 | 2 | 4,779 | 239 | 4,621 | All held |

The races are left to chance, and nothing counts how often each was hit. Neither restore left an orphan. The script's checks were not tried on a planted flaw.

## A million

`million.py`, at ddeeee6f, and so without the record that [bug 581](../bugs/581-own-tickets-are-rivals.md) added. One node with 2 GB of heap has 50,000 workflows with 20 tickets each, on 100,000 keys.

| Tickets | Live heap, MB | State on disk, MB |
| --- | --- | --- |
| 0 | 50 | 1 |
| 250,000 | 439 | 64 |
| 500,000 | 419 | 120 |
| 1,000,000, after 280 s | 421 | 235 |
| The same after a kill | 44 | 235 |
| All expired | 44 | 329 |

A rival was refused 7 s after the restart. All were due within seconds of each other, and their expiry took about 85 s, beside another cluster under load. A bystander's put took at most 0.43 s meanwhile.

## Crowds

`crowds.py`. The right number won each time. The seconds include a slow client's starts and polls.

| Crowd | Stock | Seconds |
| --- | --- | --- |
| 5,000 | 1,000 copies | 8 |
| 2,500, and 2,500 transactions | 3,000 copies | 8 |
| 2,000 | 2,000 different seats | 3 |
| 5,000 | 100 different seats | 18 |
| 5,000 | 1,000 different seats | **65** |

Each loser reads every reserved seat. At first the shard also searched all the rest for each page, and after 93 s only 16 losers had been told. That is one run each.
An index of the free tuples would be the cure.

## Old counts

Read-only workflows that had counted on ed741bd2 (20) and c80dc072 (8) were upgraded on one node while they slept. All kept their snapshot, and had the right count, also in a branch and in an abort's reason.
Half had a malformed tuple, but none was rewound. So a count that differs is tried only by `OldCountsTest`.

## Finds

[580](../bugs/580-a-later-try-loses-its-seat.md), [581](../bugs/581-own-tickets-are-rivals.md) and [582](../bugs/582-a-dropped-branch-frees-the-seats.md) are fixed. [583](../bugs/583-releases-queue-behind-a-dead-shard.md) was fixed later.
Not tried: answering a `(space)` call by hand, wide joins, and a find that is aimed at a deposed leader.
