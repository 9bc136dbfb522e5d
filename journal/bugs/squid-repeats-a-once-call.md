# A forward proxy repeated a once call

## How it showed

Three nodes called an `http://` service through Squid. The service read a request and closed its connection. A once call with `DELETE` or `GET` then arrived twice, and the program was told 502. With `POST`, or `PUT` and a body, it arrived once.

## Cause

HTTP lets a proxy repeat a request whose method is idempotent. Squid does so when it has no body and a used connection ends without an answer.

## Fix

A once call whose method is not `POST` or `PATCH` goes through a `CONNECT` tunnel, in which the proxy sees no requests.

| Option | Why not |
| --- | --- |
| An empty chunked body | It rests on one proxy's habits, and some servers refuse it. Not tried. |
| A tunnel only without a body | Another proxy may keep the body. |
| A tunnel for every once call | Squid's defaults would refuse all of them. |

## Test

`RealServersTest.theProxyRepeatsNoOnceCall`, against Squid. It failed for `DELETE`, `GET` and `PUT`.

## Cost

Where the proxy refuses the tunnel, these calls wait unsent, and their error gives its status. A reverse proxy at the service can still repeat them.
