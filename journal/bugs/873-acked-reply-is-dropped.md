# A posted reply got 200 and was thrown away

**Found by** a model that wrote none of the code, by reading, and then on real nodes.

**How it showed.** A gateway gave 504 to every attempt at a call whose service had the job. The workflow paused as `failed`. The service posted its answer, and got `200 {"repeat": true}`.
`fermata retry` took the 504 back, the service said 202 to the known key and posted nothing more, and the workflow waited for ever.

**Cause.** The call table took any recorded failure for the service's own first answer, and so any post for a repeat. A failure in a response may be a proxy's.

**Fix.** A post that differs from such a failure is never a repeat.

- If the attempts are used up, and the workflow is paused as `failed` or has not acted on the failure, the post takes the failure's place, by the rewind that a retry makes. The pause stays until an operator ends it.
- Otherwise it gets 410. That covers a once call with a 504 too, which had the same false 200. A retry after a 410 follows the rule for calls that were given up.

| Option | Why not |
| --- | --- |
| Keep the post beside the failure, for a retry to use | The 200 would be false if nobody retries. |
| Always 410 | True, but it throws away the one answer that the operator needs. |
| 503 until the retry | Services give up long before operators wake. |

**Tests.** The last five of `RetryByHandTest`. The simulation's services never post after a failed attempt, which is why it missed this.

**Cost.** One flag in the command, so that old log entries apply as they did, and one in the stored call.
