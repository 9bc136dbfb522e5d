# 1627. A participant skips the `doBegin` of the application's manager

**Found by.** A model that wrote none of the code, on a real application.

**How it showed.** The manager set the tenant for row-level security. Without it the participant's update found no row, and the sales were confirmed with no debit.

**Cause, fix and cost.** See [1432](1432-joins-that-the-starter-missed.md), which was found by reading in the same hour.

**Test.** `ManagersIT`, with `customized`.
