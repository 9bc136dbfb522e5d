# 948: `upgrade --check` passed workflows that were then paused at a reply

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** The check said that ten of ten would go on, and four were paused. Two of those had repeated their sleep in full.

**Cause.** The check asked only about deeds. And the timers that the old release had cut off were counted, but only a timer with a listener counted them down.

**Fix.** The check lists a rewound workflow that lacks a call or a timer. It cannot know whether a reply will ever come, so it lists some that go on. A cut-off timer is made good by its own restart.

**Test.** `LateMessagesTest.theCheckOfAnUpgradeListsIt` and `itGoesOnOnceItHasRepeatedItsSleep`. The simulation runs only one release.
