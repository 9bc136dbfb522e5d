package dev.fermata.core.rpc;

/** How many requests are out at one node, and how many of them it should answer at once. */
final class InFlightCounts {
  int all;
  int prompt;

  void count(PendingRequest ask, int change) {
    all += change;
    prompt += ask.holdMillis == 0 ? change : 0;
  }
}
