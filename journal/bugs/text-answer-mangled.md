# A text answer in another charset was mangled

## How it showed

A tester of the connectors answered in ISO-8859-1. The workflow's `@Http.Body String` had replacement characters, and committed.

## Cause

The body was always read as UTF-8.

## Fix

Such an answer is `UNREADABLE`. That was the first fix, when no charset was recorded.

## Test

`HttpBindingTest.textThatIsNotUtf8IsUnreadableExceptToOlderWorkflows`, which failed before the fix.

## Cost

It holds for workflows that start under format 8. A program that could live with the mangled text now gets a failure.

## The declared charset (108)

The independent check declared ISO-8859-1 for bytes that are also UTF-8, and the program got other letters. An answer now records the charset that its `Content-Type` declares,
also when it is posted as text. A `String` body and `CallFailed.body()` are read in it. JSON stays UTF-8, as its standard says. So does text whose charset is ASCII, or unknown to Java.

Converting the body at the sender would need no new field. It lost because the sender does not know whether the program reads text or JSON.

`CharsetsTest` and `HttpCallTransportTest.aSuccessKeepsTheHeaderThatNamesItsCharset` failed before the fix.

It costs a field in such answers, from format 8 on. Answers that were recorded earlier have none, so their workflows replay as before.
A service that sends UTF-8 and declares another charset is now believed.

A tester of the fix for 108 found that a `charset=` inside another parameter's quotes was taken for the answer's. `DeclaredCharsetsTest` failed before that was mended.
