# 950. A second consumer repeats the deeds of the first

## Who found it

A model that wrote none of the code, while it tried to break the fixes on real nodes.

## How it showed

A consumer was narrowed to one key, and another was defined for the rest. It wired an invoice that the first had wired.

## Cause

The first fix of [828](828-recreated-consumer-pays-twice.md) refused a definition that surely overlapped another's present one. Runs outlive the definition that chose them, and two matches can overlap without that being sure.

## Fix

The refusal is gone. Before each look a consumer reads the runs of those that may have its tuples, and leaves their copies. So that two never choose one tuple at once, it belongs to the first active one by name, and a change that puts one first gives the others new revisions.

## Wrong guesses, and options that lost

Requiring the rival's state to be unchanged at the commit would let a busy consumer starve another. It was not built.

## Test

`ConsumerDeedsTest.anotherNameDoesNotGetTheSameTuplesWhileTheyHaveRuns`.

## Why the simulation missed it

It has one consumer for each channel. That is still so.

## Cost

A read for each such rival, at each look. Consumers in different namespaces still compete. Two that are defined at the same moment do not give each other new revisions, and rely on their host seeing both before either commits a round.
