# A claim got a call after its token was revoked

## How it showed

An outside review of namespaces and tokens found it. A claim that was open got a call that was made 4 s after the revocation, with its reply token.

## Cause

A token was checked only when its request began, and a claim can wait for a minute.

## Fix

It is checked again before the calls are leased. If it is no longer valid they are given back, and the claim gets 503. Its repeat gets 401.

## Test

`SecurityIT.aClaimThatIsOpenGetsNoCallOnceItsTokenIsRevoked`.

## Cost

A second check of the token for each claim on a secured cluster.
