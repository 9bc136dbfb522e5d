# Counted tuples and claims, against locks

A purchase takes stock, and may then wait a day for an approver. What should the rest of the world see meanwhile?

**Nothing. A workflow's takes are staged and lock nothing. What it has observed becomes claims, which are checked when it
commits, and it is rewound if one is false.** [hot-tuples.md](hot-tuples.md) is about the shard's side of that; this is about
the workflow's.

## The options

The first three were judged on paper, and not built.

| | Why not |
| --- | --- |
| A take removes the tuple at once, as in Linda, and an abort puts it back | Others see the effect of a workflow that may abort: "sold out" when it was not. |
| A take locks the tuple until the end | A lock that is held for a day needs a lease, and a lease needs a clock. Others wait for somebody's approver. |
| Optimism with versions: any change to what was read is a conflict | Of 5,000 purchases of one item, each commit would rewind all the others. |
| **Optimism with claims**: only a change that would alter an answer is a conflict | Chosen. With enough stock, those 5,000 commit with no rewind ([hot-tuples.md](hot-tuples.md)). |

The price: a purchase can be approved and then turn out to be sold out. A business that wants a reservation can commit one,
as a workflow of its own.

## Counted tuples

Claims only help if stock is "n copies of one tuple", so that a take says "at least 3" and not "the quantity is 41". Counting
also decides what a long workflow costs, since claims on one pattern merge into one. For 40,000 takes of one copy each
(`experiments/workflow/Cost.java`, the interpreter alone):

| | Copies of one tuple | 40,000 different tuples |
| --- | --- | --- |
| Hops to the shard | 1 | 50 |
| Last checkpoint | 978 B | 2.4 MB |
| All that is appended | 1.6 MB | 50 MB |
| CPU to run | 79 ms | 784 ms |

## What exactly to claim

The rule: in *every* state in which the claims hold, the program could have had the same answers. Within that, claim as
little as possible. The first two rows come from the model in `experiments/model`; the rest came with the interpreter.

| Observation | Claim |
| --- | --- |
| A take or read of n | At least n of each very tuple that it chose. Claiming the pattern is wrong: the program saw the tuple's fields. |
| A failed match of n, also after a timeout | At most n − 1 of the pattern. |
| A count, or a read of all | Both ends; for a read of all, each tuple as well. |
| A choice | The failure of each earlier alternative, since programs rely on the preference ("an item, or else the end"). |
| A join that fails | The failure of one part. If parts fail only together, their shared pattern's total, or else each of their tuples. |
| A match that blocks | Nothing. The branch has learned nothing yet. |

All are net of the workflow's own staged effects.

**A join needs a real matching.** With the tuples 1 and 2, "any tuple, and the tuple 1" fails if the first part takes what
comes first. The failure would claim something false, and the workflow would be rewound for ever. So parts give way to each
other, along augmenting paths (`CopyAssignment`). Transactions go through the same code.

**Dropping a branch can change the past.** If A puts a tuple, its sibling B takes it, and A is then cancelled, B has taken
something that never was. Keeping every observation to judge it again at the drop would make checkpoints grow with the
history. We decide at the time of the observation: if committed tuples would have done as well, the claim is made that much
stronger; if not, one pair "B relies on A" is noted, and dropping A without B aborts. That is safe but not exact. If two
siblings each put a copy and a third takes one, one of the two is noted though the other's copy would do.

## How we know

`ClaimsTest` runs 4,000 random scripts of puts, counts, joins and choices, by branches that are kept or dropped. For each it
tries all 125 states of three tuples, and where the claims hold, checks every answer and the deltas against a brute-force
model. It also requires the claims to hold in the state that was seen, which is what rules out endless rewinds.

That second check found a bug, at seed 2918 and at no earlier one. We had assumed that a tuple's count is the same for every
part of a join. But a part that staged copies were enough for never asks the shard, and so knows a smaller count than its
neighbour. The join failed when it should not have. All the hand-written tests had passed.
