# A standby joined two archives, and lost the commits between them

## How it showed

A cluster stopped its archive and began another, as it must to change its bucket or its key. Its standby followed the new URL with no complaint.
Once promoted, it had an early commit and a late one, and lacked the one between. Found by reading, before any release had the archive.

## Cause

A shard's bookmark named its cut by number alone, and each archive counts from 1. So the log of the new archive's cut n + 1 was replayed on the state of the old one's cut n.
Until the new archive had n cuts, the standby loaded nothing, and said that it was up to date.

## Fix

A bookmark also has its cut's position. The log continues it only if this archive's cut of that number has that position, and otherwise an image replaces the shard.
Positions also say which of two cuts is later. A random id for each archive would not, so a follower left on the old URL would have led the standby back.

## Test

`StandbyTest.oneThatFollowsItsClusterToANewArchiveMissesNothing`, whose two cases failed before.

## Cost

Some 20 bytes in each piece.
