# `show` and `answer` missed a branch beyond the 300th

## How it showed

A tester of the operator's tools had a workflow ask 400 suppliers, of which only number 350 did not answer. `fermata show` listed no open call, and `fermata answer` said that there was none, even if given its key.

## Cause

An inspection follows 300 branches, and passed over for good any that was forked while so many were alive. `answer` chose only among those that were shown.

## Fix

Such a branch is shown as soon as another has ended. If over 300 still wait, `answer` sends the key as it is given. It then demands a key, since a call that looks like the only one may not be.

## Test

`InspectorTest.aLateBranchThatWaitsIsShownOnceTheOthersHaveEnded` and `AnswerCommandTest`.

## Cost

With over 300 waiting branches, `answer` no longer takes the name of an operation.
