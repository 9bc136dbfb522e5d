# Continuations: how a branch resumes in another JVM

A branch is written in direct style, sleeps for hours and wakes on another machine. Replay from zero can do that, but costs
as much as the history is long, and we want one checkpoint and at most 1,000 events. A million branches must also fit in
memory without a thread each.

**We rewrite the program's bytecode at load time, and keep the journal as the truth.** Frames were the easy part. The heap
that they point to was the danger.

## The mechanism

The experiment is in [experiments/continuations](experiments/continuations), whose README has the details.

| | Virtual threads | The JDK's internal `Continuation` | Rewritten frames |
| --- | --- | --- | --- |
| Heap per branch, with a small scheduler | 821-826 B | 404 B | 224 B |
| Full GC with 1M suspended | 1.4-2.3 s | 0.6-0.8 s | 0.25-0.27 s |
| An event with a hand-off | 1.3-1.9 µs | 0.20-0.31 µs | 0.20-0.35 µs |
| Checkpoint | an explicit `loop(state, step)` | the same | automatic, at any wait |

The first two cannot be saved, so the author would have to list the state by hand. One variable left out of that list came
back silently wrong (1,000 in place of 40,000). That decided it, more than the speed. The libraries that rewrite frames were
judged only on paper: they stop at old Javas, need another JVM, or leave the heap to Java serialization.

## The heap

Twenty probes were written to break a serializer. "Wrong" means a different result and no error.

| | Replay from zero | Kryo, stock | Kryo, field by field | The same, with linked maps | Our codec |
| --- | --- | --- | --- | --- | --- |
| Silently wrong, of 20 | 3 | 9 | 11 | 7 | 0 |
| Single-bit flips that went unnoticed and were wrong | | | 88 of 1,248 | | none; all are detected |

With ours 17 give the right result (`Hazards` in the tests). Three are refused at load: a mutable static, and the two that
use a `ProcessBuilder`. Their counterparts with an allowed but unsavable class fail the save if it is live, and pass if it is dead.

Even replay was wrong three times, because `Set.of` and enum hashes differ between JVMs. So no codec alone is enough: the
loader has to change what the program does. The choices that followed:

- **Iterators and views.** Copying the JDK's private fields needs `--add-opens` and ties a checkpoint to one JDK. Our own
  collections would be thousands of lines. Instead an iterator is a position in its collection, and a view or a combined
  comparator is a proxy that remembers the call that made it (`Recipe`). A call through such a proxy is reflective; we have
  not measured that alone.
- **Identity hashes.** The plan was to refuse them, but a record with an enum in it has one inside its implicit `hashCode`,
  and that is everyday Java. So a program sees the hash of a name, which the contract allows, while the JDK's maps go on using
  the identity where insertion order hides it.
- **No constructor runs on restore.** A compact constructor that computes (`value *= 2`) would compute twice.
- **A wait is not called again on resume.** The experiment re-entered the host. Now the result is put in place of the call,
  so the call's arguments need not be saved and the host needs no second path.
- **A forbidden wait halts at the call, not at the suspension.** Otherwise a run that suspends and a replay that answers at
  once could disagree. For the same reason every waiting call renews the budget, whether or not it suspends.
- **`synchronized` is refused outright.** The experiment recognized javac's pattern for it. Branches share no memory, so it
  has no use, and a lock on a literal would reach across workflows.

## What it costs

`Measurements` in the module's tests prints these. Temurin 25, G1, a JVM sized for two processors (not pinned) on a shared 32-core machine
(load average 18). Each is the range of three warm rounds. The experiment ran on a busier machine, so compare loosely.

| | The experiment | Now |
| --- | --- | --- |
| Heap per suspended branch, three frames | 224 B with its scheduler | 128 B, the continuation alone |
| Resume and suspend, three frames | 0.20-0.35 µs with its scheduler | 0.11-0.12 µs, with the budget |
| Checkpoint after 39,990 waits | 92 B | 213 B, with the hash, checksum and names of types |
| Save it; restore it | 0.4-0.7 µs; 0.6-2.0 µs | 1.4-2.4 µs; 1.3 µs |
| A branch that kept all its results | 317 KB; 5-12 ms; 3.6-6.4 ms | 156 KB (other values); 3.9-8.1 ms; 1.4-3.1 ms |
| A fork's copy of a request with three lines | | 0.27-0.40 µs if immutable (shared), 1.0-1.1 µs with an `ArrayList` |
| Loading the `Language` samples, warm | | 21-27 ms |

Our small checkpoint is larger and slower to save than Kryo's. At 2 µs we left that alone.

## The budget

A timer would stop a replay at another place than the first run, so work is counted: a method pays for its code on entry, and a
loop at each turn. Counting only the program's own instructions would miss `text += text` or `list.contains` in a loop, so
the JDK's work is charged by the size of its operands. Twenty-two runaways ended after 0 to 146 ms of CPU, except
`list.addAll(list)`, which took 109 to 269 ms over three runs.

The first prices were wrong in the other direction: at 25 units for every call of the JDK, boxing included, sorting 100,000
numbers with a comparator ran out of budget. Boxing is now cheap and insertion dear.

## How we know that it works

- The tests checkpoint each sample at every wait and finish every checkpoint in a second JVM with another locale. The result
  must be that of the class as javac compiled it. A run that is restored at every wait must also give the same checkpoint
  bytes as one that never is.
- Once, by hand, we rewrote 2,983 classes of Guava and a Java formatter, pretending that common `java.lang` methods wait
  (20,144 sites). It found one bug. Now 2,978 pass the JVM's verifier; four failed to link for other reasons, and one is too old to have
  stack maps, which the loader would refuse. They were not run.

## What is still open

- The budget is an estimate. A few JDK calls can do much on small operands and are not charged for it: a huge width in a
  format, `BigDecimal.setScale` with a huge scale, `get(i)` on a long `LinkedList`, a stream's `flatMap` over existing lists. Memory is
  bounded between two waits, not over a workflow's life.
- Recursion inside the JDK (the `toString` of a list that holds itself) halts on the real stack, at a depth that is not counted.
- The JIT drops the messages of hot implicit exceptions, so nodes run with `-XX:-OmitStackTraceInFastThrow`.
- Checkpoints name no private field of the JDK, but have been moved only between JVMs of one version. Time zone rules and
  the wording of the JDK's exceptions may also differ between versions.
