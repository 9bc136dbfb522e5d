# 1313. A `TransactionTemplate` in a participant silently gets less isolation than it asks for

**Who found it.** The model that fixed bug 867, by reading. It is the same lost update, written without an annotation.

**Cause.** The starter has begun the transaction, so the template joins it, and Spring ignores the isolation of a join.

**Fix.** The application's JDBC manager is replaced by a subclass that sees each join, and the prepare is refused before its yes.
`validateExistingTransaction` would change the whole application. A proxy would break injection by the manager's class.

**Test.** `ParticipantIT`, with `templated` and `matching`.

**What followed.** It missed [some joins](1432-joins-that-the-starter-missed.md), and caused [1620](1620-refusal-leaves-a-transaction-open.md) and [1621](1621-manager-loses-final-fields.md).

**Cost.** A reflective call for each method of the manager.
