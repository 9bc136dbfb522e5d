# 1521. One team's timers held up another's

**Who found it.** The author of the fix of [900](900-woken-crowd-stops-another-team.md), by reading.

**How it showed.** With 9,000 timers of one namespace due at once, another namespace's, due 100 ms later, ended as the 8,982nd.

**Cause.** A home fired its timers in the order of their deadlines, and stopped reading their index while 4,096 were in memory.

**Fix.** Each namespace has a line, and those with a timer due take turns (`TimerLines`). The index is always read on. A namespace that has no room is passed over, and is read again from there as its own timers fire.

**Test.** `WokenCrowdTest.aTimerOfAnotherNamespacePassesThem`. The simulation checks no fairness.

**Cost.** The keys of a crowd of over 4,096 timers are read twice.

## A first version

It passed a crowd as soon as that came within the horizon, and `SleepersTest` failed: 20,556 reads, where under 10,000 are allowed before the crowd is due.
The cursor now passes a crowd only once it is due. So a timer just behind one waits for that scan, but not for the crowd's timeouts.
