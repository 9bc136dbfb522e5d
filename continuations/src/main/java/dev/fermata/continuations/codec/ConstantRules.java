package dev.fermata.continuations.codec;

import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Which mutable objects may be reachable from one static field.
 *
 * @param readOnlyLevels how many levels of arrays and collections, from the field's value down, the
 *     program is known never to change
 * @param ofLibrary whether the field is a library's, or is to be treated as one
 * @param isLibrary tests whether a class is a library's. Its mutable state is guarded, not refused
 * @param guard is given each mutable object that must be guarded while the program runs
 */
public record ConstantRules(
    int readOnlyLevels, boolean ofLibrary, Predicate<Class<?>> isLibrary, Consumer<Object> guard) {
  /** Nothing mutable at all. */
  public static final ConstantRules STRICT = new ConstantRules(0, false, _ -> false, _ -> {});
}
