# 1645. A schedule's time runs twice once its outcome is purged

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A client ran `payday@T` ahead of time, and after the retention the schedule ran it again. A client could also run it after the schedule. Each paid twice.

**Cause.** A schedule's id counted as the cluster's own, though anyone can foresee it.

**Fix.** The ids of all runs are kept, and a home refuses a schedule's start with a used one. The schedule counts that time as skipped, and the home drops the pin of the refused start.

**Test.** `UsedIdsTest.aSchedulesTimeRunsOnceWhoeverStartsItFirst`.

**Cost.** One read of the store for each of a schedule's starts.
