# An ending lacked its prepare's headers and path

Found by a model that wrote none of the code.

## How it showed

A bank wanted a merchant's header on every request. It got that with the prepare, and refused the confirm.

## Cause

An ending had only the prepare's body, and components that are sent elsewhere are not in that.

## Fix

It gets the prepare's headers, and its body names the path and query as `target` if those had values. Other bodies are unchanged, for services that refuse unknown fields.

Copying every header would have been worse than the bug. A form's `Content-Type` is false of the ending, and with the prepare's `X-Idempotency-Key` a gateway would answer the confirm from its cache. Such headers are known by their names, which the manual lists.

## Test

`PrepareEndingsTest.anEndingSaysWhatItsPreparesPathAndHeadersSaid`.

The simulation's prepares have all their components in the body.

## Cost

None.
