# 3659. After a short outage of a service, accepted workflows timed out for as long as a flood lasted

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** A bank had a limit of 32 and needed 2 s for a call, and clients offered 120 workflows a second with a timeout of 10 s. It answered 503 for 15 s. Of the 9,933 workflows that were accepted from 30 s after that, 9,901 timed out.

**Cause.** While the service counts as down, its queue holds no start back, and fills with calls of every age. `ServiceCalls.offerOldest` then sent calls that had almost no time left. They timed out and freed their places while the bank still worked on them. So calls left far above the limit, the gate took that for the service's pace, and the timeouts marked the service as down again.

**Fix.** A service with a rate, a limit or pull workers is not sent a call that has used half of its timeout and has less than twice the usual time of a request left. That call times out in the queue, and counts neither as sent nor as a failure. The scan's lower bound moves past it, so it is not read again at each dispatch.

**Test.** `FloodAfterAnOutageTest`, whose mark is gone.

**Cost.** The workflow of each such call is looked up before the call is offered. Its claim would have loaded it a moment later. A service whose operations take very different times has one usual time, so a quick call can be given up in the second half of its timeout although it would have been answered.

**What we did not do.** The review also proposed to keep the gate shut while the service is down. Then one dead supplier of twenty, which a purchase can do without, would stop all purchases. It also proposed not to blame such timeouts on the service. A call that is sent now has had a fair time, so that rule was not needed.
