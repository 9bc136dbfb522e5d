# A worker of 0.6 gets a string where it had an object (open in part)

**Found by.** A tester who attacked the fixes after release 0.6, on real nodes.

**How it showed.** A workflow sent JSON as a `String` body with no JSON type, or a record with the type `application/x-amz-json-1.1`. Once the nodes were upgraded, an unchanged worker got a string, and refunded 9,000 in place of 500.

**Cause.** The fix of 3357 lets the declared type decide whether a claim's `body` is parsed. That changed a field which old workers read.

**Fix.** Types such as `x-amz-json-1.1` now count as JSON. A `String` body that is declared as text stays a string, since guessing from its bytes is the bug that 3357 was. The changelog tells users to check such operations before they upgrade their nodes. Writing the old `body` for old workers would need a way to tell them from workers that speak HTTP themselves.

**Tests.** `OldWorkersTest` has the wider types, and is expected to fail on the `String` body. The tester's script failed on that too.
