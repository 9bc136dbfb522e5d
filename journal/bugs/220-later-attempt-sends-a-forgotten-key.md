# 220. A consumer's later attempt sends a key that its service may have forgotten

## How it showed

A consumer's workflow charges with a keyed call, waits for longer than the key's lifetime, and aborts. The next attempt sends the same key, and nobody is asked.
A service that has forgotten the key charges again. Before attempts shared their keys, every later attempt did that.

## Cause

The time of a key's first send is in the call table of one workflow. The next attempt is another workflow, often at another home, and knows only its series.

## Fix

**Open.** Counting from when the tuple was first chosen would need nothing new. But it would also withhold deeds that no attempt has sent, such as the payment after a
long approval, and would fail after-commit calls for nothing. An exact fix hands the time of an aborted attempt's first deed to the next attempt.

## Test

`KnownKeyBugsTest`, with a control within the lifetime.

## Cost

It needs an attempt that makes an awaited deed and aborts, and the next to send it over a day later. An after-commit call is safe, since only one attempt commits.
