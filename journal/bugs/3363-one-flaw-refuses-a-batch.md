# One flawed answer got its whole batch refused

## How it showed

An outside review of the workers and clients, on real nodes found it. Half an emoji in a field that nobody read lost ten at-most-once calls.

## Cause

The batch was parsed strictly, and a single answer leniently. Each body was also rewritten in canonical form.

## Fix

The batch is scanned leniently, and each body is passed on as it was written. A flawed `text` refuses only its own reply. A missing body is empty, and no longer `null`.

## Test

`PullIT.eachReplyOfABatchIsJudgedAloneAndInItsOrder` and `aRequestIsTextOrJsonByItsDeclaredType`.

## Cost

None. Copying a body takes the place of sorting its fields.

## Wrong guesses and what is left

A body with bytes that are not UTF-8 is refused in a batch, although alone it is accepted if the program does not read them.
