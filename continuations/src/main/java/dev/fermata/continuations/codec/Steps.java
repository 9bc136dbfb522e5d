package dev.fermata.continuations.codec;

import org.jspecify.annotations.Nullable;

/** The instructions of a stack machine that builds a graph. Objects are numbered as they appear. */
interface Steps {
  /** Pushes null or a cached box, which gets no number. */
  void cached(@Nullable Object value);

  void constant(int number);

  void leaf(Object value);

  /** Pushes an object that has appeared before. */
  void again(int number);

  /** Pops the parts of a head, and pushes the object that is created from them. */
  void create(Shape shape, int parts);

  /** Pops parts, which are the body of the object beneath them. */
  void fill(Shape shape, int parts);

  void discard(int parts);
}
