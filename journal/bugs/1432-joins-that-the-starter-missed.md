# 1432. Some code that joins a participant's transaction gets less than it declares

**Found by.** The model that fixed [1313](1313-template-isolation-is-ignored.md), and a second one that went through Spring's features again.

**How it showed.** Each of these got a yes:

- a `NESTED` template with a stricter isolation;
- the same on a manager that is no bean;
- a method that caught the starter's refusal;
- a called bean whose `timeout` had passed.

The manager's default timeout, its listeners and its own `doBegin` were ignored too, so a tenant that is set there was missing.

**Cause.** Two hooks each saw some joins, and the rest passed. The starter began the transaction with a plain manager of its own.

**Fix.** `ParticipantTransaction` is what Spring binds to the thread, so every manager asks it before a join. It refuses those that `JoinWatcher` does not show it, and remembers a refusal until the vote. The hook for annotations is deleted.
Spring hides a nested definition if it makes the savepoint itself, so the watched manager makes it. `PreparingManager` leaves all steps but the commit to the application's manager.

Refusing a manager with its own `doBegin` was the first version. A tester's ordinary application had one.

**What is left.** `readOnly` on a join stays the hint that Spring says it is. In a nested transaction `isNewTransaction()` is true, as under JTA.

**Test.** `ParticipantIT` with `nested`, `homemade`, `deaf` and `hurried`; `ManagersIT`; `DeclarationsTest.aManagerWithACommitOfItsOwnIsRefused`.

**Cost.** A participant cannot use a manager that is no bean, whatever that asks for. A join that names an isolation takes a round trip to the database.
