# 3655. A start that was only held back gets 503

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** In a healthy and nearly idle cluster, 151 of 600 starts that a gate held back got 503, which says that their outcome is unknown. None had been accepted. Others waited for up to 9 s, where the manual says 5 s.

**Cause.** A start waits for up to 5 s at the door, and then for up to 4 s at its home. If that is another node, `OpenRequests.resendOverdue` sends the start again after 1 s and marks it as uncertain. `ClientRequest.refuseForOverload` then turns the home's refusal into a 503.

**Fix.** A start has one allowance of 5 s from its arrival. It tells its home which part of its timeout is not for waiting (`reserved_millis`), so the home keeps it only for what the door has left. One that comes later still gets the 50 ms that a home's queue is meant to have.

A refusal is certain when every copy of the request has been answered. Each resending sets a bit of its own in `Packet.copies`, and a response names all the copies that it answers. If a refusal crosses a later copy, the gateway waits for that copy's response. If an earlier copy is missing, or a link or a leader was lost, the outcome stays unknown. A home of the release before names no copies, so its refusal of a resent start is still 503. Transactions, posted answers and messages use the same rule.

**The options that lost.** All three were rejected on paper.

- The home says that it knows no such workflow. That proves nothing about a copy which is still on its way, and which is accepted after the client has had its 429.
- No resending while a start may be waiting. A lost start would then cost 6 s, and the failure detector treats such a request as a long poll.
- The home hands a start back to its door after half a second. The start would then really wait in one place, but lose its turn each time, and a slow network would still cause resendings.

So a start can still pass two queues. What its client sees is one wait.

**Test.** `HeldBackStartsTest` refuses 1,000 starts over a slow link, with none in doubt and none after 5.25 s. It also loses a first copy, and demands an unknown outcome.

**Cost.** Three bytes in each client's request and its response, and five in a start. A lane with waiting starts looks through them once in 25 ms.
