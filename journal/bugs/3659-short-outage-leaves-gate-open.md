# 3659. After a short outage of a service, accepted workflows time out for as long as a flood lasts (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** A bank had a limit of 32 and needed 2 s for a call, and clients offered 120 workflows a second with a timeout of 10 s. It answered 503 for 15 s. Of the 9,933 workflows that were accepted from 30 s after that, 9,901 timed out.

**Cause.** While the service counts as down, `HeldCalls` counts no calls, so the gate opens and the queue fills. `ServiceCalls.offerOldest` then sends calls that have almost no time left. They time out and free their places while the bank still works on them, so the pace seems high. `Delivery` also reports those timeouts as failures, so the service soon counts as down again. This comes from reading the code, and no fix has been tried.

**Test.** `FloodAfterAnOutageTest` has a case that is expected to fail. Its control, which passes, has no outage.
