# A node's pings made Tomcat end the connection of a slow call

## How it showed

A tester of the connectors gave the Spring starter an `h2c://` URL and a method that takes 20 s. With no fault, a once call was `lost` after 9 s, and a keyed call ran again and again.

## Cause

The node pinged after each half second of silence, for as long as an answer was owed. Tomcat counts pings against requests, and ends a connection that has too many. Its count does not fall with time, so slower pings would not help.

## Fix

Each request allows one ping. After that, TCP's keepalive probes, every 2 s, notice a machine that has vanished.

## Test

`OddServicesTest.aSlowAnswerGetsThroughThoughItsServerLimitsPings`, which failed before the fix.

## Cost

Once its ping is answered, a connection notices only a lost machine or link, until the next call on it. So a call to a frozen server, or through a proxy whose server has vanished, now waits until then or until its timeout, as over HTTP/1.1.
Without Linux's epoll, TCP's probes come only as often as the system has set them. `aServerThatVanishesWhileItOwesAnAnswerIsNoticed` fails without the probes.
