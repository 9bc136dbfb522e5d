# 932. The audit log holds a trigger's input, and workflows' results

**Who found it.** A model that wrote none of the code, on a secured cluster.

**Cause.** The log copied each short response under `/v1/admin`. A trigger's response repeats its request, and a pause answers with the whole status. An earlier fix had excluded only the one route on which it had been seen.

**Fix.** Of a response that belongs to a namespace, only fields on a short list are kept, such as `id`, `state` and `types`. A new field or route is thereby left out until someone adds it.

**Test.** `NamespacesIT` looks for a team's mark in the record of its trigger.

**Cost.** The log no longer shows how a trigger was defined, or why a migration was refused.
