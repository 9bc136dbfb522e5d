# 2050. Workflows that a sudden flood's first seconds let in time out

**How it showed.** Seed 3000000002013, one of 20 new seeds of `PostedFlood`. A purchase that was accepted 1.2 s into the flood aborts, since its calls time out after 4 s while 391 answers wait for one of the service's connections. No data is lost, and the abort is reported truly.

**Likely cause.** The homes let starts in at about eight times their later pace for the first 1.5 s. The [pace](../owed-answers.md#in-the-simulation) begins only once late answers show the queue, and this pool is so slow that the queue is longer than the timeout by then. We did not confirm that.

**Fix.** The likely cause was right in part: the old detector needed two rounds of 16 posts, which at ten starts a second is long. `AnswerDelay` needs a run of eight late answers. On this seed the ages now peak at 1.3 s, against a timeout of 4 s. [One pacer](../one-pacer.md) has the options, the wrong guesses and the costs.

**Test.** `SuddenFloodTest`, whose mark is gone.
