# The manual's words

## The problem

A review of release 0.5 by a model that had not written it found that only the tutorial and half of the README could be understood at first reading.
The other pages used words of their own ("One that owes a deed gets tuples before answers"), left out their nouns, and listed exceptions before the rule. No page linked to a glossary, and several words had two or three meanings.

## What was chosen

Each page for developers was written again, in this order: what it is for, an example, the rule, and then the exceptions. [The glossary](../docs/glossary.md) has one heading for each term. Errors, pauses, help texts and the public Javadoc use the same words.

| Before | Now | Why, and what lost |
| --- | --- | --- |
| deed, question | call with side effects, read-only call | "Read-only" is not exact, since an authorization that expires by itself qualifies. "Harmless call" is exact, but nobody would search for it. The definition says "harmless to make again or to leave unused". |
| once call, keyed call | at-most-once call, idempotent call | These are the field's words. |
| owed deed | missing call | "A call that was not repeated" suggests that it should be sent again, which is the opposite of what happens. |
| retry, of a workflow | rerun | Calls are retried too, and `fermata retry` does that. One paragraph needed both meanings. |
| reply, in three meanings | reply, posted answer, response | "Reply" stays for the one meaning that decides a pause. `flow.reply` and `/v1/replies` are public names, and so still differ from the prose. |
| report, in two meanings | report; progress and labels | |
| what a workflow "says" | its outputs | |
| claim, hold, cut, stamp | read condition, prepared lock, recovery point, fencing token | "Claim" stays for pull workers, whose route has that name. JSON fields and metrics keep the old words, and the glossary names them. |
| rewind, home, lane, position | The same, defined | Errors, flags and metrics use them. |

The corner cases of rewinds moved to a reference page, and those of migrations and of HTTP to the ends of their pages. One reference page for all fine print lost, since a reader who has just been refused a migration is already on the page about migrations.

## What it cost

The 21 pages grew from about 37,400 to about 44,200 words, counting the new reference page and not the glossary. The aim had been to hold their length by cutting repetition, but there was little: the old pages were short because they left out nouns and reasons.

The code still has the old words in its class names and comments, such as `DeedHistory` and `Ledger.owed`. Renaming those in the last hours of a round, beside other work in the same files, was not worth the conflicts.

## How it was checked

- The examples were carried over by a script, so the tests that compile or run them see the same text. One comment changed, and one quoted pause follows its new wording.
- A script listed each name in backticks and each number that an old page had and its new page lacked. That finds a lost flag or limit, but not a lost condition.
- Obscure sentences were looked up in the code and in this journal, not paraphrased. For example, "a pause that the cluster has made" is every reason but the three in `Stopwatch.CHOSEN_PAUSES`.
- Two contradictions were removed. The page on labels said that a migration may change them freely, while the code refuses a change before a reply. The promises said that every release's data opens in every later one, while the folders of 0.1 do not.
- No fresh reader has been examined on the new pages as part of this rewrite.

## A first reader's test

The reader was a model that had seen only the manual: the README, the pages under `docs/`, and what the documented commands print or generate.
It read the pages that the README pointed to, answered 20 questions, and then wrote a workflow of its own. The verdicts are the model's own judgement.

### The questions

It answered 12 at first reading, stumbled on 7, and found no answer to 1.

| | Question | Answer | Page | Verdict |
| --- | --- | --- | --- | --- |
| 1 | Two workflows take the last seat. What happens to the loser, and to its mail? | It is rewound, finds no seat and aborts. The mail stays sent, and is not sent again. Had it found another seat, a mail that named the first would have paused it. | README, rewinds | Stumbled on "It may always abort", which did not say what becomes of the mail. |
| 2 | Which operation shows a price and a budget, and when? | `peek` at both before asking. After the last reply, `tryRead` the approved price, and `take` the budget and put back the rest. | rewinds | Stumbled on "would cause trouble", which did not name the trouble. |
| 3 | What are the choices at a `conflict`, and what does each commit? | `--accept` commits the new values with the old replies. `--waive` reruns, and commits what the rerun does. A plain `resume` goes on if the old tuple is back. `cancel` commits nothing. A missing call and a reply in doubt have no `--accept`. | repairing-workflows | Stumbled on "Reply tuples and posted answers still count, so take such tuples away first". A posted answer cannot be taken away, and the row did not say what is committed. |
| 4 | How is a payment never charged twice, and what if the connection breaks? | By default it is sent at most once, and fails as `LOST`, so the bank may have acted. With `keyed()` it is sent again under the same key, and `keyedBy` extends that across workflows. Authorize during the workflow, capture after the commit, and write no retry loop. | calling-services | First reading |
| 5 | How does a supplier answer after two days? | It responds with 202, and later posts to `/v1/replies/TOKEN`. | calling-services | First reading |
| 6 | How is stock kept for an hour, and cut from 10 to 4? | `flow.reserve(stock, 10, Duration.ofHours(1))`, and then `flow.resize(reserved, 4)`. | reservations | Stumbled on "`resize` keeps the deadline. If the deadline has passed, …, so call `renew` first", since the example above it calls `renew` second. |
| 7 | How do later fixes reach workflows that have sent a mail with a typo? | Keep both texts behind `flow.patched`, deploy, and `migrate --all`. | repairing-workflows | First reading |
| 8 | How does a program get 5% of new workflows, and how do I go back? | `deploy --ramp 5%`. To go back, deploy the old JAR without `--ramp`, and migrate the workflows that got the new one. | repairing-workflows | First reading |
| 9 | How do I list a buyer's 50 newest orders, and find one by its reference? | A read with the buyer's key, `"order": "-placed"` and a limit of 50. A read with no key and a `match`. | ordered-reads | First reading |
| 10 | How does a Python service without a port do a step, and with which token? | Deploy with `--service NAME=pull`, and run `client.worker(service)` with an access token of the role `work` that names the service. | pull-workers, typescript-and-python | First reading |
| 11 | What must a client do after its start has timed out? | Send the same request with the same id, to any node. | java-client | First reading |
| 12 | What does 429 mean? | The cluster has refused new work in order to finish what it has accepted. Repeat the request after its `Retry-After`. | failures, sizing | First reading |
| 13 | How do I add a `long` to a stored record? | Mark it `@Omittable`, and old tuples give 0. Without that, the deploy is refused. | values | First reading |
| 14 | How many nodes survive one failure, and what survives a power cut unattended? | Three. A token store off the nodes' disks, and nodes that start at boot. All replicas must come back. | sizing, setting-up, failures | Stumbled on "Before you begin, you need", which did not say how many machines. |
| 15 | How do I restart all nodes under load? | One at a time, with SIGTERM. The next may go when `/health/settled` answers 200. | upgrades | First reading |
| 16 | How do I upgrade from 0.5, and can I go back? | Take and check a backup, make the cluster read-only, stop all nodes, start the new release, and undo read-only. The only way back is the backup. | upgrades | Stumbled on "this release", which had no number, and on "from release 0.6 to any later one" beside "Do not skip a release". |
| 17 | How do a backup, an archive and a standby differ, and what does a standby cost? | A backup is one file of one moment. An archive is kept up to date. A standby is an archive that every response and call waits for, so it loses nothing that was seen. It costs a write and a read of the store for each ack, and the whole cluster waits while the store or one shard is down. | backup, archive | Stumbled on "An archive is either a backup or a standby", just after "A backup is one file". |
| 18 | Why are workflows paused after a restore? | The old cluster may already have made their next call with side effects. Find out, and cancel or resume each. `--last-state` avoids the pause if the old cluster did nothing more. | backup | First reading |
| 19 | How do I test a wait of three days? | `cluster.skip(Duration.ofDays(3))` in the test kit. | writing-workflows | First reading |
| 20 | When should I choose something else? | The reader could only guess from the main limits. | README | Not found. The README has since gained two sentences that answer it. |

### A workflow from the manual alone

The task was an order that asks an approver about a price, never buys at a price that was not approved, and asks again with no operator if the price changes.
The reader's workflow peeks at the price, mails it, and waits for a message that names the same amount. It then peeks at and reads `where(Price::cents, cents)`, and loops if that is gone.
Its five tests cover a plain approval, a changed price with a failover, a price that changes back, unrelated changes, and an expiry, all under `changingEachMatch`. Everything was written before anything was run.

**The first try did not compile.** The workflow did, but the test had guessed `import dev.fermata.testkit.*`, since the manual named no package, and the kit's `Sent` clashed with the reader's record of that name.
With that one import changed, all five tests passed. The same JAR on three local nodes asked again after 900 became 950, and committed 950.

Two things had to be invented. The manual showed no way for a test to change a tuple, so a second workflow does it. And the manual's `exactly(price)` would have asked again when only a description changed.

### What further runs showed

The reader tried its doubts in the test kit before it changed the pages:

- A workflow reads 900, gets a posted approval whose request names no price, and is paused because the price is now 90,000. Both `--accept` and `--waive` commit 90,000, and neither asks again.
- If the request does name the price, `--waive` leads to a second pause for the missing call. A second `--waive` asks about 90,000.
- The recipe in `rewinds.md` can still be paused. The price went from 900 to 950 after the `tryRead`, while the workflow waited for its budget, so the rerun's `tryRead` found nothing and it asked about 950.
  The price then went back to 900 before that approval, and the workflow was paused as `conflict`, with nothing committed. The page had promised workflows that "never need" an operator. The reader's own workflow has the same gap, but no wait in it.
- The loser of the last seat aborts with no pause, and its mail has been sent once.

### The fixes

| Page | Change |
| --- | --- |
| rewinds | Says what an abort means for a mail that was sent, names the "trouble" as a pause, admits the pause that remains, and says when to use `where` in place of `exactly`. |
| repairing-workflows | Says what `--waive` commits, and that it does not always ask the approver again. |
| reservations | Says when `renew` must come before `resize`. |
| setting-up | Says how many machines are needed. |
| upgrades | Names the release, and has a table of the two procedures and their ways back. |
| archive | Tells a backup file from an archive that is a backup. |
| writing-workflows | Gives the test kit's import, and a way to change a tuple in a test. |
