# 1665. A manager that sets a role makes every prepare fail

**Found by.** A model that wrote none of the code, when it attacked the fix of [1627](1627-participant-skips-the-managers-begin.md), which had caused it.

**How it showed.** The manager's `doBegin` ran `set local role`, and no sale got a vote. Nor did a `readOnly` participant, if `doBegin` ran a query.

**Cause.** The starter wrote its own table under that role, and a transaction cannot become writable after a query.

**Fix.** It writes as the role that ends transactions, and then gives the method the manager's role back. The manager always begins a writable transaction.

**Test.** `ManagersIT`, with `confined` and `reading`.

**Cost.** Three more round trips in each prepare, before its method locks anything.
