# 1084. A service's own reverse proxy repeated a once call

**Found by** a model that read the manual for excused bugs, after [a forward proxy had done so](squid-repeats-a-once-call.md).

**How it showed.** A once `DELETE` went through the real nginx, with its default settings and two backends. The first backend acted and died before it responded, and nginx passed the request to the second.

**Cause.** HTTP defines `PUT`, `DELETE` and `GET` as idempotent, so a proxy may repeat them. Fermata promised what the protocol does not allow it to keep.

**A wrong verdict.** This page first said that no fix exists, and [a second reading](../limits/second-reading.md) agreed, since a proxy can be set to repeat a `POST` too.
That confused a proxy which follows HTTP with one that was told to break it. The first is an ordinary set-up, and Fermata must be right there.

**Fix.** A once call with side effects must be a `POST` or a `PATCH` (`OnceDeeds`). The rule is applied in three places, each for calls that the one before cannot see:

| Where | Which calls | What happens |
| --- | --- | --- |
| The deploy | `flow.call` of a constant, or of an operation that is built in the same method | The deploy is refused, with the line |
| The worker, before it records a call | All others, also in programs that an earlier release deployed | The workflow is paused as `repeatable-method` |
| The sender | One that an earlier release recorded, and that has not left yet | It waits unsent, and its last error says why |

A call that is already recorded is replayed as before, so a workflow that is parked behind one goes on.

| Option that lost | Why |
| --- | --- |
| Throw from `flow.call` | A replay of a parked workflow would throw where its journal has a call. A program that catches the exception would take another path, and could commit "declined". |
| Record a made-up 400 or 501 | The program could not tell it from its service's refusal. |
| Refuse every such constant at the deploy | The same constant is fine in `callAfterCommit`, which is always keyed, or as `ERASE.keyed()`. So the deploy follows the first argument of each `flow.call` back through the bytecode (`Origins`). |
| Treat such a call as keyed | That decides for the author that it is safe to repeat. |

A once *question* may still use any method. Its author has said that asking again is harmless.

**Test.** `RepeatableMethodsTest`. It replaces the test with nginx, which sent the `DELETE` straight through the transport: no program can make that request any more.

**Cost.** A program with such a call must add `keyed()`. Loading a program analyses the methods that pass an API object to the API once more. A drain of new calls has one more comparison for each.
