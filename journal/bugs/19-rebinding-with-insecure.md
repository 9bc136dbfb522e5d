# A foreign web page could deploy code on the Compose file's nodes

## How it showed

The outside review found it.

A node with `--insecure` answered a deploy whose `Host` and `Origin` were `evil.example`, as a browser sends them after DNS rebinding.

## Cause

That flag, which containers need, also turned off the check of `Host`.

## Fix

Every node without `--security` checks it. `--allow-host` gives further names, and the chart passes those of its Services.

## Test

`OpenNodeIT.aPageWhoseNamePointsAtTheNodeIsRefused`.

## Cost

Clients that reach an `--insecure` node by a name with a dot, other than its `--host`, get 403 until that name is given as `--allow-host`. The refusal says so.

## Review

A second reviewer tried a trailing dot, upper case, `127.0.0.1.evil.example`, `localhost.evil.example`, `0x7f.1` and `%2e`. All got 403. That was on loopback nodes, which share the check.
