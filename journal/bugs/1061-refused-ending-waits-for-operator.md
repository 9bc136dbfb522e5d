# A refused ending was not sent again

Found by a review of the promises against each other.

## How it showed

The Javadoc says that a confirm or a release is sent until it is accepted. One 401 during a change of secrets, or one 404 from a proxy during a deploy, stopped it until an operator came. Its rows stayed locked meanwhile.

## Cause

Endings were treated as after-commit calls, whose service may refuse them. A service that has said yes may not.

## Fix

After any refusal but a 409 the ending is sent again, with backoff and under the retry budget. It is `failed` in between. Calling it `pending` was simpler, but then no alert would fire for one such ending at a busy service.

`onEnd` had the same words. At first only its Javadoc was corrected, and [later the code](1222-refused-on-end.md).

## Test

`PrepareEndingsTest.aRefusedEndingShowsAsFailedAndIsSentUntilItIsAccepted`.

The simulation's participants never refused an ending. They now answer 404 at times.

## Cost

A request about every 8 s for each ending that is refused for good, until it is discarded. One that an earlier release recorded still needs `fermata resend`.
