# Waits that start again, and starve

## The problem

Under the [rule of rewinds](rewinds.md), a timer after a changed match starts again. So "read a price, sleep a minute, commit" needs a minute in which the price stays the same.
The design had not measured what that costs.

## Measured

[Starving.java](experiments/starving/Starving.java) runs it on the test kit, in virtual time, in steps of 5 s. The price changes at random. Each row is 30 workflows, from one seed.

| Mean time between changes | Sleep kept (c80dc072): median | Sleep restarted: median | Longest | Rewinds each | Ten rewinds or more | Deadline from before the read: longest |
| --- | --- | --- | --- | --- | --- | --- |
| 600 s | 60 s | 60 s | 120 s | 0.0 | 0 | 65 s |
| 60 s | 60 s | 180 s | 480 s | 2.5 | 0 | 65 s |
| 30 s | 60 s | 360 s | 840 s | 4.8 | 4 | 65 s |
| 15 s | 60 s | 1,560 s | 3,480 s | 26.3 | 22 | 65 s |

The expected number of sleeps is e to the power of (sleep ÷ time between changes): 1.1, 2.7, 7.4 and 55. The last row is better than that since its workflows share a few quiet minutes.
So there is no gentle slope. At ten changes for each sleep, a workflow would need two weeks.

## The options

- **Keep the sleep.** That is bug 106: the wait before a shipment must follow the order that is shipped.
- **Hold the channel while it sleeps.** A workflow that waits locks nothing, and 5,000 of them on one price would stop it for good.
- **Pause it after so many rewinds.** All 30 in the last row did commit in the end. A pause would have needed an operator for 22.
- **Say so, and go on.** Chosen. The cure is one line in the program, as the last column shows, so what matters is that its author hears of it.

## What counts as starving

A total of rewinds would flag every long workflow sooner or later. So the count begins anew at a rewind to a later event than any before, which shows progress.
Ten is well above the three or so that contenders for a hot counter need. The home keeps the count, so it outlasts failovers. The metric counts each further rewind, so the alert lasts as long as the trouble.

A workflow that is blocked on a tuple is rewound at each change to what it has read, and is flagged too, although it may commit as soon as its tuple comes. It does use a worker each time.
