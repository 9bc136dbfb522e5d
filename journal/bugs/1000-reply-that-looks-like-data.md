# 1000: A reply that looks like data can change its question (fixed)

**Found by.** The model of the [transcript](../transcript.md), in 76 of 3,102 changed programs.

**How it showed.** A rewind added a question before a take whose pattern does not name the workflow. The new question got the old reply.

**Cause.** Such a take looks like one of stock or of a job.

**Fixes that failed.** Three were built, each narrower than the last, and all were taken out.

1. Any tuple that a match had to wait for after an output was a reply. That paused every dossier of the simulation, which reads a common gate after a changed label.
2. Only takes counted. That caused [1162](1162-awaited-stock.md), and paused about 30 existing test cases, whose programs take a gate's or a watcher's tuple after a changed call.
3. Such a tuple bound no later run, but only a run with the same outputs got it. Gates that follow a changed question still paused.

None covered a reply that is there before its wait begins. Shards now know when a tuple came, so one that is younger than the question could count. But so is every balance and restocked item.
To the interpreter "ask, and take the reply" is "get a quote, and take stock". The API would have to say which channels hold replies.

**Why no fix spares the gates.** Take a program that reads a price, posts it in a question, and takes a tuple from `x/ann`. A client puts that tuple after the question, and then the price changes.
If the tuple says "yes, at that price", the second run must not have it. If it says "the goods are in", the second run must have it, with no operator.
Both have the same bytecode, requests, tuples and times, up to names. So any rule does the same to both: it gives the wrong answer, or it pauses the backorder.

A rule that pauses is possible. To miss no reply it must count every tuple that is younger than a changed output, whether or not the match had to wait, and that includes each balance and each restocked item.
A fourth attempt built it for matches that wait. A start kept the position that it fetches anyway, and any younger tuple reached a wait only after the outputs that the outside had heard.
That passed this bug's test. But about 20 existing cases failed, most of them in `RuleTest` and paused at a gate, and it paused the simulation's dossiers and an improvisation.
It was left out because no time remained to judge each of those pauses and replace those tests, and not because it was shown to be wrong.
A second model found the argument sound, and that it does not excuse the bug: where two histories look the same, a pause is right.

**Fix.** Any tuple that is put after the workflow has said something is a reply, unless the program declares its channel with `asStock()`. Nothing is guessed from the workflow's id. [The model](../judging-rewinds.md) has 378 stolen replies with the guess, and none without it.

**Test.** `AmbiguousRepliesTest.aReplyWhosePatternDoesNotNameTheWorkflowKeepsItsQuestion`. The simulation's dialogues now change their questions on such a channel too.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
