# Renaming to the field's words

**Decision.** Rename by symbol with a script, in one commit, and rewrite the comments by hand afterwards.

## The problem

An outside reader found about 100 of the server's types named by metaphor (`Customs`, `Audience`, `Hunches`), and comments that had
to be read twice. Eight branches were open at the time, and each touched the same files.

## Options

| Option | For | Against |
| --- | --- | --- |
| Replace words in the text | Quick. | `Line`, `Turns`, `Draft`, `Desk` and `Workflow` each named two or more types, and are ordinary words in comments. Not tried. |
| Stop all other work, and rename by hand | No conflicts. | Everybody waits. |
| **Rename by symbol, with the compiler's tree API** | Exact, and repeatable in a minute. An open branch crosses the rename by running the same script on itself. | Strings and reflection are not symbols. |

`095f72e` renamed about 220 types, with the variables named after them, and ten packages. Then about 2,600 comments and 400 members
were rewritten by hand. [fresh-reading.md](fresh-reading.md) has what a new reader made of the result.

## What it broke

- **A JSON field.** A record component was renamed with its type, and Jackson named the field after it. `fermata replay` then printed
  no branches, and no test noticed. It was found by reading, and `InspectionIT` now checks it.
- **Three tests** that expected a source file's name in an error message.
- **The planted bugs.** Patches that still applied no longer compiled, since only running them compiles them.

## A second pass

We split every identifier into words and read the list, which showed what reading the types had missed: `Sequel` (now `CommitActions`), `heir`
(`newOwner`), `TOIL` (`COMPUTATION`), `Sighting`, `lookAgain`, and about 70 more in the server and the tools. Checkpoints hold a message by
its index and a record's components by their order, so these could change too.

## What keeps its name

- `Rig` and `Fleet`, the two test harnesses, and the names in sample programs, which are their own domains' words.
- `core.workflow` was to become `interpreter`. Checkpoints hold the class names of its records, so it stays.
- HTTP paths and JSON fields (`/v1/admin/founding`, `/v1/admin/vouch`, `sequencer`, `portrait`), and the client's public methods.
- `warmup` stays a module of its own, so that the architecture test can keep `node` from using the in-memory ports.
- Older pages of this journal use the old words. The glossary in [the architecture](../ARCHITECTURE.md) has the new ones.
