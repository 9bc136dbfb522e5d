# 920. A resume sends an expired deed that its pause never named

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

Two branches' keys expired in one outage. The operator answered the named call by hand and resumed, and the other was sent.

## Cause

A resume sent every withheld deed with the pause's reason.

## Fix

The pause stores its call, and a resume sends that alone. The next deed gets a pause of its own. A resume in an earlier release's log applies as it did.

## Test

`IdempotencyKeysTest.aResumeSendsOnlyTheExpiredDeedThatItsPauseHasNamed`.

## Why the simulation missed it

Its operator resumes without reading the pause.

## Cost

One pause for each deed. A pause from before the upgrade names no call, so it needs a second resume.
