# A package-private class halts the workflow after a wait

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A variable whose class is package-private in another package ended in an `IllegalAccessError`.

**Cause.** A restored variable is cast to the type that the verifier knows. The verifier does not check access to it, but the cast does.

**Fix.** The loader makes every class of a program public. The JDK's `AbstractStringBuilder` is restored as an `Object`.

**Tests.** `PlainJavaTest.aVariableOfAClassThatItsMethodCannotNameIsRestored`, and a case of `aProgramThatMovesAtEveryWait`.
