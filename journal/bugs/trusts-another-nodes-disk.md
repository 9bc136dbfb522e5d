# `unsafe-trust-disk` trusted whichever node had the address

## How it showed

A tester of the operator's tools cut the power of all nodes. n2 came back on an old disk, at n1's former address. The operator trusted n1, which was still booting. That trusted n2's disk, and 20 of 21 acknowledged tuples were lost.

## Cause

The command looked up the node's last address, and the request did not name the node.

## Fix

The command posts to `/v1/admin/vouch/NODE`, which any other node refuses with 409. The name is in the path, so an older node cannot ignore it. `OpenApiIT` asks for that 409.

## Test

`TrustDiskCommandTest`, which failed before the fix.

## Cost

One new path. The command cannot trust the disk of an older build's node, and says so; that build's own command can.
