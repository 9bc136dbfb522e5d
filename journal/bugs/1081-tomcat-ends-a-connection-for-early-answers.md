# Tomcat ends an HTTP/2 connection if its handlers ignore their bodies

**Found by** the model that fixed [the losses at reloads](862-reload-loses-once-calls.md), with the transport alone against Tomcat 11.0.27.

**How it showed.** A servlet answered at once, without reading the request. In two of four runs of 2,400 once calls, 34 and 115 were `lost`. A servlet that read its request lost none.

**Cause.** Tomcat sends a GOAWAY with "Too much overhead", and closes with streams open. Our reading is that it resets each stream whose handler ends before its body was parsed, and counts those resets against the client.

**Fix.** A once call now has [a connection of its own](862-reload-loses-once-calls.md), so no other call's resets count against it. That was not run against Tomcat again.
