# 832. A schedule runs the times of its pause after a resume on a slow clock

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

With one node 30 s behind, a resume through that node started the pause's last times.

## Cause

A change was dated by the node that was asked, while the controller goes by the agreed clock.

## Fix

Definitions, changes, pauses and resumes of a schedule read the agreed clock. They wait for up to a second for all voters, since the first majority may include the slow one.

## Test

`StartOnceTest.theTimesOfAPauseDoNotRunThoughANodeWithASlowClockResumesIt`.

## Why the simulation missed it

It never paused its schedule. [A story](../stories.md) now catches it, planted as `change-dated-by-one-clock`.

## Cost

Creating a trigger, or changing a schedule, needs a majority of the control group, and takes a second more while a voter is down.
