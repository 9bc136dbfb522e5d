# A migration gave the new code an answer that it could never have got

Found by a model that wrote none of the code, on real nodes.

## How it showed

A fix began to read a header that the service had sent. It got none, and billed a fee of 0 for 250. Another dropped `acceptedIsAnswer()`, took the body of the 202 for a verdict, and shipped. A third waited an hour, and was told of a timeout after seconds.

## Cause

A call's terms were compared only while it was open. But they also decide what is recorded.

## Fix

`AnswerTerms` holds each recorded answer against the call as the new program makes it. No flag lifts its refusal, since nothing can bring the lost part back.

The first idea was to refuse any change of those terms. That would also refuse the way out which the manual advises, to answer by hand first: a posted answer has no headers for any program. So the home's receipts say which answers were posted.

No replay reaches a call that a rewind has cut off. For headers, the operation's records are enough to tell. Whether the new code takes a 202 as the answer cannot be read from its JAR, so that is checked when a run gets it: code that would have waited on is told `LOST`, as for a timeout that came too soon. That also covers one program that makes the same request in both ways across a rewind.

## Test

`MigratedTermsTest`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Such workflows end on their old code, or need a fix without that change.
