# Types for TypeScript and Python

## The problem

A trial's web and data teams sent untyped inputs. A misspelt field of an input got a 400 at run time. One in a transaction's `match` was simply no match, and one in a worker's answer failed its call.

## Where the types come from

| Option | Verdict |
| --- | --- |
| A library that makes schemas from Jackson's annotations | Lost on paper. Fermata has its own rules for `Optional`, `@Omittable`, sealed types and names, so the schema would have been a second opinion. |
| **Walk `JsonType`, as the decoder does** | Chosen (`JsonSchemas`). |
| Store the schemas at a deploy | Lost. Programs of earlier releases would have none, and every node loads the deployed programs anyway. |

An operation's request is known only from the declared type of a constant, since `Operation.of` does not name it. A program that computes a name has no entry for it.

Two programs may both have an `Order`. They share a definition if its JSON is the same, and otherwise the later one, by the name of its workflow, is `Order2`. So a deploy can change which record has the plain name.
Our own test ran into that when it shared a cluster with the guide. The type checker then objects, so nothing goes wrong silently, but names by enclosing class would be steadier.

## How a program uses them

| Option | Verdict |
| --- | --- |
| Write only the records, and let users annotate | A wrong workflow name or the wrong record would still pass. |
| Typed constants, such as `workflows.purchase` | Lost on paper. In Python an overload for plain strings would accept whatever the typed one refuses. |
| **The file exports `Client` and `Service`: the same classes, with exact signatures** | Chosen. Only an import changes, and no generated code runs. |

TypeScript derives the signatures from one table of types. Python gets an overload for each name. We first wrote one generic `Put[Name, Tuple]`, but mypy 1.0 infers a generic `TypedDict` anew from
each literal, and refused right programs. Each channel now has dictionaries of its own.

A `long` is `number | bigint`, since that is what the package can return. That makes arithmetic clumsy, and we preferred it to a type that is false beyond 2^53.

`sdk/conformance/test_types.py` takes one right program in each language, runs it, and then misspells each name and field in a file of its own. The checker must refuse exactly those files.

Not typed: `pages`, `page`, `status`, `result`, `reply`, and a query's `where` and `order`.
