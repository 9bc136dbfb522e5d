# Tomcat ends an HTTP/2 connection if its handlers ignore their bodies

It is not fixed, and lies in the service.

**Found by** the model that fixed [the losses at reloads](862-reload-loses-once-calls.md), with the transport alone against Tomcat 11.0.27.

**How it showed.** A servlet answered at once, without reading the request. In two of four runs of 2,400 once calls, 34 and 115 were `lost`. A servlet that read its request lost none.

**Cause.** Tomcat sends a GOAWAY with "Too much overhead", and closes with streams open. Our reading is that it resets each stream whose handler ends before its body was parsed, and counts those resets against the client.
Headers and body already leave in one write, so we see nothing that a node could do better.

**What to do.** Read the body, or give such a service an `http://` URL. The manual says so.
