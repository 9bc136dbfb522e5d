# 1523. A token store that is not mounted shows no move

**Fixed:** a place is a store only if set-up has marked it. See [proving disks](../proving-disks.md). A model that wrote none of the code found it, by reading the fix of [1255](1255-store-knows-no-members.md).

**How it shows.** The store is a `file:` URL that names the mount point itself. Members that have left return on old disks, on machines where it is not mounted. They serve as if they had no store.

**Cause.** An empty store looks the same as that of a group which has never moved. A folder inside the volume is missing instead, and counts as unavailable.

**Tried on paper.** To wait whenever there is no record would stop a cluster that gets its first store across a reboot of all nodes. So a disk must remember that its store had a record.
That was not built. A record that was first written into a bare mount point would then stall the group once the volume is there.

**Test.** `OldDisksTest.andIfTheyFindABareMountPoint`.

## A fix that was undone

In [this patch](1523-cards.patch) each node leaves a card in the store, and a move is read or recorded only beside a peer's card. The bug's test passed with it.
But seed 1926 then failed: under drains and twins, an order was paused as `no-vote`. `RebootIT` also once took 155 s, where it takes 19.
Neither was explained. The patch may cause a stall, or may only shift the timing so that another bug shows. 
