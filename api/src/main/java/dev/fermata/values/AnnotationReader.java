package dev.fermata.values;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds a class's annotations, by reflection or in its file. {@link JsonNames} interprets them. */
public abstract class AnnotationReader {
  /** Where annotations stand. */
  public enum Place {
    /** The class itself. */
    CLASS,
    /** An enum's constant. */
    CONSTANT,
    /** Any other field. */
    FIELD,
    /** A method that is not static, and has no parameters. */
    GETTER,
    /** A record's canonical constructor. */
    CANONICAL_CONSTRUCTOR,
    /** One of a record's canonical constructor. */
    PARAMETER,
    /** Any other method or constructor. */
    OTHER_METHOD
  }

  /**
   * An annotation.
   *
   * @param type the binary name of its class
   * @param values gives an element's values: annotations, and as text any strings, names of enum
   *     constants and binary names of classes. It may leave out a default
   * @param typesOnItsClass gives the types of the annotations that its own class has
   */
  public record Annotation(
      String type, Function<String, List<Object>> values, Supplier<List<String>> typesOnItsClass) {}

  /** One place in a class. Its name is empty for the class itself. */
  public record Member(Place place, String name, List<Annotation> annotations) {}

  private final ClassValue<JsonNames> known =
      new ClassValue<>() {
        @Override
        protected JsonNames computeValue(Class<?> type) {
          return new JsonNames(type, AnnotationReader.this);
        }
      };

  /** What a class's annotations say. They are read once. */
  public final JsonNames namesOf(Class<?> type) {
    return known.get(type);
  }

  protected abstract List<Member> membersOf(Class<?> type);
}
