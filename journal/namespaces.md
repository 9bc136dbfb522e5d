# Namespaces

Any token that could submit could take any team's escrow and cancel its workflows, and left no audit line. The work is shallow and wide: one missed route is a leak.
So each choice below went by one question: what happens where somebody forgets it?

## Where the namespace is kept

| Option | If one place forgets it | Chosen |
| --- | --- | --- |
| A field beside each name, in every message and table | Two namespaces share that table | No |
| Local names, qualified at each lookup by the workflow's id | The lookup finds `default`'s program or service | No |
| Local names in the interpreter, translated at its boundary | A claim or a delta lands in `default`. Claims cross it both ways. | No |
| A prefix, added where a name enters | The prefix shows in a text | Yes |

Only the last was built. The others lost on reading the code, and have no numbers.

Names enter in four places: `Tenant` for routes, `RecentChannels` and `CallBuilder` for programs, `Transaction`, and a trigger's `Session`. `ArchitectureTest` keeps routes from
going round `Tenant`, and a `Route` cannot be made without a scope. The prefix is enclosed in U+000E and U+000F. They sort before every id, so `default`'s lists skip all others with one seek.
U+001E and U+001F were the first idea, but Java's `strip()` takes them for white space. The hash of an id leaves the prefix out, so clients find homes as before.

Users' data is never searched for prefixes. Only problem documents and log lines are, each in one place.

## Where it departs from the first design

- **Triggers keep their tuples in their own namespace.** In one shared channel they would need transactions that cross walls, and that channel would have to be closed to old tokens.
  The price is a `Directory`: one more read a second, and one for each namespace that has ever had a trigger.
- **A namespace may have an admin**, who sets addresses. The reason against it was that credentials go by URL, so the file of credentials now names its namespaces.
- **Nodes do not scan for old names that look like a prefix.** `upgrade --check` [does](bugs/old-keys-read-as-namespaces.md).
- **Teams have an audit file of their own**, or a flood of cancels would rotate the admins' records away.
- **A node allows by its view only while it has the view's lease.** Fetching only before a refusal would let a node that was cut off obey a revoked grant.

## The races

| Race | Test |
| --- | --- |
| An old node and a new token | `TokensTest`, against a copy of the old check |
| A revocation and a commit | `GrantRacesTest`, `GrantsTest` |
| A node that lacks a grant, or a revocation | `GrantRacesTest` |
| Another's cursor, and a long poll | `NamespacesIT`, `GrantRacesTest` |
| Children and triggers' runs | `GrantsTest`, `GrantRacesTest`, `NamespacesIT` |

The simulation has no namespaces.

## What the test with equal names found

Both were missed in a reading of every use of a name.

1. A list's cursor must have no prefix, so a place is a local id. A page removes the places of unsaved workflows before it considers them again, and so another namespace's `po` removed ours.
2. A ticket's request is JSON that inspections show, and it had the stored name.

## Cost

Counted from the code, and not measured. In `default` there is no new message, command or write for a workflow. A name costs one look at its first character wherever it passes.
A request allocates a `Tenant` and a callback, and a run a `Wall` and an array of eight: some 300 bytes a purchase. A checkpoint has one more reference for each `Channel` that it holds.
A request that crosses costs a lookup for each channel name, and a turn of the loop.

`experiments/namespaces/drive` follows the manual on three real nodes, through a split, a failover, a backup and a restore, and then times single transactions on the restored cluster, which has no TLS.
It ran once, on four cores that a build was using too, so only the comparison means anything. The medians, of 150 each in turn:

| Grants, each to another namespace | In `default` | In a namespace | On a granted channel |
| --- | --- | --- | --- |
| 1 | 7.6 ms | 7.8 ms | 7.7 ms |
| 1,001 | 7.2 ms | 7.1 ms | 7.0 ms |

One from each of the 1,000 namespaces took 7.3 ms. With 20 grants at once, the first hundred took 192 ms each and the last 193. Many namespaces with programs or triggers of their own were not timed.

## Two leaks that a second reader found

Letting a namespace's admin set addresses was wrong: one team gave its service the URL of another's, which asked for no credentials, and read the answer. Now only the cluster's admin sets them.
And a cancel of a committed workflow wrote its result to the audit log. Now only routes under `/v1/admin` record theirs. `NamespacesIT` has both.
