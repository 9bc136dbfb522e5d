# An attempt to refute the arguments for open bugs

A model that wrote none of them tried to refute each, on paper. It took no cost for a proof. [The assumptions](outside-witness.md) had had such a reading already.

| Argument | Verdict |
| --- | --- |
| [803](../bugs/803-read-then-sleep.md), a sleep after a changing price | **Holds.** No price lasts for a whole sleep unless its writer waits, and nothing may hold a lock across a wait. A pause would pass its test, and end nothing. |
| [1000](../bugs/1000-reply-that-looks-like-data.md), a reply that looks like data | **Falls** as a proof that there is no fix. It shows that no rule both guards replies and spares gates. Where two histories look the same, a pause is right. The three attempts were undone for their cost. |
| [1001](../bugs/1001-needless-pauses.md), a loop until a deadline | **Holds** for a price that comes after the deadline. It shows nothing for one that comes before it, whether that is noticed late or the restarted timers run past the deadline. |
| [1331](../bugs/1331-migration-moves-an-early-reply.md), a message ahead of an added question | **Holds.** The new program does the same with no migration. |
| [1123](../bugs/1123-rewound-run-keeps-its-copies.md), copies that are no longer wanted | **Holds** for one program in which a later message decides whether it reserves again. Two programs do not show it, since their bytecode tells them apart. |
| [1124](../bugs/1124-slow-vote-starves.md), a slow vote | **Falls.** A turn that lapses breaks the deadlock, and the rest is cost. It is 803 only for a vote that may take any time. |
| [97](../bugs/97-full-backlog-refuses-bystanders.md), a full backlog | **Holds** where a later answer decides the shard. Where the input does, a trial run before the start is accepted could tell. |
| [1084](../bugs/1084-reverse-proxy-repeats-a-once-call.md), a service's own proxy | **Holds.** Refusing methods would not even suffice, since a proxy can be set to repeat any. |
| [61](../bugs/61-dropped-voter-cannot-stand-in.md), a dropped voter with no token store | **Holds.** In both of its histories a majority is up on sound disks. |
| [1108](../bugs/1108-clean-stop-depends-on-its-holder.md), a clean stop with no token store | **Holds,** given that a node cannot tell a reboot from a start on another machine. It cannot, since a clone has the same ids. |
| [1045](../bugs/1045-later-prepare-gets-no-ending.md), a prepare from after the backup | **Holds** for a backup, with the three requests that a participant takes. For an archive it rests on a choice, that `restore` fences nobody. |
| [1047](../bugs/1047-acks-after-the-last-cut.md), acks after the last cut | **Holds** as a choice between two promises, which is all that it claims. |
| [1316](../bugs/1316-unstamped-request-undoes-a-later-one.md), a late request with no stamp | The same. Refusing such requests would cure it, and break the released manual's commands. |
| [1492](../bugs/1492-closing-port-loses-a-once-call.md), a once call in a listen queue | **Holds,** and so does the argument on [late keyed calls](../late-requests.md#no-rule-ends-it). |
| [1625](../bugs/1625-bound-tokens-are-borrowed.md), a token that is bound to an address | **Falls.** If the node that fetched the token also sends the once calls, both kinds of server accept them. That costs a hop. |
| The three [demands that exclude each other](either-or.md) | **Hold.** |

It also read the invariants of `LastMove` and `Rivals` beside those two classes, and found no history that breaks either.
