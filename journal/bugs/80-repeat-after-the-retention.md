# 80. A repeat after the retention commits again

## How it showed

**It is open.** The manual stated it as a limit, and then as an assumption.

## Cause

An id is forgotten with its outcome, and [then looks new](../limits/T14-ids-after-the-retention.md).

## A fix that is known

Keep a short hash of every id for good, which grows without a bound. Or have ids carry a stamp from the cluster, and refuse one that is older than the retention, which changes every client. Neither was tried.

## Test

`AssumptionsTest.aClientsRepeatCommitsNothingHoweverLateItComes` is expected to fail.
