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
