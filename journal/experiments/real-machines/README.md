# Runs on many machines

These scripts made the runs in [the peak on real machines](../../real-machines.md) and [the brief's size](../../the-briefs-size.md), and the files `results-*` have their output. The files `run-*` belong to [the fault tests](../../fault-tests.md).

Run each step of [`rig`](rig) on all machines at once, by whatever means you have. The machines are named by a prefix and a number. The servers come first, and the load machines follow them.
Cut the network and the power by the machines' own means. Use machines that you will throw away, since `rig` adds a name to `/etc/hosts` and serves its records to anyone.

| Variable | Meaning |
| --- | --- |
| `PREFIX`, `INDEX` | This machine's name is the two together |
| `FIRST`, `SERVERS`, `LOADERS` | The first server's number, and how many machines there are of each kind |
| `BUILDS` | A folder that holds `new` and `old`, which are unpacked verification archives; `probe`, which [`add-probe`](add-probe) fills; and SeaweedFS as `store/weed` |
| `DISK`, `WORK`, `RESULTS` | Folders for the nodes' data, for the records, and for the figures |
| `RUN` | A new name for each cluster |
| `SHARDS`, `TRAFFIC`, `DIRECT`, `LOOPS`, `NODE_JVM_FLAGS` | Optional settings of the cluster and of the load |
| `SECRETS` | Turns on TLS. It is the folder of `fermata certify`, with an admin's token in the file `token` |

This is one run on six machines:

```sh
export TRAFFIC="--suppliers 3-18 --approval-ms 10000"
RUN=setup rig prepare           # once for the machines, and wait for the clock on port 7001
rig plan m 40; rig up new; rig load m --rate 2500 --ramp 40 --duration 75
rig began                       # 115 s after the plan; then cut off one machine, and its power
rig ended FREEZE CRASH
rig down                        # when the drivers have ended, and the network is whole again
rig gather; rig copy m; rig judge m   # on one machine with 32 GB
```

`rig table m` then says where the time goes, if the build was `probe`. To park purchases, use `rig hold`, load a market with `--crowd 50000`, and then use `rig answer`. `rig release` posts the held answers.
`rig crash` kills a machine's node, and `rig node new` starts it again.
