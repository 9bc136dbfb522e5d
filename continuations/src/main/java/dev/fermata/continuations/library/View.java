package dev.fermata.continuations.library;

/** An iterator, an entry or the like, through which a collection can be changed. */
interface View {
  /** Returns the underlying collection, which may itself be a view. */
  Object viewed();
}
