package dev.fermata.verification.checker;

/** A broken rule, and the evidence. */
public record Violation(Rule rule, String evidence) {
  @Override
  public String toString() {
    return rule + ": " + evidence;
  }
}
