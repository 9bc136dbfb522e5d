# 1623. A participant with the propagation `SUPPORTS` says yes, and prepares nothing

**Found by.** A model that wrote none of the code, on a real application. The fix of [867](867-participant-ignores-isolation.md) had caused it, so no release has it.

**How it showed.** With a pool that does not commit by itself, three sales committed and left no debit. `MANDATORY` always failed.

**Cause.** The starter began its own transaction with the method's propagation, and `SUPPORTS` begins none. The yes rested on the absence of an exception.

**Fix.** The starter always begins a new transaction, and says yes only if `PREPARE TRANSACTION` has returned. That also covers a transaction that is already open on the thread, and one that Spring rolls back silently.

**Test.** `ManagersIT`, with `supporting` and `demanding`, and `aTransactionThatAListenerRollsBackGetsNoYes`.

**Cost.** None.
