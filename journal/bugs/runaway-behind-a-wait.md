# A runaway behind a wait is never paused

**Fixed.**

## How it showed

A program counted a channel that changes every few seconds, waited 100 ms for a tuple in vain, and looped for ever. It used up a sandbox's time again and again, and was never paused.

## Cause

Its view was stale by the end of each overrun, so it got a retrial at one position. A retrial left that position as soon as it blocked, so its verdict did not stand either.

## Fix

It leaves when a watch fires after its first read. A first try also heeded one from during the overrun, and so never read at one position. Until then nothing that it waits for has changed. If the position lacks a tuple that the present has, the watch fires at once.

## Test

`TornViewTest.soIsOneThatFirstWaitsForATupleInVain`.
