# A request with a byte order mark stopped every worker that claimed it

## How it showed

An outside review of the workers and clients, on real nodes found it. The worker repeated one claim every second for ever, and kept the claim's other calls leased.

## Cause

The node copied a text that looked like JSON into the claim's response, mark and all. The workers took an unreadable 200 for an unknown outcome.

## Fix

The node copies only JSON that the cluster has written, and writes any other anew. A worker repeats a claim only after an unknown outcome, so the leases of one that it cannot read run out. The TypeScript parser lets the last of two equal fields win, as the others do, since a confirm may carry such an answer.

## Test

`PullIT.aRequestIsTextOrJsonByItsDeclaredType`.

## Cost

A request that declares a JSON type of its own is parsed and written once for each claim.
