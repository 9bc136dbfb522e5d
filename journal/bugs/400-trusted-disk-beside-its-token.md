# 400. Trusting a current disk that had left a token lost a write

## How it showed

The author of proxies suspected the first of these histories. A second reader showed it on real nodes, and all four in virtual time. In each, the trusted disk is current and only one disk is lost.

| B has left a token, and | Then |
| --- | --- |
| is trusted while its holder A is cut off. It commits with C | C loses its disk. A elects itself with C and B's proxy |
| is started again with `--trust-disk-after` | The same, with no command |
| is one of five. An admission gives it a new incarnation, which dropped its token, and is cut short. Then it is trusted | The same |
| is trusted while the token store is away. It commits with C | A copy of its stopped disk redeems the token, and elects a leader with A |

## Cause

A token's keeper counts on B not to count again without its word, or without a fence that every quorum knows. Trust gave B a new incarnation, but did not wait until anybody knew of it.

## Fix

Trust stands in for the token's value, and no longer for its keeper's answer. A trusted replica redeems as any other does, and a proven holder gives up whichever token it has, if any.
In the store, the replica replaces the token by one that is on no disk. A new incarnation voids a token's value and keeps its keeper's name.
`--trust-disk-after` waits only for a holder that may be a proxy, since that option accepts the risk of old copies.

| Other options | Why they lost |
| --- | --- |
| The holder does not use its proxy beside a blank disk | An old copy of C's disk loses the same write, and A cannot tell that from the eviction that proxies are for. |
| Refuse to trust such a disk | After a clean stop of all and their reboots, the holder has dropped the token. Two trusted disks of three must still go on. |

## Test

`TrustedDiskTest`. Its first four tests failed before the fix.

## Cost

Trust no longer replaces a holder that is gone for good. That takes a blank node under its id, as the replica's status says.
