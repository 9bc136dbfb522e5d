# 422. A reply to a question can go to an earlier wait that a rewind has restarted

## How it showed

A workflow asks twice, by calls marked `.question()`, with both replies on one channel. The first wait times out, the second question is sent, and a changed price restarts the first wait.
The yes to the second question comes then, and is committed as the reply to the first. With deeds in place of the questions, it goes to the second wait.

## Cause

No wait has taken the reply, so it is not late. Only an owed deed keeps an untaken tuple from a wait, and only from one with a timeout.

## Why it is open

The same rule for questions would hit every loop that asks for a status between its polls. After a rewind it would ignore its tuple for as long as it had polled before.
A question is by declaration a call without effect, and one that makes somebody reply has an effect.

## Test

`ReplyDuringARewindTest.soDoesTheReplyToAQuestion`, as a known bug.
