package dev.fermata.values;

import dev.fermata.api.Retired;
import dev.fermata.values.AnnotationReader.Annotation;
import dev.fermata.values.AnnotationReader.Member;
import dev.fermata.values.AnnotationReader.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the annotations of Jackson, Gson and JSON-B say about one class. Those that only name things
 * are obeyed, and the others are reported, so that none is ignored silently.
 */
public final class JsonNames {
  private static final List<String> LIBRARIES =
      List.of("com.fasterxml.jackson.", "tools.jackson.", "com.google.gson.", "jakarta.json.");

  private static final String OLD_JSON_B = "javax.json.";

  /** These change nothing about the JSON's content. */
  private static final Set<String> HARMLESS =
      Set.of("JsonPropertyOrder", "JsonPropertyDescription", "JsonClassDescription");

  /** On a supertype these are about its own variants, and say nothing of a subtype's fields. */
  private static final Set<String> OF_VARIANTS = Set.of("JsonTypeInfo", "JsonSubTypes");

  /** An annotation on an accessor, or with an empty member on the class itself. */
  private record Placed(String member, Annotation annotation) {
    boolean overrides(Placed other) {
      return member.equals(other.member) && nameOf(annotation).equals(nameOf(other.annotation));
    }
  }

  private final Class<?> type;
  private final AnnotationReader reader;

  /** Those that Jackson would apply to subtypes too. */
  private final List<Placed> inheritable = new ArrayList<>();

  private final Map<String, String> names = new HashMap<>();
  private final Map<String, Set<String>> aliases = new HashMap<>();
  private final Map<String, List<String>> otherNames = new HashMap<>();
  private final Map<String, String> variantNames = new HashMap<>();
  private final Set<String> retired = new LinkedHashSet<>();
  private final Set<String> unsupported = new LinkedHashSet<>();
  private UnaryOperator<String> naming = name -> name;
  private String discriminator = "type";
  private String typeName;

  JsonNames(Class<?> type, AnnotationReader reader) {
    this.reader = reader;
    this.type = type;
    typeName = type.getSimpleName();
    var own = type.getAnnotation(Retired.class);
    if (own != null) {
      retired.addAll(List.of(own.value()));
    }
    var declared = reader.membersOf(type);
    declared.forEach(this::read);
    if (!type.isInterface()) {
      supertypesOf(type).forEach(this::refuseInherited);
    }
    var members =
        type.isEnum()
            ? declared.stream()
                .filter(it -> it.place() == Place.CONSTANT)
                .map(Member::name)
                .toList()
            : components();
    var jsonNames = new HashSet<>(members.stream().map(this::jsonName).toList());
    for (var member : members) {
      var others = Stream.concat(aliases(member).stream(), Stream.of(member));
      otherNames.put(member, others.filter(name -> !jsonNames.contains(name)).toList());
      names.put(member, jsonName(member));
    }
  }

  /** The name in JSON of a record's component or an enum's constant. */
  public String jsonName(String member) {
    var name = names.get(member);
    return name != null ? name : naming.apply(member);
  }

  /** The other names that a member is read from, unless a member is written so. */
  public List<String> otherNames(String member) {
    return otherNames.getOrDefault(member, List.of());
  }

  /** The other names that annotations give to a member. */
  public List<String> aliases(String member) {
    return List.copyOf(aliases.getOrDefault(member, Set.of()));
  }

  /** Whether a field that the record does not have may be dropped. */
  public boolean isRetired(String field) {
    return retired.contains(field);
  }

  /** The fields that may be dropped. */
  public List<String> retired() {
    return List.copyOf(retired);
  }

  /** The field that names a sealed interface's variant. */
  public String discriminator() {
    return discriminator;
  }

  /** The name that this sealed interface gives to one of its records. */
  public String variantName(Class<?> variant) {
    return variantNames.getOrDefault(variant.getName(), reader.namesOf(variant).typeName);
  }

  /** The annotations that are not obeyed, each with the member that it is on. */
  public List<String> unsupported() {
    return List.copyOf(unsupported);
  }

  /**
   * Where another interface than this sealed one would have Jackson name a variant otherwise. Only
   * the declared type's own annotations are obeyed.
   */
  public List<String> unsupportedFor(Class<?> variant) {
    var found = new ArrayList<String>();
    for (var other : supertypesOf(variant)) {
      boolean isAbove = other.type.isAssignableFrom(type);
      var name = other.variantNames.getOrDefault(variant.getName(), variantName(variant));
      if ((isAbove || type.isAssignableFrom(other.type))
          && !variantNames.containsKey(variant.getName())
          && !name.equals(variantName(variant))) {
        found.add("@JsonSubTypes on " + other.type.getSimpleName() + inPlaceOf(type));
      }
      if (isAbove && !hasOwn("JsonTypeInfo") && !other.discriminator.equals(discriminator)) {
        found.add("@JsonTypeInfo on " + other.type.getSimpleName() + inPlaceOf(type));
      }
    }
    return found;
  }

  private void refuseInherited(JsonNames supertype) {
    for (var placed : supertype.inheritable) {
      if (wouldChangeFields(placed) && inheritable.stream().noneMatch(placed::overrides)) {
        var member = placed.member.isEmpty() ? "" : "." + placed.member;
        var place = supertype.type.getSimpleName() + member;
        unsupported.add("@" + nameOf(placed.annotation) + " on " + place + inPlaceOf(type));
      }
    }
  }

  private boolean wouldChangeFields(Placed inherited) {
    var name = nameOf(inherited.annotation);
    return switch (name) {
      case "JsonIgnore" -> components().contains(inherited.member);
      case "JsonIgnoreProperties" -> !strings(inherited.annotation, "value").isEmpty();
      default ->
          !HARMLESS.contains(name) && !(inherited.member.isEmpty() && OF_VARIANTS.contains(name));
    };
  }

  private boolean hasOwn(String name) {
    return inheritable.stream()
        .anyMatch(it -> it.member.isEmpty() && nameOf(it.annotation).equals(name));
  }

  private static String inPlaceOf(Class<?> type) {
    return ", and not on " + type.getSimpleName() + " itself,";
  }

  private List<JsonNames> supertypesOf(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .flatMap(it -> Stream.concat(Stream.of(reader.namesOf(it)), supertypesOf(it).stream()))
        .distinct()
        .toList();
  }

  private void read(Member member) {
    var name = member.name();
    for (var annotation : member.annotations()) {
      if (!isOfALibrary(annotation)) {
        continue;
      }
      if (member.place() == Place.CLASS || member.place() == Place.GETTER) {
        inheritable.add(new Placed(name, annotation));
      }
      switch (member.place()) {
        case CLASS -> onClass(annotation);
        case CANONICAL_CONSTRUCTOR -> onConstructor(annotation);
        case CONSTANT -> onMember(name, annotation);
        case OTHER_METHOD -> onOther(name, annotation);
        case FIELD, GETTER, PARAMETER -> {
          if (components().contains(name)) {
            onMember(name, annotation);
          } else {
            onOther(name, annotation);
          }
        }
      }
    }
  }

  /** A record is created by that constructor anyway, but never from one value. */
  private void onConstructor(Annotation annotation) {
    if (!nameOf(annotation).equals("JsonCreator")
        || !List.of("DEFAULT", "PROPERTIES").containsAll(strings(annotation, "mode"))) {
      refuse("'s constructor", annotation);
    }
  }

  private void onClass(Annotation annotation) {
    switch (nameOf(annotation)) {
      case "JsonIgnoreProperties" -> {
        retired.addAll(strings(annotation, "value"));
        if (components().stream().anyMatch(retired::contains)) {
          refuse("", annotation);
        }
      }
      case "JsonTypeName" -> strings(annotation, "value").forEach(name -> typeName = name);
      case "JsonTypeInfo" -> onTypeInfo(annotation);
      case "JsonSubTypes" -> values(annotation, "value").forEach(this::onSubType);
      case "JsonNaming" -> onNaming(annotation);
      default -> refuse("", annotation);
    }
  }

  private void onTypeInfo(Annotation annotation) {
    var use = strings(annotation, "use");
    var include = strings(annotation, "include");
    if (!type.isInterface()
        || !List.of("NAME", "SIMPLE_NAME").containsAll(use)
        || !List.of("PROPERTY").containsAll(include)) {
      refuse("", annotation);
    }
    discriminator = strings(annotation, "property").stream().findFirst().orElse("@type");
  }

  private void onSubType(Object value) {
    if (value instanceof Annotation nested) {
      if (!strings(nested, "names").isEmpty()) {
        unsupported.add("@JsonSubTypes with `names` on " + type.getSimpleName());
      }
      for (var variant : strings(nested, "value")) {
        strings(nested, "name").forEach(name -> variantNames.put(variant, name));
      }
    }
  }

  private void onNaming(Annotation annotation) {
    var strategy = String.join("", strings(annotation, "value"));
    if (type.isRecord() && strategy.endsWith("$SnakeCaseStrategy")) {
      // As in Jackson, a run of capitals is one word: "userID" becomes "user_id".
      naming = name -> name.replaceAll("(?<=[^A-Z_])(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
    } else if (!strategy.endsWith("$LowerCamelCaseStrategy")) {
      refuse("", annotation);
    }
  }

  private void onMember(String member, Annotation annotation) {
    switch (nameOf(annotation)) {
      case "JsonProperty", "SerializedName", "JsonbProperty" -> {
        strings(annotation, "value").forEach(name -> names.put(member, name));
        addAliases(member, strings(annotation, "alternate"));
        if (!List.of("AUTO", "READ_WRITE").containsAll(strings(annotation, "access"))) {
          refuse("." + member, annotation);
        }
      }
      case "JsonAlias" -> addAliases(member, strings(annotation, "value"));
      default -> refuse("." + member, annotation);
    }
  }

  /** Only components are written, so ignoring any other member is what happens anyway. */
  private void onOther(String member, Annotation annotation) {
    if (!nameOf(annotation).equals("JsonIgnore")) {
      refuse("." + member, annotation);
    }
  }

  private void addAliases(String member, List<String> more) {
    aliases.computeIfAbsent(member, any -> new LinkedHashSet<>()).addAll(more);
  }

  private void refuse(String member, Annotation annotation) {
    if (!HARMLESS.contains(nameOf(annotation))) {
      unsupported.add("@" + nameOf(annotation) + " on " + type.getSimpleName() + member);
    }
  }

  private List<String> components() {
    return type.isRecord()
        ? Arrays.stream(type.getRecordComponents()).map(each -> each.getName()).toList()
        : List.of();
  }

  /** That includes one of the program's own that stands for some of Jackson's. */
  private boolean isOfALibrary(Annotation annotation) {
    return isKnown(annotation.type())
        || annotation.type().startsWith(OLD_JSON_B)
        || annotation.typesOnItsClass().get().stream()
            .anyMatch(it -> isKnown(it) && it.endsWith(".JacksonAnnotationsInside"));
  }

  private static boolean isKnown(String annotation) {
    return LIBRARIES.stream().anyMatch(annotation::startsWith);
  }

  /** It is qualified unless the annotation is of a library that is obeyed. */
  private static String nameOf(Annotation annotation) {
    var type = annotation.type();
    return isKnown(type) ? type.substring(type.lastIndexOf('.') + 1) : type;
  }

  private static List<Object> values(Annotation annotation, String element) {
    return annotation.values().apply(element);
  }

  /** An element's strings, enum constants and classes as text, less the empty ones. */
  private static List<String> strings(Annotation annotation, String element) {
    return values(annotation, element).stream()
        .filter(value -> value instanceof String text && !text.isEmpty())
        .map(String.class::cast)
        .toList();
  }
}
