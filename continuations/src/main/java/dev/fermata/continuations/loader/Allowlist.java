package dev.fermata.continuations.loader;

final class Allowlist {
  private Allowlist() {}

  static boolean isReserved(String name) {
    return name.startsWith("java/");
  }
}
