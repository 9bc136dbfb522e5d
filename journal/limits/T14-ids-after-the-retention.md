# T14. After `--outcome-retention` an id runs again

**Fixed for the cluster's own starts. For a client's, no fix is possible within a retention. Known issue 80.**

Children and the runs of triggers start once, however late a repeat comes ([bug 2](../bugs/02-started-twice.md)), and also [after a wrong clock](../bugs/schedule-after-a-wrong-clock.md).

A client chooses its own ids, and the operator chooses how long their outcomes are kept: seven days unless told otherwise.

1. A client uses an id for the first time. The workflow must run.
2. The id has run, its outcome was purged, and the client's repeat arrives only now, perhaps through a node that was paused for a week.

The request and the home's state are the same. Only a record of every id that was ever used tells them apart, and that is what a retention gives up.
A deadline in the request would rest on the client's clock. An operator who wants the promise for good sets a retention of many years and no limit in bytes, and pays for it in disk.

`AssumptionsTest.aClientsRepeatCommitsNothingHoweverLateItComes` is expected to fail.
