# 1313. A `TransactionTemplate` in a participant silently gets less isolation than it asks for

**Who found it.** The model that fixed bug 867, by reading. It is the same lost update, written without an annotation.

**Cause.** The starter has begun the transaction, so the template joins it, and Spring ignores the isolation of a join.

**Fix.** The application's JDBC manager is replaced by a subclass that sees each join, and the prepare is refused before its yes.
`validateExistingTransaction` would change the whole application. A proxy would break injection by the manager's class.

**Test.** `ParticipantIT`, with `templated` and `matching`.

**What it cannot see.** Spring calls nothing that can be overridden for a template that is `NESTED`. A manager that is no bean, or whose class is final, is not replaced.

**Cost.** A reflective call for each method of the manager.
