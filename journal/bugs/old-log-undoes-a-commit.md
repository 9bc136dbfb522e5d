# An earlier release's log could undo a confirmed commit

Found by reading the call table's changes against the claim that old commands keep their decisions. It never reached a release.

## How it showed

On three real nodes of each release, a workflow was rewound and committed just before the manual's steps. After the upgrade its tuple was there, and its status was `running` again.
On c80dc072 it had given a once call a longer timeout, and on ed741bd2 it had wanted a cancelled timer again. A workflow with the same timeout in both runs stayed committed.

## Cause

A stop does not flush, so the new build applies the last half minute of each log. The rule of rewinds changed what an append means that asks for a known call again:

| The append asks for | Then | Under the rule |
| --- | --- | --- |
| A cancelled timer, without `reopen` (ed741bd2) | It keeps its deadline | Ignored |
| Another timeout for an open call (c80dc072) | Counted from the call's start | Counted from now |
| A longer one for a call that has timed out (c80dc072) | The rest of it, or `LOST`. An accepted once call takes its reply | All of it if the call is keyed, and otherwise ignored |

The next append names the answers that its worker has seen. One differed, so the home refused it, and every later one.
The fixtures apply whole logs, but none has such a rewind.

## Fix

`AppendConverter` applies those intents as their release did. An old append is known by having no wall time. A timeout says again whether the service had accepted the call.

| Option | Why not |
| --- | --- |
| Tell operators to wait a minute before the stop | A node that was killed or down still has such a log, and can lead. |
| Accept an old append whatever it has seen | Some were rightly refused, and the log does not say which. |

## Test

`OldAppendsTest`. Its first six cases pass on c80dc072's own classes, and failed before the fix. Both real upgrades now keep the commit.

As a search, c80dc072's home was made to write down its store, commands and responses during six of its test classes and a short simulation, and today's home applied the 64,000 commands.
Thirteen responses differed before the fix, besides notices, which have a key of their own now. One still did after its first version: a call that was wanted again waited out its `Retry-After`. That is the seventh case. None differs now.

## Cost

90 lines that go when those releases' folders no longer open in place.

## The limit on answers

That limit is another rule that has changed: it is higher for a rewound workflow, and memos no longer count. An answer that the log's last seconds had refused was recorded,
and the abort that followed was undone. It was found by reading, and the last two cases of `OldAppendsTest` then showed it.

An answer's command does not say which release logged it. But its workflow does, until it is converted, and the conversion is a command too. So `OldAnswerLimit` holds for just as long.
Taking an old append's word for a refusal would have been shorter, but the bytes that were wrongly recorded before it could have had a later answer refused.
