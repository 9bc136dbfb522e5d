# 1642: After an upgrade, a yes to the old price bought at the new one

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** 5ddb48be rewound an order that had published its price. After the upgrade the buyer's yes to the first price committed the second. `upgrade --check` had listed nothing.

**Cause.** That release kept no trace of cut-off labels or progress, or of the calls' first order. Only a call or a timer that was left over raised a doubt.

**Fix.** A start says whether its workflow has always kept a transcript. One that has not, and was rewound, doubts its next reply, unless its program cannot report and it has made at most one call that may ask. The check lists it if it waits for a tuple or a message, or if its program has a mailbox. Listing all of them named workflows that never get a reply, so one that only later waits for a reply tuple is paused unannounced.

**Test.** `LateMessagesTest.soIsOneThatLacksNothingOfWhichATraceIsLeft`.

**Cost.** Three bytes in each start. One waiver for each such workflow that gets another reply, also if its rewind was harmless. A reply that the old release has already given to a wait stays there.
