# T13. Commits wait across a cut that one relay cannot mend

**No promise is broken.**

A cut may cost time, and this one costs nothing else: no commit is acknowledged, aborted or half applied for it, and all go on when a link is back.
The simulation's `PARTIAL` makes such cuts, and `FINISHES` demands the end of every workflow after them.

It is not impossible to do better where a longer path exists. Routing over several relays would be a new feature, and would still leave the cuts that have no path.
