# 816. A deploy accepts JSON annotations on an interface, and ignores them

**Who found it.** An outside review.

**How it showed.** A quote's record implemented an interface with `@JsonNaming`. The supplier sent what Jackson writes, the workflow read the discount as 0, and committed 1000 for 700.

**Cause.** `JsonAnnotations` read only a class's own file, while Jackson also takes annotations from supertypes.

**Fix.** A deploy refuses whatever a record or an enum would inherit and does not repeat, unless it changes nothing. It also refuses names of variants that come from another interface than the declared one, and `names` in `@JsonSubTypes`.

Obeying them looked friendlier. But that changes the JSON of programs that are deployed: their calls would get new keys in mid-run, and stored variants would become unreadable. A refusal touches only the next deploy.

**Test.** `InheritedAnnotationsTest`.

**Cost.** Such a program must move or drop the annotation before its next deploy.
