# A Python handler cannot add 19.99 and 10.50

**Found by.** A tester who attacked the fixes after release 0.6, on real nodes.

**How it showed.** The first arrived as a `float`, and the second as a `Decimal`. So a handler that had worked failed on one price in ten.

**Cause.** The fix of 3102 chose `Decimal` for every number whose scale a float would lose.

**Fix.** Such a number is a `float` again, of a subclass that remembers its scale, and `to_json` writes that.

**Tests.** `test_python_computes_with_prices_of_any_scale_and_keeps_those_that_it_passes_on`.
