# 3007: A rerun's `reserve` says `GRANTED` after its time has run out

**Found by.** A trial that built a purchase system on release 0.6.

**How it showed.** A workflow took a lamp and reserved a fitter for 10 s. It lost the lamp and waited for 13 s. Its rerun was granted the fitter, and a rival reserved the same fitter 0.3 s later.

**Cause.** The rerun made the same request for a ticket, and so got the recorded answer.

**The fix.** The request includes the latest number that any match of the run has had from [3256](3256-rerun-reads-an-old-clock.md), so the rerun asks for a new ticket.

**Tests.** `FreshTimesTest.aGrantInARerunIsInForce`.

**Cost.** A reservation that follows a retried match is made again, and its time begins anew. A cut that no false match has caused, such as `fermata retry`, still keeps the old ticket unless the new run has to wait for a tuple first.
