# 58. A workflow that needed over 300 ms starved

## How it showed

The outside review found it.

Beside 20 small commits a second, a `takeAll` of 40,000 tuples had not ended after 60 s. A workflow that computed for half a second was paused as a runaway, when its lost tries added up.

## Cause

An exclusive turn always lapsed after 300 ms. A rewind that loaded the journal forgot the last conflict, so a long workflow might never earn a turn.
A workflow that only read, aborted or called never got a turn at all, and a turn was given up before the check that precedes a call.

## Fix

A worker asks for a turn of twice the time that its lost tries took, at first up to 30 s, and later up to four times the last one. So a turn also outlasts the tries that are lost on other busy shards.
After three failed checks in a row, a workflow queues for a turn as a refused attempt does. It keeps its turns until its check has passed, and gives all of them up before it waits.

That did not cure the `takeAll` on real nodes. Its request for a turn had 50,000 claims, which the leader judged again whenever a hold ended. That stalled
one leader after another, thirty in a minute. The request now has only a sample of each channel's tuples.

A shard lets a turn lapse after two minutes, in case its worker has died. From format 8, a worker renews a turn that must last longer.

## Test

`StarvationTest`, `LongTurnTest` and `ReservedPartTest`.

## Cost

Writers to a channel wait while a slow workflow has its turn there, and until the turn lapses or the workflow is resumed if its worker dies. A reservation has a new field (format 7).

## Review

A second reviewer ran up to four slow workflows at once, which counted and wrote four busy channels in different orders. Others slept, blocked, threw or were cancelled.
All that could end did, and none left a turn behind. A small put waited for up to 20 s of virtual time meanwhile. That was in one JVM, with no worker that died.

A third reviewer showed that the limit of two minutes still starved. Between far nodes, a workflow counted a busy channel and then made 3,000 reads. It had not ended after 40 minutes, and held up the channel's writers for
most of that time. With renewals it commits at its fifth try, and so does one with 9,000 reads. The price is that writers wait for that whole try, which took 160 s and 480 s. `LongTurnTest` failed before.

A fourth reviewer waited until a turn had lasted 135 s, and then killed or cut off either of two nodes, or cancelled the workflow. Writers went on within a second, or when the turn ended. Each workflow that was not cancelled committed, and so did a second slow one.
