# Deployed JARs are never removed

**Open.** It loses nothing and gives no wrong answer. Each distinct JAR that was ever deployed stays on up to three shards, and so in every backup.
Tidewell's has 28 KiB, and the limit is 32 MiB. Ten deploys a day of a 5 MiB JAR come to 18 GiB a year on each of those shards' replicas.

`DeployTest.aJarThatWasReplacedAndNeverRanIsRemoved` shows it, as known bug 240.

## What was done

A JAR was stored before its deploy was checked, so refused ones stayed too. It is now stored only once it has passed.

## Why the rest is not a small change

A JAR may be the only copy of code that a parked workflow needs, so a wrong removal loses data. These refer to one:

- the view's types, and every running workflow;
- ended workflows until their journals are purged, for `show` and `replay`;
- children that a commit has promised, which pass from one shard to another;
- a start, a migration or a commit's children that a frozen node chose from an old view, and sends at any later time;
- a deploy of the same bytes that has uploaded them, or skipped chunks that were there, and has not yet reached the view.

A scan of the homes followed by a delete misses the last three, and a grace period only makes that rare.

## A design that would be safe

1. Each start, migration and ending with children carries the version of the view that chose its program. A home logs a floor, and refuses lower ones.
   The sender then chooses again.
2. The control group marks the JARs that no type names. Every home raises its floor above that view, and then reports which of them it refers to, twice,
   so that a child on its way is seen at one end.
3. Chunks carry the version of the view that their deploy began in, and a removal deletes only those from before the mark. A deploy of a marked JAR clears the mark, and uploads again.

The first step touches every path that starts a workflow, so it belongs with a change that reworks those anyway.
