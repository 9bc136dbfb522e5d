# A crash sent a service three times its rate

## How it showed

With `--rate 10/s` and a service that takes 5 s, one of three nodes was killed. The service got 33 requests in one second. A supplier answers those with 429, which is final for any once call among them.

## Cause

A lost sender's keyed calls went straight to a new sender, without permits. A slow service has many under way.

## Fix

The home's leader names the services with a rate in the reclaim, and their calls go back to the queue.

## Test

`RateAfterACrashTest`, which failed before. On real nodes the same crash then gave 10 in a second at most, with 44 repeats.

## Cost

Those repeats wait for their turns, and each takes one more entry in the log.
