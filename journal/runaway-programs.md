# Runaway programs

**Problem.** A workflow's code runs on a lane, the thread that also replicates shards. An outside review stopped the whole
cluster with two legal programs. One kept 100 MB more at every step, and killed each node in turn: 13 exits in a minute. The
other called `removeAll` on two lists of 200,000 strings, which held a lane for good, also after a restart. No log line
named either.

The defence until then was a count. The loader charged each JDK call by the size of its operands, from a list of names. That
missed whatever was quadratic, and did not see memory that was kept. It also halted honest work: each `indexOf` in a 70 KB
text was charged for the whole text.

## The options

All were measured at 2,000 purchases a second, with three nodes on 12 cores of a quiet machine. Two clusters ran side by side,
three runs each, 12 s after a warm-up of 30 s, and every answer was checked.

| | CPU ms a purchase | Answer-to-ack p50, ms | p99, ms | What becomes of the runaway |
| --- | --- | --- | --- | --- |
| No guard | 3.45, 3.39, 3.28 | 10.4, 11.9, 10.6 | 35, 27, 22 | It keeps the lane |
| [A pool of workers](experiments/runaways/worker-pool.patch) | 4.92, 5.01, 5.09 | 30.4, 24.6, 25.8 | 60, 46, 44 | It keeps a thread, a core and its memory |
| [Hand-off](experiments/runaways/HandOff.java) | Not measured in a node | | | The same |
| **Stop the thread** | 3.41, 3.40, 3.32 | 10.3, 11.7, 10.2 | 23, 25, 21 | It is gone |

**The pool** costs two changes of thread for each of a purchase's steps, and a busy lane rests between turns, so each
return waits for that too. It is the simplest version: it batches nothing, and a better one would be cheaper.

**Hand-off** lets a fresh thread take the lane over when a step lasts too long. Its usual path is one compare-and-set, so
it should cost as little as the watchdog. We built it only as a loop of its own, which was enough to show its flaw. With eight runaways
in ten seconds, on four cores of a busy machine, the lane's longest gap was 113 ms, but nine threads were alive at the end and
honest steps had halved. With eight leaks the heap ran out eight times. The error happened to hit the runaways; in a node it hits
any thread. Only an exit would end those threads, with the pool as well. And Netty binds every socket to one thread.

**Stopping the thread.** We began from "Java cannot stop a thread", which is true of the language since version 20. But the JVM's
tool interface still can, as debuggers do, and `java.lang.foreign` can call it with no native code of ours. So we chose that.

## How it works

1. A lane publishes each call into a user's code: running, restoring, saving, and constructing a start's input.
2. The watchdog looks every 10 ms. A call that it sees twice is asked to yield, which the interpreter does after its next move.
3. After 80 ms of CPU time, or 128 MiB of allocation, it asks the program to stop. If that stays in a loop of the JDK instead, it suspends the thread, checks its stack, and throws an error into it.
   The execution is discarded. That loses nothing, since an execution is only a cache of the journal.
4. The workflow goes on in a sandbox: a child JVM with its own heap, which serves one workflow at a time. The same watchdog
   runs there with limits of 15 s and the heap. Past those, the workflow is paused, and shows the line from the last stack sample.

So a false alarm costs only time, and the limits on the lane can be tight. The simulation stops honest programs at random in a third of its runs.

**Why an asynchronous error is safe here.** `Thread.stop` was removed because it leaves shared objects half changed. A program
shares no mutable object with anything. What remains are the caches of the JDK and of our interpreter, so the watchdog does not stop
a thread whose stack shows a class being loaded or initialized, a concurrent collection or the JSON parser; it tries again 2 ms later. A
`StackOverflowError`, which any program could already cause, arrives at the same arbitrary places with no such care.
That was not enough: see [bug 14](bugs/14-stop-breaks-a-class.md).
Time spent loading classes is not charged, or a cold node would stop honest work.

| Danger | What is done |
| --- | --- |
| Many runaways at once, each costing the lane 80 ms | Each overrun halves the limit of that type, down to 5 ms, and its workflows then run between other work, with half of the lane at most. |
| A queue of them for the sandboxes | While others wait, a workflow at the line where another has just run away gets a thirtieth of the time. If that is too little, it gets [a second try](bugs/131-stopped-early-at-a-line.md), and those take only one sandbox. |
| A slow leak | Allocation is summed until a checkpoint succeeds, and the execution is then rebuilt from that checkpoint. While the heap is over 70% full after a collection, 1 MiB is the limit. |
| One huge array, which cannot be interrupted | Sizes that the code names are checked first. This is all that is left of the list of JDK calls, and nothing relies on it. |
| `String.indexOf`, whose machine code has no safepoint and can be quadratic | Nodes run without that intrinsic. |
| Static initializers | A deploy loads the program in a sandbox first. |
| The console's replay | It runs under the watchdog, with a limit of 2 s. |
| Code that cannot be stopped after all | The watchdog notes any call that lasts 50 ms in a mapped file, and ends the process after 10 s. The next start tells all nodes to run that workflow only in a sandbox. |

The last row costs two exits at most where workflows run on their leader: after the second, the shard has no majority until one of the two
is back, and that one tells the third.

## What is still open

- Where workflows run on nodes that lead nothing, code that cannot be stopped may visit more than two of them before the first has restarted.
- A JVM with a debugger attached does not lend the right to suspend threads. The node says so, and has only the last row.
- Honest workflows of a runaway's own type wait in the same queue as the runaways, on the lane and for a sandbox.
- Nodes no longer exit on the first `OutOfMemoryError`, since a program that gets one must not end the process. One in any other thread still does,
  except in a connection's handler, which closes that connection.
- Instructions are still counted, since checkpoints are spaced by them and the test kit has no watchdog.

## A start beside runaways got 503

`RunawayIT.everyRunawayIsStoppedAtItsLine` failed twice on crowded cores, with one lane a node. **Open.** The logs of one run were kept. `hugeText` ran ahead of its start's write, and blocked its node for a second, which cost that the lead.
`leakInsideTheJdk` followed the lead, and blocked each of the other two for as long. The answer came within 4 s, so it was no timeout, but the router's rule for a request that finds no leader for a second while a replica is silent.
Without early starts, that request would have had its 202 before its code ran. We did not try that.
