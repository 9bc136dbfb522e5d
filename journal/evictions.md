# Evictions

*Parts of this were later undone: see [proving disks](proving-disks.md).*

**The holder of a stop token is the stopped replica's *proxy*. With a *token store*, every clean stop leaves its token outside the cluster, and five voters that
stay two short name their *survivors*. No timer trusts a disk.** This page continues [machines and node ids](identity.md).

## The problem

A cloud stops machines cleanly, and brings their volumes back on others, without marks. On real processes, each of these gave no commit in 45 to 60 s, with a majority up on sound disks.

| Case | Now |
| --- | --- |
| Two of three are stopped 5 s apart, and the first returns | Commits after 0.8 s |
| All are stopped, and a majority returns | With a token store (SeaweedFS), three of five committed 4.5 s after their start |
| Five lose a zone of two, and 40 s later a third crashes and returns | With that store, 2.6 s after its start. [No fix is possible](#five-that-have-lost-a-zone) without one |
| `helm upgrade` with a pod down: 20 to 66 s without a commit | It waits for that pod |

## Two evictions

C stopped while all were up, so it left no token. To admit it, A had to hear B.

| Option | Verdict |
| --- | --- |
| Always leave a token, and have a holder that stops hand its tokens on | Lost on paper. Every restart would depend on one peer, where today the mark serves (`aStopWithAllUpKeepsTheMark`). It does nothing if C crashed. |
| **A, which holds B's token, answers for B** | Chosen. B cannot count again unless A hears of it, or B gets a new incarnation. C may even have lost its disk. |

After it has stopped, B tells A its term, its fences and the end of its log. That makes one more machine of the node B, which lives on A's disk, votes when A
does, and never takes an entry. So the old arguments about twins cover it. When B redeems its token, it takes over A's term and fences.

What was wrong on the way:

- **A proxy as a whole vote.** A would elect itself alone. If its disk is then lost, the term is forgotten (`PROXY_REPLACES_A_DISK`). So a proxy stands in for proof, never for a disk:
  a real majority, of any standing, must store each term and each fence. That also leaves MicroRaft's counting as it is.
- **Proxies in unanimous votes.** With five voters, an old machine that holds two tokens then needs only one blank disk and one stopped voter that never heard of its fence. Found on paper.
- **Sending the log's end with the deposit,** to save a step. If B crashes before its token is on its disk, it returns with its mark, beside its own proxy.
  Writing the token first loses the mark whenever the holder begins to stop in that moment.
- **Only proven candidates.** If C led, its log can be the longest, and it refuses A. An unproven candidate now wins if the *others* are enough as witnesses. Its new incarnation makes that an admission.

**After 20 s the group has dropped C,** and pods often take longer. So one of two voters that stops first has the leader take the third back, though it is down.
The price is the other half of [bug 61](bugs/61-dropped-voter-cannot-stand-in.md): if A then reboots before B is back, the two wait for C. That the first to leave is the first to return seemed likelier. It is a guess.

## All stop

The last to stop has no peer, so the token needs a keeper outside.

| Option | Verdict |
| --- | --- |
| A Kubernetes Lease | Not built. It needs no bucket, but serves only Kubernetes, needs a second client, and a restore of etcd together with the volumes, as backup tools do it, brings spent tokens back. |
| The archive's store, by default | No. A `file:` archive may be on the machine's own disk, and would be rolled back with it. |
| **The archive's kind of store, under an option of its own** | Chosen. One object for each replica, changed only by compare-and-set, and never with the same content twice. |
| The store and a peer, whichever answers | Unsafe (`STORE_AND_PEER`). So a stop with a store has no proxy: if one node *crashes* and a second is evicted, the group waits for the second. |

Each write is followed by a create of the same object, which must be refused. That catches a service that ignores conditions. One that ignores only `If-Match` is [caught by its client](bugs/401-store-ignores-if-match.md).

## Five that have lost a zone

| | First history | Second history |
| --- | --- | --- |
| 1 | D and E have been cut off for long. | D and E died long ago. |
| 2 | They return, and A and C are cut off. B, D and E acknowledge a write. | Nothing is written. |
| 3 | D and E are cut off again. B boots from a copy that was made after step 1. | B has a power cut. |
| 4 | A, B and C meet. | A, B and C meet. |

The three know the same in both. They can go on in the second only if step 2 of the first is forbidden, and that is a majority with sound disks going on without a minority.
With four up it is the same: let D boot from an old copy too, which makes two of five. **So the nodes alone can have one or the other.**

| Option | Verdict |
| --- | --- |
| Drop D and E | A commit would be on two disks. |
| Drop one, and let two of four witness | Two such pairs need not overlap, so two twins split the group. |
| The log names A, B and C as survivors. A quorum needs two of them, and two suffice as witnesses | Built, and safe in the model. It forbids step 2, and `MissedSplitTest` failed at once, since it demands just that. I had taken the price for acceptable. |
| **The same, and the token store says once which of the two holds** | Chosen. The first candidate that needs an answer creates an object: *upheld* or *void*. The next leader names the survivors anew, which opens both again. |

Only a candidate that is otherwise stuck asks the store. Absentees also give no positions, since one old survivor would be a majority of the counter with them.
The same verdict might remove the price of dropping a voter of three. That was not tried.

## Evidence

| | Result |
| --- | --- |
| [Identity.java](experiments/model/Identity.java), five new scenarios of 4 to 34 million states | Safe. Each of six mistakes loses a write ([results](experiments/model/identity.txt)). Two stops with two terms did not fit in 10 GB. |
| [Survivors.java](experiments/model/Survivors.java), three pairs of twins, 8 to 13 million states | Safe. Each of five mistakes loses a write ([results](experiments/model/survivors.txt)). It was written after the code. It has two terms, one naming, and neither proxies nor verdicts. |
| `EvictionWalk`, on the real code | 1,500 seeds each with three and five voters: 28,000 admissions, 9,800 redemptions and 449 namings. None failed. Nor did 1,300 further seeds of the older simulations. |

The walk is weak against these mistakes. Of 200 seeds, 2 failed without `PROXY_COMPARES_LOGS`, and none without `PROXY_IS_FENCED` or `REDEEMER_FOLLOWS_ITS_PROXY`.
Before there were verdicts, 9 failed without `ABSENTEES_NEED_TWO_SURVIVORS`. `RulesTest` has a story for each. Proxies among five voters are covered only by the walk and one story.

Neither model has an operator. Trusting a disk that had left a token [lost a write](bugs/400-trusted-disk-beside-its-token.md).

## The Helm chart

Kubernetes 1.34's own controller, with pod 0 not ready, replaced pod 2 within 3 s of an upgrade.

| Option | Verdict |
| --- | --- |
| `OrderedReady` | After a full stop, the first pod waits for peers that wait for it. |
| `maxUnavailable` | It depends on a feature gate. |
| Refuse when the chart is rendered | It misses a pod that fails, or a machine that is drained, during the update. |
| **`OnDelete`, and a job that evicts** | Chosen. The disruption budget then counts updates, drains and failures together. |

The chart did pass a zone, but Kubernetes copies it to the pod only from 1.35 on. Before that, a first container now reads the machine's label. Only that container gets the account's token.
`KubernetesIT` runs Helm, etcd, the API server and the controllers, and plays the kubelet.
A release of the old chart that Helm 4 applied on the server refuses the new strategy, since a defaulted field stays behind. The changelog has the patch.
