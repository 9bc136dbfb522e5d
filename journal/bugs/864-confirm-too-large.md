# The starter said yes, and refused the confirm as too large

Found by a model that wrote none of the code.

## How it showed

With `max-request-size` lowered, a request within 24 bytes of it committed, and its confirm got 413. So did the release of every prepare that was itself too large.

## Cause

An ending wraps its request, and the limit came before the check that its body is unused.

## Fix

The body of an ending is discarded as it is read.

## Test

`ParticipantIT.anEndingIsNeverTooLarge`.

The simulation has no Spring and no PostgreSQL.

## Cost

None. A proxy's limit has the same edge, and there the ending now [goes on by itself](1061-refused-ending-waits-for-operator.md) once that is raised.
