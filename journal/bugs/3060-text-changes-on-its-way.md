# Text changed on its way to a worker and back (3060, 3357)

## How it showed

An outside review of the workers and clients, on real nodes found it. A text answer from Python or TypeScript was committed with quotes and escapes. A text request `10.50` reached its handler as the number 10.5.

## Cause

The packages posted every answer as JSON. `ClaimRoutes` guessed from a request's bytes whether it was JSON.

## Fix

A request's `Content-Type` decides, and a claim has the exact `text` of each request that declares one. An answer that is a string is text, in all three languages, from workers, listeners and `reply`. Half a surrogate pair in it fails the attempt. See [the design](../one-description-of-a-call.md).

## Test

`PullIT.aRequestIsTextOrJsonByItsDeclaredType`, and `test_a_text_is_not_taken_for_json_in_either_direction`.

## Cost

A claim has a text request twice, as `text` and as `body`. The fix caused [4224](4224-old-worker-gets-a-string.md) and [4226](4226-typed-enum-answer-is-refused.md).
