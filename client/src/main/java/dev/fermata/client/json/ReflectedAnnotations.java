package dev.fermata.client.json;

import dev.fermata.values.AnnotationReader;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads an application's annotations by reflection. */
final class ReflectedAnnotations extends AnnotationReader {
  @Override
  protected List<Member> membersOf(Class<?> type) {
    var members = new ArrayList<Member>();
    members.add(new Member(Place.CLASS, "", on(type)));
    for (var field : type.getDeclaredFields()) {
      members.add(
          new Member(
              field.isEnumConstant() ? Place.CONSTANT : Place.FIELD, field.getName(), on(field)));
    }
    for (var constructor : type.getDeclaredConstructors()) {
      boolean isCanonical = type.isRecord() && constructor.equals(Records.constructor(type));
      members.add(
          new Member(
              isCanonical ? Place.CANONICAL_CONSTRUCTOR : Place.OTHER_METHOD,
              "<init>",
              on(constructor)));
      for (int i = 0; isCanonical && i < constructor.getParameterCount(); i++) {
        members.add(
            new Member(
                Place.PARAMETER,
                type.getRecordComponents()[i].getName(),
                on(constructor.getParameters()[i])));
      }
    }
    for (var method : type.getDeclaredMethods()) {
      boolean isGetter =
          method.getParameterCount() == 0 && !Modifier.isStatic(method.getModifiers());
      members.add(
          new Member(isGetter ? Place.GETTER : Place.OTHER_METHOD, method.getName(), on(method)));
    }
    return members;
  }

  private static List<Annotation> on(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations()).map(ReflectedAnnotations::convert).toList();
  }

  private static Annotation convert(java.lang.annotation.Annotation annotation) {
    var type = annotation.annotationType();
    return new Annotation(
        type.getName(),
        name -> {
          try {
            return valuesOf(type.getMethod(name).invoke(annotation)).toList();
          } catch (ReflectiveOperationException noSuchElement) {
            return List.of();
          }
        },
        () -> on(type).stream().map(Annotation::type).toList());
  }

  private static Stream<Object> valuesOf(Object value) {
    if (value instanceof Object[] several) {
      return Stream.of(several).flatMap(ReflectedAnnotations::valuesOf);
    } else if (value instanceof java.lang.annotation.Annotation nested) {
      return Stream.of(convert(nested));
    } else if (value instanceof Enum<?> constant) {
      return Stream.of(constant.name());
    }
    return Stream.of(value instanceof Class<?> named ? named.getName() : value);
  }
}
