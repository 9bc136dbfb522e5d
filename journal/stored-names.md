# Stored names for the classes in checkpoints

## The problem

A checkpoint named 40 of the interpreter's records and enums by their Java names. Moving one to another package would make each stored checkpoint count as damaged, and its workflow replay from the start. That stood in the way of splitting `core.workflow`.

## Options

| Option | Verdict |
| --- | --- |
| An annotation on each class | A restore must get from the name to the class, so it needs a table or a scan anyway. |
| New, short names | They would shrink each checkpoint, but old checkpoints would need a second spelling of each name. |
| **One table of class literals, whose names are the Java names of today** | Chosen, as `StoredNames`. No byte of a checkpoint changes, and the compiler keeps the table right when a class moves. |

The codec translates the names of shapes, of `Class` values and of arrays' elements. `MovedClassesTest` restores a checkpoint into classes with other names.

A class without a line is still saved, under its Java name. Refusing it would turn a forgotten line into workflows without checkpoints, which is worse than the risk that it guards against.
`StoredNamesTest` finds the forgotten line instead: it follows the components of the saved records, the implementations of their interfaces, and the classes that implement the API.
That cannot see through a component of type `Object`. So I once logged each class that the codec met in nine test classes, and the table lacked none.

The API's classes have no lines, since deployed programs link to their names.
