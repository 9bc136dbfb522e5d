# T16. A trusted disk votes without catching up

**The operator's choice.**

`--trust-disk-after` is off by default, and `fermata unsafe-trust-disk` is a command. Without them the group waits, and loses nothing.

No rule can make that choice for the operator. Take a group of three whose node A is gone for good, and whose node B has rebooted.

1. B's disk is current.
2. A and B committed while C lagged, and B came back on a copy from before.

B and C see the same in both. The first has every commit and the second has not, so only somebody who knows what happened to the machine can say that it is safe.
How often a group comes to need that word is the subject of T3 to T6, in [the index](README.md).
