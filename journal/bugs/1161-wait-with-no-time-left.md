# 1161: A wait with no time left got the next question's reply

**Found by.** The simulation's dialogues, in seven of their first 110 seeds.

**How it showed.** `take(replies, Duration.between(now(), due))` came after `due`. The reply to the next question then rewound the workflow, and that wait took it. No other rewind was needed.

**Cause.** A timeout of zero made a `tryTake`, which claims that nothing is there at the commit.

**Fix.** Once a workflow has read the clock, such a wait gets a timer of 1 ms, as it did only after a rewind. The list of waits that were overdue in their first run is gone.

**Cost.** An append for each such wait.

**Test.** `HarmlessRewindsTest.aWaitWithNoTimeLeftDoesNotGetTheNextQuestionsReply`. No earlier program of the simulation worked a timeout out from the clock.
