# 893. With one of five down, a stop and start of the other four never served again

## How it showed

A model that wrote none of the code found it on real nodes. The four got SIGTERM one after another, as for an upgrade. Two of them then waited for a holder that was up.

## Cause

Each left its stop token with the next. `DurableLog.prove` dropped the held tokens whenever a replica became proven, also by its own token. So a chain broke after one link, and the holder said nothing.

## Fix

A replica that redeems its own token keeps the others (`proveByToken`). It spends none after its stop, and only one start can redeem, so each is still spent once. Trust and admission drop them as before. A holder now says when it lacks a token or must first redeem its own, and the status repeats that.

## Test

`SoundMajorityTest.fourOfFiveStopInTurnAndStartAgain`, `aHolderThatRedeemsItsOwnTokenStillHasThoseOfOthers` and `butNotIfItIsOnlyTrusted`. [The model](../sound-majorities.md#evidence) has the new rule.

## Why the simulation missed it

The replication walks demanded progress only once every node was back, and then a unanimous vote ends any wait. `MajorityWalk` now keeps a minority away.

## Cost

Two new kinds of message.
