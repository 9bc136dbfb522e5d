# A participant's declared isolation was ignored

Found by a model that wrote none of the code.

## How it showed

A method with `@Transactional(isolation = SERIALIZABLE)` read a balance and wrote it back. Fifteen confirmed sales left five debits.

## Cause

The starter opened the transaction with the defaults, and Spring ignores the settings of a method that joins one.

## Fix

`PreparingManager` is a Spring transaction manager whose commit is the `PREPARE`, and it gets the method's own attribute. So isolation, timeout and read-only hold. `Declarations` refuses at the start what cannot: another propagation, `noRollbackFor`, or another manager. A bean that the method calls is refused before the yes if it declares a stricter isolation. Spring's `validateExistingTransaction` does that too, but would have changed the rest of the application.

The starter used to read its own row back, to notice a transaction that had failed. Under `SERIALIZABLE` that read made unrelated sales conflict. A cursor `with hold` now does the job: closing it fails in a spoilt transaction. It also makes a plain `COMMIT` fail, which a method could send as SQL before, and so commit behind its workflow's back.

A `TransactionTemplate` inside the method still joins without a check, since no hook sees it.

## Test

`ParticipantIT.whatAMethodAsksForIsObeyed` and `whatCannotBeObeyedGetsNoYes`, `DeclarationsTest`, and `commitInSql` in `LedgerIT`.

The simulation has no Spring and no PostgreSQL. The one test with `@Transactional` declared nothing.

## Cost

An application with one of the refused declarations no longer starts.
