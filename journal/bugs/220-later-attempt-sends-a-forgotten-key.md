# 220. A consumer's later attempt sends a key that its service may have forgotten

## How it showed

A consumer's workflow charges with a keyed call, waits for longer than the key's lifetime, and aborts. The next attempt sends the same key, and nobody is asked.
A service that has forgotten the key charges again. Before attempts shared their keys, every later attempt did that.

## Cause

The time of a key's first send is in the call table of one workflow. The next attempt is another workflow, often at another home, and knows only its series.

## Fix

An attempt ends with `SentKeys` in its status: a hash of each deed's key, and when it was first sent. The trigger keeps that with the tuple, and starts the next attempt with it.
That attempt's home gives the time to the deed with the same key, which is then withheld like any other whose key has expired. Once calls count too, since they have the same keys.

| Option | Why not |
| --- | --- |
| Count from when the tuple was first chosen | It needs nothing new, but withholds deeds that no attempt has sent, such as the payment after a long approval. |
| Hand on only the time of an attempt's first deed, as first planned | The same, once any attempt has made any deed. It is kept for the keys beyond the 32 that a trigger's state has room for. |
| Give all attempts one home | An id decides the home, and each attempt needs an id of its own. |

## Test

`SharedKeyLifetimeTest`: within the lifetime and after it, over three attempts, a deed that is new, and one beyond the list.

## Cost

14 bytes for each deed of an attempt that aborts, in its outcome and in the trigger's state.
