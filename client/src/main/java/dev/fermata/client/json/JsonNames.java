package dev.fermata.client.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.fermata.api.Omittable;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names that one record, enum or sealed interface has in JSON. It obeys the annotations that a
 * workflow obeys, and knows them by name, so that Gson, JSON-B and Jackson 3 need not be present.
 */
final class JsonNames {
  private static final List<String> LIBRARIES =
      List.of("com.fasterxml.jackson.", "tools.jackson.", "com.google.gson.", "jakarta.json.");
  private static final Set<String> NAMING =
      Set.of("JsonProperty", "SerializedName", "JsonbProperty");
  private static final Set<String> HARMLESS =
      Set.of("JsonPropertyOrder", "JsonPropertyDescription", "JsonClassDescription");

  private static final ClassValue<JsonNames> KNOWN =
      new ClassValue<>() {
        @Override
        protected JsonNames computeValue(Class<?> type) {
          return new JsonNames(type);
        }
      };

  private final Class<?> type;
  private final List<Field> members = new ArrayList<>();
  private final Map<String, String> names = new HashMap<>();
  private final Map<String, List<String>> aliases = new HashMap<>();
  private final Set<String> omittable = new HashSet<>();
  private boolean snakeCase;
  private boolean custom;
  private String discriminator = "type";
  private String typeName;

  private JsonNames(Class<?> type) {
    this.type = type;
    typeName = type.getSimpleName();
    if (type.isRecord()) {
      for (var component : type.getRecordComponents()) {
        members.add(field(component.getName()));
        if (component.isAnnotationPresent(Omittable.class)) {
          omittable.add(component.getName());
        }
      }
    } else {
      Stream.of(type.getDeclaredFields()).filter(Field::isEnumConstant).forEach(members::add);
    }
    on(type).forEach(this::onClass);
    for (var field : type.getDeclaredFields()) {
      on(field).forEach(annotation -> onMember(field.getName(), annotation));
    }
    for (var method : type.getDeclaredMethods()) {
      on(method).forEach(annotation -> onMember(method.getName(), annotation));
    }
    for (var constructor : type.getDeclaredConstructors()) {
      custom |= on(constructor).findAny().isPresent();
    }
    if (type.isRecord()) {
      var parameters = Records.constructor(type).getParameters();
      for (int i = 0; i < parameters.length; i++) {
        var component = members.get(i).getName();
        on(parameters[i]).forEach(annotation -> onMember(component, annotation));
      }
    }
    custom |= type.isInterface() ? hasVariantsNamedElsewhere() : inheritsAnnotations();
    members.forEach(member -> names.computeIfAbsent(member.getName(), this::usualNameOf));
    for (var member : members) {
      var others = aliases.computeIfAbsent(member.getName(), any -> new ArrayList<>());
      others.add(member.getName());
      members.forEach(each -> others.remove(nameOf(each.getName())));
    }
  }

  static JsonNames of(Class<?> type) {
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
    return names.getOrDefault(member, member);
  }

  /** As in Jackson, a run of capitals is one word: "userID" becomes "user_id". */
  private String usualNameOf(String member) {
    return snakeCase
        ? member.replaceAll("(?<=[^A-Z_])(?=[A-Z])", "_").toLowerCase(Locale.ROOT)
        : member;
  }

  /** The other names that a member is read from, unless another member is written so. */
  List<String> aliasesOf(String member) {
    return aliases.getOrDefault(member, List.of());
  }

  boolean isOmittable(String member) {
    return omittable.contains(member);
  }

  /** The field that names a sealed interface's variant. */
  String discriminator() {
    return discriminator;
  }

  String nameOfVariant(Class<?> variant) {
    return nameGivenBy(type, variant).orElse(of(variant).typeName);
  }

  private static Optional<String> nameGivenBy(Class<?> sealed, Class<?> variant) {
    return subTypesOf(sealed)
        .filter(each -> each.value() == variant && !each.name().isEmpty())
        .map(JsonSubTypes.Type::name)
        .findFirst();
  }

  private static Stream<JsonSubTypes.Type> subTypesOf(Class<?> sealed) {
    return Stream.ofNullable(sealed.getAnnotation(JsonSubTypes.class))
        .flatMap(all -> Stream.of(all.value()));
  }

  /** Whether Jackson would take the discriminator, or a variant's name, from another interface. */
  private boolean hasVariantsNamedElsewhere() {
    boolean inheritsDiscriminator =
        !type.isAnnotationPresent(JsonTypeInfo.class)
            && above(type).anyMatch(it -> !of(it).discriminator.equals(discriminator));
    return inheritsDiscriminator
        || Stream.concat(above(type), below(type))
            .flatMap(JsonNames::subTypesOf)
            .filter(it -> it.value().isRecord() && type.isAssignableFrom(it.value()))
            .filter(it -> !it.name().isEmpty() && nameGivenBy(type, it.value()).isEmpty())
            .anyMatch(it -> !it.name().equals(of(it.value()).typeName));
  }

  /** Whether an interface has an annotation by which Jackson would change this type's fields. */
  private boolean inheritsAnnotations() {
    var own = inheritableOf(type).toList();
    return above(type).flatMap(this::inheritableOf).anyMatch(it -> !own.contains(it));
  }

  /** Names each such annotation together with the accessor that it is on, if any. */
  private Stream<String> inheritableOf(Class<?> owner) {
    var onAccessors =
        Stream.of(owner.getDeclaredMethods())
            .filter(it -> it.getParameterCount() == 0 && !Modifier.isStatic(it.getModifiers()))
            .flatMap(it -> changingFields(it.getName(), it));
    return Stream.concat(changingFields("", owner), onAccessors);
  }

  private Stream<String> changingFields(String member, AnnotatedElement element) {
    return on(element)
        .filter(
            it ->
                switch (it.annotationType().getSimpleName()) {
                  case "JsonIgnore" ->
                      members.stream().map(Field::getName).anyMatch(member::equals);
                  case "JsonIgnoreProperties" -> element == type || !strings(it, "value").isEmpty();
                  case "JsonTypeInfo", "JsonSubTypes" -> !member.isEmpty();
                  default -> true;
                })
        .map(it -> member + "@" + it.annotationType().getSimpleName());
  }

  private static Stream<Class<?>> above(Class<?> type) {
    return Stream.of(type.getInterfaces()).flatMap(it -> Stream.concat(Stream.of(it), above(it)));
  }

  private static Stream<Class<?>> below(Class<?> type) {
    return Stream.ofNullable(type.getPermittedSubclasses())
        .flatMap(Stream::of)
        .flatMap(it -> Stream.concat(Stream.of(it), below(it)));
  }

  private void onClass(Annotation annotation) {
    var value = strings(annotation, "value");
    switch (annotation.annotationType().getSimpleName()) {
      case "JsonSubTypes" ->
          custom |= subTypesOf(type).anyMatch(it -> !strings(it, "names").isEmpty());
      case "JsonIgnoreProperties" ->
          custom |= members.stream().map(Field::getName).anyMatch(value::contains);
      case "JsonTypeName" -> value.forEach(name -> typeName = name);
      case "JsonTypeInfo" -> {
        custom |=
            !type.isInterface()
                || !List.of("NAME", "SIMPLE_NAME").containsAll(strings(annotation, "use"))
                || !strings(annotation, "include").contains("PROPERTY");
        discriminator = strings(annotation, "property").stream().findFirst().orElse("@type");
      }
      case "JsonNaming" -> {
        var strategy = String.join("", value);
        snakeCase = type.isRecord() && strategy.endsWith("$SnakeCaseStrategy");
        custom |= !snakeCase && !strategy.endsWith("$LowerCamelCaseStrategy");
      }
      default -> custom = true;
    }
  }

  private void onMember(String member, Annotation annotation) {
    var kind = annotation.annotationType().getSimpleName();
    var others = aliases.computeIfAbsent(member, any -> new ArrayList<>());
    if (members.stream().noneMatch(field -> field.getName().equals(member))) {
      custom |= !kind.equals("JsonIgnore");
    } else if (NAMING.contains(kind)) {
      strings(annotation, "value").forEach(name -> names.put(member, name));
      others.addAll(strings(annotation, "alternate"));
      custom |= !List.of("AUTO", "READ_WRITE").containsAll(strings(annotation, "access"));
    } else if (kind.equals("JsonAlias")) {
      others.addAll(strings(annotation, "value"));
    } else {
      custom = true;
    }
  }

  private Field field(String component) {
    try {
      var field = type.getDeclaredField(component);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type.getName() + " is not a proper record", e);
    }
  }

  private static Stream<Annotation> on(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .filter(
            each ->
                LIBRARIES.stream().anyMatch(each.annotationType().getName()::startsWith)
                    || each.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class))
        .filter(each -> !HARMLESS.contains(each.annotationType().getSimpleName()));
  }

  /** An element's values as text, less the empty ones. None if there is no such element. */
  private static List<String> strings(Annotation annotation, String element) {
    try {
      var value = annotation.annotationType().getMethod(element).invoke(annotation);
      return (value instanceof Object[] several ? Arrays.stream(several) : Stream.of(value))
          .map(Objects::toString)
          .filter(text -> !text.isEmpty())
          .toList();
    } catch (ReflectiveOperationException noSuchElement) {
      return List.of();
    }
  }
}
