# The console showed an effect on a granted channel as one on the workflow's own

Found by a model that wrote none of the code, in Chromium.

## How it showed

The link of a put on the warehouse's `stock` said "No tuple matches".

## Cause

Effects, reservations, `starving` and `malformed` gave a channel's name without its namespace. The fix for the hottest channels had not looked further.

## Fix

Each has a `namespace` if that is another's. The console links there, and `fermata show` names it.

## Test

`TwoTeamsIT.soIsAGrantedChannelThatAWorkflowHasChanged`. The simulation has no browser.

## Cost

None.
