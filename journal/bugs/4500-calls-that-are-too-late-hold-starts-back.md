# 4500. Calls that would never be sent held starts back

**Found by** `TroublesTest`, for a flood beside a dead shard, once the pacer had met the other changes of its release. It was in no release.

**How it showed.** Two starts were refused 11 and 12 s after the troubles had ended, at 60% of the service's capacity.

**Cause.** When the shard returned, 61 workflows called a limited service at once. About half of the calls waited until it was too late to send them, and were passed over until they timed out.
They still counted as a queue from which nothing left, so the measured time of a call rose from 84 to 132 ms. And their starts stayed in the debt. A trace showed an empty queue, an idle service and a debt of 5.8 s, with the gate shut for two more seconds.

**Fix.** A call that is passed over no longer counts as waiting for a turn, and its start is taken out of the debt.

**Test.** That case of `TroublesTest`, unchanged. Its last refusal was of a start at 25.0 s, and is now of one at 16.8 s. The troubles end at 13 s. 244 starts are accepted in place of 228, and 34 time out as before.

**Cost.** A home keeps the ids of the calls that it has passed over, until they time out.
