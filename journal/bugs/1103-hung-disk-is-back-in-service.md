# 1103. A node whose disk hung was taken back as well

## How it showed

A model that wrote none of the code saw it in the log of [894](894-hung-disk-is-never-replaced.md), four times in 130 s.

## Cause

Idle nodes report no syncs. With fewer than three values nobody is an outlier.

## Fix

A node that was set aside for its syncs is then compared with what was usual at its verdict.

## Test

`OutlierDetectorTest.aDiskThatHangsIsNotTakenBackWhileTheOthersAreIdle`.

## Why the simulation missed it

It does not check verdicts on slow nodes.

## Cost

None.
