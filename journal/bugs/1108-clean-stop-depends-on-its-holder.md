# 1108. A clean stop can still be worse than a kill

## How it showed

**It is open.** It is what [898](898-token-and-holder-wait-for-each-other.md) leaves. Two of five are down, a third stops cleanly, its holder loses power, and all but one return. With its mark the third would make a proven majority. Seed 730101954 at `5ddb48be` is such a wait.

## Cause

A node cannot know at its stop whether a reboot follows. If too few are left to admit it, it gives up its mark for a token with one holder.

## A fix that is known

Leave the token with all who are up. A machine that still has its mark needs any one of them, and any other machine needs all, so two never both count. It was not built, since an eviction would then depend on two peers in place of one. It does nothing for three voters, where only one peer is up.

## Test

`EvictionsTest.withTwoOfFiveDownACleanStopSurvivesThePowerCutOfAnother` is expected to fail.
