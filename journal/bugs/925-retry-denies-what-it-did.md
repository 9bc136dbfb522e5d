# After a lost response, a retry denied what it had done

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** The workflow committed before the repeat, and the command said "Retried 0", or "Resumed 0". Conversely, a resume of a running workflow said "Resumed 1."

**Cause.** The commands inferred their effect from the present status.

**Fix.** The answer to a pause, a resume or a retry has `tookEffect`. The home keeps that with the request's stamp, so a repeat gets the same.

**Tests.** `EffectsOfRequestsTest` and `RepairCommandsTest`. The simulation runs no commands.

**Cost.** One more component in the client's `Status`.
