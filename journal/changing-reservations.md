# Resizing and renewing a reservation

## The problem

A buyer who cut an order from 10 to 4 kept 10 reserved. Once that time was up, the workflow still claimed 10, and aborted with 9 in stock. [A reservation](reservations.md) is a take and a ticket, and both had to change.

## The rule

**A change asks for a new ticket beside the old one, and drops the old one once the new one is granted.** A workflow's tickets overlap at their shard, so there is never a gap, and the shard needed only one new field:
the ticket whose deadline the new one gets. A rise is a further ticket on the further copies, by the same code as `reserve`.

**After a cut it is as if those copies had never been taken.** Claims are merged, one for each pattern, so `Lots` keeps the highest lower bound between each grant of a tuple and the next. A cut lowers those from its grant on.
An upper bound on the channel fixes them all. Without that, a workflow that had reserved all ten copies of one tuple, and then found nothing else, could commit beside six new copies of another tuple.

## Options

None of these was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| Shrink or extend the ticket in place | One round trip. But the call table would still hold the first yes, and a rewound run would be told of ten copies with four reserved. An ended ticket is also never granted again, so a late renewal would need a new one anyway. |
| The shard ends the old ticket as it grants the new | The same stale yes, for a run that is rewound between the request and its answer. And a renewal that then fails to add up could not go back. |
| Leave the release of a cut's old ticket to the home | Nobody hears when that is done, so a reply could say "4" while a rival was still refused the 6. The branch asks the shard itself, which costs a second round trip. |
| A resize begins the time anew | It needs no change at the shard, but a buyer could keep stock for ever by amending. |
| A failed rise is `TOO_FEW`, with that claim | New stock would then rewind the workflow, and pause it if it had already told the buyer. |
| Lower only the reservation's own claim | A second line for the same item claims 12 after a first of 10, so the cut of the first would not help. |
| A third component in `Reserved`, to name the reservation | It would change the record's JSON, hash and patterns, and so the keys of calls in stored journals. The list of tuples carries the name instead. |
| Find the reservation by its tuples | Two items' copies are both `{}`. |
| Any branch may change it | The branch could be dropped after its cut, and the copies cannot be had again. |

## Rewinds

A run that holds a released yes is rewound to before it. So a run that goes back to between two changes asks for the ticket of that time again, while the latest ticket still stands.

- A ticket that is being replaced is exempt. Otherwise going back to before the fifth renewal would find the fourth ticket released, and so on to the first.
- A change's request names the ticket that it replaces. Without that, a run whose timers had begun anew would reuse the last yes of an earlier run, with a deadline that had passed.
- So the new run gets new tickets, and the earlier run's last one would add to the workflow's share: 8 copies for an order of 4. A cut therefore also releases what earlier runs have made of its reservation.

**Wrong guess: that any change may do so.** It passed 90 seeds that were full of changes, and was committed. Seed 500000000210 then had a party that rose from one seat to two and was rewound. Its new run renewed the one seat,
which released the two, and a rival reserved the second before the run came to its rise. Nothing was oversold. Only a cut says that the program wants fewer. 360 seeds full of changes passed after that.

A run that is rewound to before a cut needs the first number again. We saw no sound way to grant it ten copies on the promise that it will cut them.

## Tests

`ChangedReservationsTest` runs each case also with a checkpoint at every wait, in a namespace. The simulation's parties change their minds up to three times, and name the seats that must never be free meanwhile, which `TicketWatch` checks.
A workflow that reserves nothing pays one test of an empty map for each match and join.

## Together with the other features

A second reader listed which pairs were tested.

| | Rewinds | Splits | Namespaces | Restores |
| --- | --- | --- | --- | --- |
| Resize and renew | Simulation | Simulation | Test kit, with one failover | None: `TicketWatch` is off after a restore |
| Ordered reads | Simulation | Simulation | Simulation | Only clients' reads. Workflows were cancelled. |
| Patches, ramps and `--to` | Simulation | Simulation | Simulation | Only that the ramp is kept. Workflows were cancelled. |

No test had all three in one workflow. `FeaturesTogetherTest` does, on one node in virtual time. A seed orders twelve failovers, splits, restores, changed offers, migrations and reports, and half the seeds have a namespace.
It checks the reserved copies after each, and every result against a model. CI runs ten seeds.

Of 400 seeds, 276 and 314 failed. In both, a backup was cut while a renewal released its old ticket, so the home had the release and the shard did not. That ticket then outlived a later cut: 5 copies were reserved for an order of 1.
Nothing was oversold, and the manual allowed it, but it could last 30 days. `StrayTickets` now also ends a ticket that a running workflow has given up, and all 400 pass.

The cut can instead lack the grant of the new ticket. Ending the old one would then open the gap that a change must not have, so it stays unless the shard knows every ticket that the workflow still has on that channel.
Granting the missing one anew was not built: the shard cannot tell it from one that has expired and been forgotten.
