package dev.fermata.core.route;

/** How many requests are out at one node, and how many of them it should answer at once. */
final class Debts {
  int all;
  int prompt;

  void count(Asking ask, int change) {
    all += change;
    prompt += ask.holdMillis == 0 ? change : 0;
  }
}
