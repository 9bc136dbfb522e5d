# Calls hung for two hours after their service's machine had lost power

## How it showed

A tester of the connectors cut the power of a machine during four keyed calls over HTTP/1.1. It was back after 3 s, but they were not sent again, and with `--limit` they held up all others.

## Cause

Their requests had been acknowledged, so only TCP's keepalive could notice, and it began after the system's two hours.

## Fix

Such a connection is probed every 15 s, and closed after seven probes without a reply. A machine that is back resets it at the next probe.
`SendTimeout` lifts its 10 s once all is acknowledged. Otherwise a single lost probe would lose a once call.

## Test

`SilentServicesTest.aForgottenConnectionIsNoticedAndOneThatWasCutForAWhileGoesOn`, which failed before the fix.

## Cost

A cut of over two minutes now loses a once call that waits for its response. Without Linux's epoll, the probes come only as often as the system has set them.
