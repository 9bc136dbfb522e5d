package dev.fermata.testkit.rewinds;

/** Makes a JAR another program, which behaves the same. */
final class Extra {
  private Extra() {}
}
