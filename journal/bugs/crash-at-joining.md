# A node could exit just as it got its first view

## How it showed

A second reviewer restarted one node of three without its record of the cluster, on a busy machine. It joined, and stopped itself 0.3 s later with an `IndexOutOfBoundsException`.

## Cause

A lane's tick gives its router the newest view, and then reads the saved one to open replicas. If another thread adopted the node's first view between the two, the replicas looked for their groups in an empty view.
Any new node could meet this. With a pause of 70 ms put between the two reads, two nodes of three exited at `init`.

## Fix

`LocalReplicas` gives the router the view that it follows, if that is newer.

## Test

`LocalReplicasTest`, which failed with the same exception before the fix.

## Cost

None.

## Review

The reviewer who found it also fixed it.

Another put random pauses of up to 60 ms after every read of the saved view, and had clients ask seven routes throughout. Three real nodes were founded, and then wiped six times. None exited or answered 500.
