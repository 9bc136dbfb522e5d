# An `afterCommit` hook ran for a sale that aborted

Found by a model that wrote none of the code.

## How it showed

A method with `@Transactional` registered a synchronization that sends a receipt. It was sent for a vetoed sale. Without that annotation, a `@TransactionalEventListener` was silently skipped.

## Cause

The starter opened no synchronization, so that hooks would be refused. The application's own manager then opened one as it joined, and completed it when the method returned.

## Fix

The starter's transaction has the synchronization. Hooks for before the commit run before the yes. One that wants the outcome fails the prepare, unless it is one of Spring JDBC's or MyBatis's, which only tidy up.

Keeping hooks in memory until the confirm lost on paper, since any instance may get that.

## Test

`hooked`, `publishing` and `flushing` in `ParticipantIT`. Nothing tests MyBatis.

The simulation has no Spring and no PostgreSQL.

## Cost

Such a participant's workflows pause as `no-vote` until the hook becomes a `callAfterCommit`.
