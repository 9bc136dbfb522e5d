package dev.fermata.continuations.loader;

import java.util.Optional;

/** Where a value comes from, as far as the bytecode of one method shows. */
public sealed interface Origin {
  /** A parameter, the result of the program's own method, or one of several values. */
  record Unknown() implements Origin {}

  /** A static field of the program. */
  record Constant(String owner, String field) implements Origin {
    /** Reads the field, if one of these initialized classes declares it. */
    public Optional<Object> valueIn(Iterable<Class<?>> classes) {
      for (var type : classes) {
        if (type.getName().equals(owner)) {
          try {
            var declared = type.getDeclaredField(field);
            declared.setAccessible(true);
            return Optional.ofNullable(declared.get(null));
          } catch (NoSuchFieldException | IllegalAccessException _) {
            return Optional.empty(); // It is inherited.
          }
        }
      }
      return Optional.empty();
    }
  }

  /**
   * The result of a method of the host.
   *
   * @param receiver the object whose method it is, which is unknown for a static method
   */
  record Result(HostCall call, Origin receiver) implements Origin {}
}
