# 3657. A service that starts a workflow, and the calls to it, wait for each other (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** A bank with a limit of 4 started a workflow of its caller's type before it responded. Once calls had queued up, the bank's own starts were held back. In two runs, 50 of 63 and 73 of 73 accepted workflows timed out.

**Cause.** `StartGate.gapMillis` shuts the gate for as long as no call leaves, and no call can leave until the bank's start has passed that gate. This comes from reading the code, and no fix has been tried.

**Test.** `StartsByAServiceTest` has a case that is expected to fail. Its control, which passes, lets the bank start another type.
