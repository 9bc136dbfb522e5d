# 1620. A refusal leaves a transaction open, and later writes on that thread never commit

**Found by.** A model that wrote none of the code, on a real application. The fix of [1313](1313-template-isolation-is-ignored.md) had caused it, so no release has it.

**How it showed.** A participant read a second database in a template with `REPEATABLE READ`, and was wrongly refused. Then 40 of 40 calls of another operation got 200, and left no row.

**Cause.** The check took every `REQUIRED` for a join, and threw after the other manager had begun. Spring cleans nothing up there, so later transactions joined that one.

**Fix.** A join is known by the `ParticipantTransaction` that is bound to the manager's own source. Outside one, the watched manager does nothing of its own. Inside one, it has begun nothing when it throws.

**Test.** `ManagersIT`, with `abroad`.

**Cost.** None.
