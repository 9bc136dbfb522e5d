# T14. After `--outcome-retention` an id ran again

**Fixed:** for the cluster's own starts as [bug 2](../bugs/02-started-twice.md), and for a client's as [bug 80](../bugs/80-repeat-after-the-retention.md).

This page once argued that no fix is possible, from two histories:

1. A client uses an id for the first time. The workflow must run.
2. The id has run, its outcome was purged, and the client's repeat arrives only now.

Only a record of every id that was ever used tells them apart. That is a price and no proof, and homes now keep that record.
