package dev.fermata.continuations.library;

/** An iterator, an entry or the like, through which a collection can be changed. */
interface View {
  /** What a change would reach, which may be another view. */
  Object viewed();
}
