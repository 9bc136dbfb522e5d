package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.ObjectShapes.reflect;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Messages;
import dev.fermata.continuations.runtime.Location;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.Stream;

/** The shapes of exceptions, which add a {@link ThrowableState} to the others. */
final class ExceptionShapes {
  /** Starts the name of each. */
  static final String PREFIX = "Exact ";

  private ExceptionShapes() {}

  /** Extends a shape from {@link ObjectShapes#ofException}. */
  static Shape extending(Shape plain, Class<?> type) {
    return extending(plain, ObjectShapes.ofOwnFields(type), type);
  }

  /** Whether only {@link #withFieldsOfTheJdk} has all of such an exception. */
  static boolean needsFieldsOfTheJdk(Class<?> type) {
    return ExactShapes.hasFieldsOfTheJdk(type) || !ObjectShapes.keepsOnlyItsMessage(type);
  }

  /** This serves only a copy, since another JDK may have other private fields. */
  static Shape withFieldsOfTheJdk(Class<?> type) {
    var withMessage = ObjectShapes.bypassing(type, Throwable.class, String.class);
    var plain =
        Shape.built(
            Throwable.class,
            Kind.MUTABLE,
            thrown -> {
              var origin = Location.of(thrown);
              return Parts.of(ThrowableState.of(thrown).message(), origin.file(), origin.line());
            },
            head -> {
              var thrown = (Throwable) reflect(() -> withMessage.newInstance(head.<Object>get(0)));
              ObjectShapes.setOrigin(thrown, head.get(1), head.<Integer>get(2));
              return thrown;
            });
    var fields =
        Stream.<Class<?>>iterate(type, it -> it != Throwable.class, Class::getSuperclass)
            .flatMap(it -> Arrays.stream(it.getDeclaredFields()))
            .filter(it -> !Modifier.isStatic(it.getModifiers()))
            .map(it -> new JdkField(it.getDeclaringClass(), it.getName()))
            .toList();
    var all =
        Shape.filled(
            Object.class,
            Kind.MUTABLE,
            _ -> Parts.NONE,
            _ -> new Object(),
            thrown -> new Parts(fields.stream().map(it -> it.get(thrown)).toArray()),
            (thrown, parts) -> {
              for (int i = 0; i < fields.size(); i++) {
                fields.get(i).set(thrown, parts.get(i));
              }
            });
    return extending(plain.named(type.getName()), all, type);
  }

  private static Shape extending(Shape plain, Shape fields, Class<?> type) {
    var quiet =
        ObjectShapes.bypassing(
            type, Throwable.class, String.class, Throwable.class, boolean.class, boolean.class);
    Function<Object, Parts> head =
        thrown -> {
          var origin = plain.head().apply(thrown);
          var state = ThrowableState.of((Throwable) thrown);
          // Only a constructor can disable suppression, and it also sets the cause.
          return Parts.of(
              Messages.portable((Throwable) thrown, origin.get(0)),
              origin.get(1),
              origin.get(2),
              state.suppresses(),
              state.suppresses() ? null : state.cause());
        };
    Function<Parts, Object> create =
        p -> {
          if (p.<Boolean>get(3)) {
            var thrown = (Throwable) plain.create().apply(p);
            Messages.keep(thrown);
            return thrown;
          }
          var thrown =
              (Throwable) reflect(() -> quiet.newInstance(p.get(0), p.get(4), false, true));
          ObjectShapes.setOrigin(thrown, p.get(1), p.<Integer>get(2));
          return thrown;
        };
    return withCauses(
        new Shape(plain.name(), plain.kind(), head, create, fields.body(), fields.fill()));
  }

  /** Adds the cause and the suppressed exceptions to the body of an exception's shape. */
  private static Shape withCauses(Shape shape) {
    return new Shape(
        PREFIX + shape.name(),
        shape.kind(),
        shape.head(),
        shape.create(),
        value -> {
          var state = ThrowableState.of((Throwable) value);
          Object[] own = shape.body().apply(value).values();
          Object[] parts = Arrays.copyOf(own, own.length + 3);
          parts[own.length] = state.hasCause();
          parts[own.length + 1] = state.cause();
          parts[own.length + 2] = ((Throwable) value).getSuppressed();
          return new Parts(parts);
        },
        (value, parts) -> {
          shape.fill().accept(value, parts);
          var thrown = (Throwable) value;
          int own = parts.size() - 3;
          if (parts.<Boolean>get(own) && !ThrowableState.of(thrown).hasCause()) {
            ObjectShapes.initCause(thrown, parts.get(own + 1));
          }
          Arrays.stream(parts.<Throwable[]>get(own + 2)).forEach(thrown::addSuppressed);
        });
  }
}
