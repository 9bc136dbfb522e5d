# 1126: The Java client blames the wrong take (open)

**Found by.** A model that read the project's journal and manual.

**How it shows.** One take of a transaction finds nothing. Another is of a tuple that its record's constructor changes. The client throws about the second, in place of returning `no-match`.

**Cause.** A status does not say which take has failed. This is what [442](442-honest-no-match-throws.md) left.

**A fix.** None has been tried. The ending could name the take.

**Test.** `TypedTakesIT.oneThatItsConstructorChangesIsNotBlamedForTheMissOfAnother`.
