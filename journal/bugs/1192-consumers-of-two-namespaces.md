# Consumers of two namespaces both make their deeds for one tuple

**Found by.** A model that wrote none of the code. It is the rest of a bug that was fixed within one namespace.

**How it showed.** Two teams may take from one channel, and each has a consumer of it. Both started a run for a tuple, both paid, and one committed.

**Cause.** `Rivals` knew only its own namespace. A change of a definition gave new revisions to the later consumers in the same transaction, and no transaction may write another namespace's triggers.

**Fix.** `Rivals` sees all namespaces. The controller now renews the later consumers' revisions, before its first run and in their own namespaces. Namespaces are read from the last to the first, so whoever sees such a revision also sees its cause.
A consumer whose grant is revoked no longer comes before others.

That left two windows: [1430](1430-failover-hides-a-rival.md) and [1431](1431-short-revocation-lets-two-consumers-act.md).

**Test.** `GrantRacesTest.consumersOfTwoNamespacesDoNotBothActOnATuple`. The simulation's triggers are in one namespace.

**Cost.** Such consumers no longer share the work. Consumers that overlap get new revisions after each failover.
