package dev.fermata.client.json;

import dev.fermata.api.Omittable;
import dev.fermata.values.CanonicalWriter;
import dev.fermata.values.JsonNames;
import dev.fermata.values.ValueEncoder;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The members of one record, enum or sealed interface, and their names, looked up once. */
final class Shape {
  private static final ReflectedAnnotations ANNOTATIONS = new ReflectedAnnotations();

  private static final ClassValue<Shape> KNOWN =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return new Shape(type);
        }
      };

  record Component(Field field, String jsonName, CanonicalWriter.Name written)
      implements ValueEncoder.Component {}

  final JsonNames names;
  final List<Component> components = new ArrayList<>();

  /** The components in the order that canonical JSON has them. */
  final List<Component> sorted;

  private final List<Field> members = new ArrayList<>();
  private final Set<String> omittable = new HashSet<>();
  private final boolean custom;

  private Shape(Class<?> type) {
    names = ANNOTATIONS.namesOf(type);
    if (type.isRecord()) {
      for (var component : type.getRecordComponents()) {
        var field = field(type, component.getName());
        var name = names.jsonName(component.getName());
        members.add(field);
        components.add(new Component(field, name, new CanonicalWriter.Name(name)));
        if (component.isAnnotationPresent(Omittable.class)) {
          omittable.add(component.getName());
        }
      }
    } else {
      Stream.of(type.getDeclaredFields()).filter(Field::isEnumConstant).forEach(members::add);
    }
    sorted = components.stream().sorted(Comparator.comparing(Component::jsonName)).toList();
    var variants = Records.isSealedInterface(type) ? Records.variants(type) : List.<Class<?>>of();
    custom =
        !names.unsupported().isEmpty()
            || variants.stream().anyMatch(it -> !names.unsupportedFor(it).isEmpty());
  }

  static Shape of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** Whether it has annotations that a deploy would refuse. Such a class is left to Jackson. */
  boolean isCustom() {
    return custom;
  }

  /** The fields of a record's components, in order, or those of an enum's constants. */
  List<Field> members() {
    return members;
  }

  String nameOf(String member) {
    return names.jsonName(member);
  }

  List<String> aliasesOf(String member) {
    return names.otherNames(member);
  }

  boolean isOmittable(String member) {
    return omittable.contains(member);
  }

  String discriminator() {
    return names.discriminator();
  }

  String nameOfVariant(Class<?> variant) {
    return names.variantName(variant);
  }

  private static Field field(Class<?> record, String component) {
    try {
      var field = record.getDeclaredField(component);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError(record.getName() + " is not a proper record", e);
    }
  }
}
