# A retry by hand

## The problem

A service was down for 25 s. A keyed call used up its ten attempts, the program threw, and the workflow was paused. Neither `resume` nor `answer` revived it: the last 503 was its recorded answer.

## Options

| Option | Why not |
| --- | --- |
| Pause in place of recording the last failure | A program that catches `CallFailed`, as for a missing quote, would never get it. |
| A new key | The service may have acted on one of the ten attempts. |
| Have the node that is asked replay the journal to find the place, as a migration does | A history, a sandbox and a compare-and-set for each workflow, after an outage that paused thousands. |
| Let the exception carry its call | Programs wrap exceptions, or throw others. |
| **The worker tells the home at which event a failure was delivered** | Chosen. It costs nothing unless a keyed call fails. |

The retry is then one command. It cuts the journal before that event, and turns the answer into "given up". That is a state which rewinds already produce, so the rest exists:
the worker sends the call again under its key, later answers are reused, and a deed that followed the failure is owed.

Promise 4 holds, since a status that the policy retries is a failed attempt and no response. A refusal and a posted failure are responses, and stay final.

## What was easy to miss

- A closed call forgot when its key was first sent. A retry two days later would have gone out under a key that the service had forgotten. It now pauses as `key-expired`.
- Later deeds name the failed one as the last that was answered before they left. Its new answer comes last, so any order would have passed the ledger. They now name the deed before it.
- A workflow may have handled other failures long ago, and going back to those would undo days. So a retry names its call, unless there is only one operation that it could mean.
