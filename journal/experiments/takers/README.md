# Takers that starve while jobs keep coming

A lead, seen only in virtual time, and not tried on release 0.6. The program is a variant of `TrickleOfJobsTest`, in its mode 0.

The channel begins empty. One taker and one job start every 20 ms, and packets between three nodes take 10 ms. After 15 s, 727 of 750 takers had not ended, and fewer than one committed in a second.
All ended within 5 s once the jobs stopped. With packets of 2 or 5 ms, or with 20 jobs in stock at first, they keep up.

The cause was an exclusive turn that waited for the puts to end, and [is fixed](../../bugs/3153-trickle-wakes-every-taker.md). Of 500 takers, 11 were then left, against 479.
