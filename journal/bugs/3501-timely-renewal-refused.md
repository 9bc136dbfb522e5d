# A timely renewal was refused because another reservation had run out

**Found by.** An outside review, on real processes.

**How it showed.** A workflow held five units for an hour, and one more for 2 s, which a rival then got. The renewal of the five was `CONTESTED`.

**Cause.** After a new ticket, the workflow asked that all its tickets add up, to six. The shard limits that total to the sum of the live tickets, but the old and the new ticket of the renewal were both live. So it looked for a sixth unit.

**Fix.** A renewal or a cut names the tickets that it replaces. If all of those are live when the new one is granted, the shard records that it took over, and says so in its yes.
The workflow then asks nothing more, since the old tickets had added up already. So no question is left whose no could refuse a timely renewal.

The names travel beside the call's request, and are no part of its key. A journal of 3235b326 has the plain yes, so its replay asks for the sum as it did then.

That needed one more change. A sibling branch used to leave a ticket that was being replaced out of its own sum, and relied on the renewal's question to cover both. It now counts the old ticket until the new one is held.
A parked workflow whose journal has just that race now asks another question than it did, and should pause as diverged. That was not run.

**Not chosen.** Naming the tickets in the question, so that the shard adds up only the live ones. A workflow can have tickets that overlap by right, after it has put copies back, and a plain take beside them.
The total would then still exceed what it holds, and a timely renewal could still be refused.

**Tests.** `ChangedReservationsTest` has the case, the cut that reserved expired copies again, and the race with a sibling. `TicketsTest` has the repeat of a request after the old ticket's time.
The earlier tests had a late renewal beside a live reservation, and never the reverse.

**Cost.** The shard reads each replaced ticket. A timely renewal beside other reservations of the tuple saves a round trip.
