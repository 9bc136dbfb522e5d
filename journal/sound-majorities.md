# A sound majority goes on

**Eight ordinary sequences of stops, moves and deaths left a sound majority waiting. The walks could see none of them, since they asked for progress only when every node was back.** This page continues [evictions](evictions.md).

The bugs are 893 to 899 and 903. Looking for more of their kind gave 1100 to 1108. Each has its file in [bugs](bugs).

## What the simulations learned

| Where | What is new |
| --- | --- |
| `MajorityWalk` | A minority is dead or hung for good. The others are restarted, evicted and moved back to earlier machines, with a store that fails or is mounted late. All must count again after each step, and there is no operator. |
| The whole simulation | A token store in half of the runs, and the faults `HUNG_DISK`, `EVICTIONS`, `VOLUME_MOVE` and `TOKEN_STORE`. Its operator acts only if a replica's status asks for one. |

## Evidence

[Identity.java](experiments/model/Identity.java) now lets a stopped disk keep the tokens that it holds. Eight scenarios of 2 to 47 million states are safe ([results](experiments/model/identity.txt)).
Only one of its nodes has two machines, so it cannot copy both a holder and an owner. It already allowed a proxy beside a learner, a stop without a token, and any disk as unproven.
No model has changes of members among five, or verdicts. Those rest on stories and walks of the real code.

## The assumptions

An assumption stays only if the nodes cannot tell its history from one in which they must act as they do, whatever their design.

| Test | Now |
| --- | --- |
| Old disks of nodes that have left, restored memory, a power cut of all, a death with a power cut, three of five | Assumptions: [T1 to T4](limits/README.md). With a token store, [parts of them are known bugs](limits/outside-witness.md). |
| A late keyed call, a report after a restore | Assumptions: [T7](limits/T07-late-keyed-call.md), [T15](limits/T15-ending-below-a-backup.md). |
| Two restores with one offset | [An assumption](bugs/27-feed-after-restores.md#why-a-chance-remains). |
| An only replica | An assumption for one node, and [a known bug](bugs/05-old-disk-of-a-lone-voter.md) for more. |
| A dropped voter, the control group, damage on every replica | Known bugs 61, 62 and 66. |
| A stranded node, a late repeat | Fixed, as bugs 71 and 80. |

## The second pass

The store became [a proxy](bugs/1107-no-proxy-with-a-token-store.md), a token got [several holders](bugs/1108-clean-stop-depends-on-its-holder.md), and a group of three got [survivors](bugs/61-dropped-voter-cannot-stand-in.md#with-a-token-store).
`Identity.java` has eight more scenarios for them, of 0.6 to 23 million states. All are safe, and each of eight new mistakes loses a write. One of those [was ours](bugs/1250-proxy-for-one-of-two-survivors.md),
and showed only in the scenario that combines two of the changes. Five of the scenarios have just one election, since four larger ones did not finish.
The model has three nodes, so two holders and stored proxies among five rest on stories and walks of the real code.

## Other waits that earlier pages record

| The wait | Verdict |
| --- | --- |
| A death and a power cut; a power cut of all; three of five lose power | The nodes alone have no fix: [T3 and T4](limits/README.md). With a store it is [a choice between two waits](limits/outside-witness.md). After *clean* stops the store's proxies now end them. |
| A full backlog behind a dead shard refuses its own type | [No design removes that end](bugs/97-full-backlog-refuses-bystanders.md#what-that-left), and the refusal is quick and clear. A healthy workflow's wait for a pass over that backlog was not looked into. |
| A split that has begun waits for room or for a majority, and bars the read-only mode | No promise is broken. The old shard serves, the status names the cause, and splits that have not begun can be called off. |
| Five replicas twice took some 20 s to be ready; a hot leader was set aside in a rush; four slow runs that were seen once each | Not explained, and not tried again. None lost anything, and no promise bounds such times. |
