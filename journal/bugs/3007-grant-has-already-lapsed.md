# 3007: A rerun's `reserve` says `GRANTED` after its time has run out

**Found by.** A trial that built a purchase system on release 0.6.

**How it showed.** A workflow took a lamp and reserved a fitter for 10 s. It lost the lamp and waited for 13 s. Its rerun was granted the fitter, and a rival reserved the same fitter 0.3 s later.

**Cause.** The rerun made the same request for a ticket, and so got the recorded answer.

**The fix.** A reservation that is made after any cut records the number of that cut, as in [3256](3256-rerun-reads-an-old-clock.md), and its request includes that number. So the rerun asks for a new ticket. The old one keeps the copies meanwhile.

**Tests.** `FreshTimesTest.aGrantInARerunIsInForce`, and `soIsAGrantAfterAnOperatorHasRetriedACall`.

**Cost.** Each reservation that a rerun makes again is a request to its shard, and its time begins anew. So do the timers and readings that follow it. Each new ticket counts towards the limit of 5,000 prepares in all runs, so a workflow that is rerun that often across a reservation now meets that limit. Renewing only a ticket that has lapsed would avoid that, but only its shard knows when it has.

**Wrong guesses.** The first form renewed a ticket only after a match that had turned false or had waited. `fermata retry` cuts the journal without either, and still gave a lapsed grant.
