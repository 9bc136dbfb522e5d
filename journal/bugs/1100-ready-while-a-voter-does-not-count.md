# 1100. During a move a node was ready though its voter did not count

## How it showed

A model that wrote none of the code found it by reading. A rolling restart could take the next node too early.

## Cause

Readiness ignored every replica of a moving group, so that a new one would not make its node unready.

## Fix

The view lists the replicas that a move has added. Only those are excused, and only until they know that they vote.

## Test

`ReadinessTest.duringAMoveOnlyAVoterThatDoesNotCountMakesItsNodeUnready`.

## Why the simulation missed it

It never asks whether a node is ready.

## Cost

Two fields. In a move that began before format 10, the new replica makes its node unready too.
