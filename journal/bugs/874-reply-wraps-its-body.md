# 874. `client.reply` ignores `@Http.Body`

**Who found it.** An outside review.

**How it showed.** `client.reply(token, new Csv("sku,cents"))` made the workflow commit the text `{"text":"sku,cents"}`. The test kit got it right, so the user's tests passed.

**Cause.** The client wrote every answer as a tuple is written.

**Fix.** `AnswerBody` gives the body for `reply`, `replyFailure` and `Admin.answer`. It throws if the record has a header or a status that a posted answer cannot carry. An answer by hand could not be a text at all, and now takes `format=text` as a reply does.
The client cannot use the nodes' `HttpAnswers`, since that is built on the class-file API of Java 25, and the client runs on 17.

**Test.** `TrueOutcomesTest.anAnswersBodyIsPostedAsTheBody`. The simulation does not run the Java client.

**Cost.** None.
