# 821. A consumer's attempt commits on a charge that an earlier one refunded

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

The first attempt charged, found no courier, refunded and aborted. The second sent the same key, got the bank's first answer again, and shipped the order as paid.

## Cause

Attempts shared their keys, but nothing made a later one answer for all that the earlier had done. The manual advised putting the workflow's id in the request, which charges twice after any failure without a refund.

## Fix

An attempt owes the deeds of earlier ones, in their order. It is paused as `conflict` before a new deed or a commit while it owes one. See [the design](../attempts-as-one-history.md).

## Wrong guesses, and options that lost

The first design asked only that all keys be repeated. That lets "unlock, lock" pass for "lock, unlock", so the order counts too.

## Test

`ConsumerDeedsTest.anAttemptDoesNotCommitOnAChargeThatAnEarlierOneHasRefunded`, `theSameDeedsInAnotherOrderAreNoRepeat` and `aNewDeedWaitsForAWaiverWhichIsForOneAttempt`. Planted: `attempt-commits-in-debt`.

## Why the simulation missed it

The simulation's consumer made no calls, and its checker knew deeds only by workflow.

## Cost

A program that undoes its deeds, or words them anew in each attempt, needs a waiver for its retry. A prepare needs none.
