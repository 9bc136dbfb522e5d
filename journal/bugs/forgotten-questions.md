# A forgotten question is asked under its old key

**Fixed**, but for one case below.

## How it showed

Rewinds had cut off enough for the oldest questions to be evicted, and a later run asked one of them again.

1. It got another answer, and the hour's sleep that followed was over at once.
2. It had been cancelled with a notice, and its service got the same `Idempotency-Key` again.

## Cause

A past held only the key and the kind of an answer, as if a key had one answer for ever. And the home looked for a notice only if it still had the call.

## Fix

A past also holds what a question's answer says. The home answers a new question as withdrawn if it has a notice for that key, and the worker then takes the next key.

Never evicting a call that was given up would be simpler, but a workflow that starves would grow without bound.

## Left

A service without `onCancel` learns of a cancellation only by a 410 for its late reply. That is forgotten with the question, so the key can come again, and the question may then wait until its timeout.
It takes over 30,000 cut-off entries.

## Cost

One hash of each answer to a question.

## Tests

`RewoundLimitsTest.aForgottenQuestion…`, two cases.
