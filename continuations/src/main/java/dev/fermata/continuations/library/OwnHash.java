package dev.fermata.continuations.library;

/**
 * A program's list, set, map or entry that computes its own hash. The loader gives that method this
 * name, and {@code hashCode}, which then only the JDK calls, is {@link Hashes#forTheJdk}.
 */
public interface OwnHash {
  int fermataOwnHash();
}
