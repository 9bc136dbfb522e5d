package dev.fermata.core.rpc;

/** How many requests are in flight to one node, and how many of them are not long polls. */
final class InFlightCounts {
  int all;
  int prompt;

  void count(PendingRequest ask, int change) {
    all += change;
    prompt += ask.holdMillis == 0 ? change : 0;
  }
}
