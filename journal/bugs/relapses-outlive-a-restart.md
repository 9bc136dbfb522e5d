# A restart did not always forget a node's relapses

## How it showed

In the independent check, a node that had led the control group was killed and restarted. It was set aside for its cold start, and then stayed
unready for 47 s. The guide says that the wait is 5 s again after a restart.

## Cause

Only the control leader's memory said which process had the relapses. A leader that was elected during the restart saw no change of process.

## Fix

The view now says which process had them.

## Test

`OutlierDetectorTest.soDoesARestartThatOnlyTheNextLeaderSees`.

## Cost

One more field in the view (format 7).

## Review

Read only: a second reviewer saw no fault in the change, and ran nothing aimed at it.

A third reviewer made a node relapse four times in virtual time, until its return took 43 s. It was then restarted together with the control leader, or with all nodes, or wiped while that leader was cut off. Its next return took 8 to 11 s, about as its first did.
