package dev.fermata.continuations.library;

/**
 * A program's list, set, map or entry that has a {@code hashCode} of its own. The loader renames
 * that method, and gives the JDK {@link TableHashes#of} in its place.
 */
public interface SelfHashing {
  /** The {@code hashCode} that its author wrote. */
  @SuppressWarnings("IdentifierName") // No program has a method of this name.
  int hashCode$own();
}
