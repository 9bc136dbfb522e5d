# Proving disks: marks, a token store and the operator

**A disk is proven by its machine's mark, by a leader with a proven majority, by a marked token store, or by an operator. Without a store, a unanimous vote no longer proves anything.**
This page continues [evictions](evictions.md), and undoes parts of it and of [machines and node ids](identity.md).

## The problem

Three set-ups that were accepted by default served old data, each shown by a test that was expected to fail.

| Bug | Set-up | What happened |
| --- | --- | --- |
| [T1](limits/T01-older-groups.md) | No token store | Members that had left returned on old disks, and elected a leader unanimously |
| [1523](bugs/1523-bare-mount-point-shows-no-move.md) | A store that is not mounted | The same, since an empty place looked like a store that knew of no move |
| [5](bugs/05-old-disk-of-a-lone-voter.md) | One replica on several nodes | The only replica rebooted on an old disk |

To do without a store we had also built tokens held by peers, peers as proxies, the dropping of absent voters, a check of lone voters and `--trust-disk-after`.
They caused two stalls of their own, [61](bugs/61-dropped-voter-cannot-stand-in.md) and [1108](bugs/1108-clean-stop-depends-on-its-holder.md).

## What a unanimous vote proves without a store

| Option | Verdict |
| --- | --- |
| Refuse to run without a store | No. The contract founds nodes with no flags over HTTP. |
| Wait only if none of the disks is proven | Our first idea, and wrong. In T1's own history the third node has only been killed, so its mark is valid. It has slept through both moves. |
| Accept it if the proven voters are half of an even group | Wrong on paper. The other two of four can commit the removal of a third by themselves, and move on from there. |
| Never accept it | Safe, but a group of three passes through two voters in a rebuild. One lost disk at that time would need an operator, which breaks the promise about a minority. |
| **Accept it if at most one member can have forgotten anything** | Chosen. It takes two members to move a group. A learner that has no fence and was no initial member has never been promoted, so it is not counted. |

`NoStoreTest` has the rebuild, and the history in which the learner has been promoted. A disk that is lost in the one round trip between the learner's fence and its admission still needs an operator, since
the nodes cannot tell that from the second history.

Two cases had relied on unanimity without anybody having lost anything. If most founders were killed before their first write, their disks were blank. A founder's machine now knows by its marks that it has neither rebooted
nor acknowledged anything since the founding, and starts proven. New shards had that rule already.

## Marking the store

| Option | Verdict |
| --- | --- |
| Each node leaves a card ([the undone fix](bugs/1523-cards.patch)) | Nodes that all see a bare mount point would vouch for it to each other. It also made seed 1926 fail, which was never explained. |
| Each founder marks the store that it has | Three folders with the same path on three machines would pass for one store. |
| A mark for each cluster | It would also catch another cluster's store, but the command for existing clusters would need a running cluster, which may be waiting for that very mark. |
| **One founder writes a mark with a random id, and all others must read that id** | Chosen. Only a blank node marks, and only at a founder's request. `mark-token-store` serves existing clusters. |

Only what is *absent* needs the mark. A token that is found proves the store by itself, so a cluster that stopped cleanly under an earlier release returns before anybody has marked its store.
The price is one more read before each deposit, each record of a move and each naming. None is on the path of a commit.

**Without the right to list,** S3 answers 403 for a missing object. Refusing such a store at the founding would have been simple, but would not help a cluster that has one. So after a refused read the object
is created with content that means "nothing yet", and read again. Creating it before every read lost: a store that is full would then stop a cluster after a power cut.

**A store that is marked late says "never moved"** for each group, until a leader has run with it and has repeated the group's last move. Former members on old disks can elect a leader in that time.
A second reader found that the status of a waiting group advised exactly this: a new, marked store. At first no cure was built. These were weighed on paper:

| Option | Verdict |
| --- | --- |
| A missing record means "unknown", and every leader writes one | A store of an earlier release has no record for a group that never moved, so an upgrade after a reboot would wait for an operator. |
| A store counts if it has any of the cluster's tokens | A former member that was only killed is proven, and can leave a token in the new store. Its peers' objects are also created by a refused read. |
| The mark says whether the place was empty when it was marked | Sound, and the one to build. It needs the right to list, a record from every leader, and an exception for the folder that `up` makes at an upgrade. |
| Stop advising it, and state the limit | Chosen at first. A group whose store is gone is started without one, where an operator vouches for each disk. It gets a new store once it has a leader. |

**The cure, a round later,** is the third row without its listing. The mark that `mark-token-store` writes says "added", and such a store answers "unknown" for a group until a leader has introduced it.
A group that is unknown is treated as one without a store. `OldDisksTest.andIfNoLeaderHasRunWithThatStoreYet` read the old data before.

- Listing would not have told a used store from a new one: the store of a cluster that has never stopped or moved is empty too, and another cluster's objects may share it. So the operator says it, with `--used-before`, and the default is the safe one.
- The first record of a move is not enough as an introduction. While nodes get the store one by one, a leader without it can still move the group. So the introduction is an object of its own, and a leader
  writes it only when its view shows a store on all nodes, and after it has confirmed that it still leads.
- At first `up` counted its folder as complete if the cluster had as many nodes as replicas, and `--used-before` let an operator say the same.

**The mark now says nothing about moves.** We had listed one remaining case, a late mark by `804cb734`. That was a wrong guess, since that release wrote no marks. But three others had the same end:

| Who called the store complete | Why that was false |
| --- | --- |
| An operator, with `--used-before` | Nobody can check it, and it is wrong for a store that `804cb734` got after its last move. |
| `up`, at an upgrade | Nodes that were started by hand are not in `cluster.json`. |
| The founder of *another* cluster | `mark-token-store` keeps a mark that it finds, so a bucket that two clusters share passed for complete. No upgrade is needed for that. |

So the absence of a move counts only on evidence under the cluster's own id: the founder writes an object there before the cluster exists, or a leader introduces its group. The option and the second kind of mark are deleted.
Doing without the founder's object would be simpler still, but a power cut just after a founding or a split would then need an operator.
The price is that a cluster of an earlier release waits once for an operator, if it is upgraded across a reboot with no tokens in a store. We weighed keeping the exception of `up`, since laptops are rebooted often and seldom have
nodes started by hand. But nothing in its folder can show that, so it was a guess that can serve old data.

## One replica

It is refused on several nodes, and such a cluster takes no second node. So `LoneVoterCheck`, `arrival_index`, the report before a split and relayed gossip are deleted.
An existing cluster of several nodes opens, and a node of it that reboots waits for an operator. Its way out is a backup and a restore, or draining it to one node.
A disk that was copied while such a cluster still had one node knows of no other. At first we accepted that it leads, and a second reader counted that as a wrong answer that had come back:
n1 is copied alone, n2 joins, n1 is drained, and after the upgrade n1 reboots on the copy and leads beside n2. Now a lone voter also waits if its seeds name any address but its own.
Asking the seeds, as the deleted check did, would spare an operator where a seed is the node itself under another name. We chose the wait, since such a node can simply be started without seeds.
A copy that is started without seeds still leads, as it did before. `OldDisksTest.soDoesADiskThatWasCopiedBeforeTheSecondNodeJoined` pins the wait.

## What was deleted, and what it costs

| Without a store | Before | Now |
| --- | --- | --- |
| One of three is down, and a second is evicted | Went on, by a peer's token | Waits for the first, or an operator |
| One of three has been down for 30 s, and a second loses power | Went on, having dropped the first | The same wait |
| Most nodes lose power, and all return | Went on | Waits for an operator |
| One of three was down for long, a second is lost, and the first returns (61) | Waited | Goes on |
| One is down, a second stops, the third dies, and the first two return (1108) | Waited | Goes on |

With a store two things changed. A node that cannot reach the store at its stop keeps its mark, where it fell back on its peers.
And two voters in the middle of a rebuild no longer promote the learner before one of them stops, so both must return.

A token that an earlier release left with a peer proves nothing now. We considered honouring it on the machine that stopped, but its holder may have witnessed an admission in its name.

## Seed 910201070

Two of five were gone for good, and the other three were evicted while the store was failing. One never got its token confirmed.
Our first guess was a crash between spending a token and recording that. A print of each write to that object showed otherwise: an attempt that had failed, and had been given up, ran 119 ms after
a later attempt had succeeded. It read the good token and replaced it. The compare-and-set could not prevent that, since the read was late too.

The read and the write are now separate steps, and only a caller that is still waiting takes the second. `EvictionTest.anAttemptThatWasGivenUpDoesNotReplaceALaterToken` pins it.
On real nodes it takes a process that is frozen before the read, beside a successor under the same id.

## Wrong on the way

At first only a blank node said whether it had a store. With three rival foundings on a lossy network, a node that had just got its view then seemed to have none, and a founding was refused (3 of 8 seeds of
`FoundingTest.soTheyDoWithATokenStore`). Every answer says it now.

## A stricter operator in the simulation

In seeds without a token store, the simulation's operator trusts disks once any two machines have ever lost their proof, however far apart. A second reader found that too lenient.
[strict-operator.patch](experiments/replication/strict-operator.patch) tightens it. It has passed 200 seeds, and is to be applied once it has passed several thousand.

## Seed 730003551

Two of three had lost their proof, with no token store: n1 by an eviction, and n2 by an eviction after its log had rotted. So the group rightly waited for an operator, who may trust only n1.
But n1 had been told to copy the state before its leader died, and its status said "waiting for its turn to copy the state" for good. The operator trusts a node that asks for it, and n1 never did.
A voter without a leader now always says what the election needs, after whatever its state lacks (`NoStoreTest.soDoesOneThatNeedsACopyOfTheState`). The simulation's operator is unchanged.
