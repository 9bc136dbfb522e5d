# A claim on a silent connection was repeated after its leases had ended (3052, 3362)

## How it showed

An outside review of the workers and clients, on real nodes found it. At-most-once calls that no handler had seen ended as `LOST`.

## Cause

A try took 20 s of waiting and 15 s more, whatever the lease. The default lease is 30 s.

## Fix

A try waits for a quarter of the lease, and may take as long again, but at least 2 s. So the default lease has time for two repeats.

## Test

`test_a_claim_whose_connection_falls_silent_loses_no_once_call`.

## Cost

An idle worker claims every 7.5 s in place of every 20 s.

## Wrong guesses and what is left

A lease under 10 s may still run out first: a try has at least 2 s, and the Java client replaces an HTTP/2 connection only after 5 s of silence.
