# Splitting `core`

## The problem

At 804cb734 the module `core` had 85,000 lines in 614 files, and held nine things that hardly know each other: the interpreter, routing, the control group, the tuple space, backups, the home, the worker, and what joins them. Only a test kept its packages free of cycles. Nothing said which package may use which, and a change of one line compiled all of it again.

Many people change this code at once, so a split by hand would have to be merged across for days.

## Options

| Option | Verdict |
| --- | --- |
| Move the files by hand, on a branch | Every other branch then conflicts with about 570 renames and 130 edits. |
| Keep one module, and write the layers into the architecture test | It enforces the same rule, but only after a full build, and a newcomer still meets one folder of 614 files. |
| A script that is run once, when no other work is open | **Chosen.** It can be tried again and again on a scratch copy of the newest code, and takes about a minute. |

## How the script works

It is [experiments/split/split.py](experiments/split/split.py). Run it from the root of a clean checkout, and commit what it leaves.

1. It moves the classes of `moves.tsv` into ten new packages. `MoveClasses.java` asks the compiler what each name refers to, so it adds exactly the imports that are needed, and makes public only what another package uses. On the code of 804cb734 that is 61 classes and 291 members, nested classes and those that only tests use included.
2. It stops and names each reference that points to a module above its own. New classes may need a line in `moves.tsv` then.
3. It moves the packages into nine modules, writes their POMs, and adds a rule to `ArchitectureTest`. Java package names stay, and the tests stay in `core`, since they share fixtures.
4. It gives the planted bugs their new paths, and makes a patch again if a line near it has changed.

It does not rewrite the table of modules in `ARCHITECTURE.md`, or the comments of the packages that lose classes.

## Wrong guesses

- I first meant to let the compiler's errors drive the changes of visibility, in a loop. An error names the use and not the declaration, and overloads make the way back a guess. Asking the compiler before the move needs one pass.
- `Home` seemed to need no move. Without one, `home.children` and `home.leader` form a cycle. It now goes to `home.machine`, with the two static methods that it called in the leader's classes.
- The linter passed before the split and failed in seven places after it, with no line changed. NullAway knows generated code by an annotation that a JAR does not keep, so in another module it took `equals(null)` on a protobuf message for a mistake. The script names the schema's package as unannotated. That also applies to the modules above `core`, where passing null to a setter of the schema is then no longer reported. It still throws at once.

## The run

The script ran in 72 seconds on the finished work of the rewinds, with no new line in `moves.tsv`. It made 60 classes and 291 members public, and its result passed the linter. Two tests failed. `Replay`, which was new, used a static method of `MigrationCheck`, and so closed a cycle between two packages: the script looks only for references that point to a higher module. That method is now `CallTerms.of`. `StoredNamesTest` listed the interpreter's classes as a folder, and now finds them in a JAR too.
