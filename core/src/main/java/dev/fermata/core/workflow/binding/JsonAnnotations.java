package dev.fermata.core.workflow.binding;

import dev.fermata.api.Retired;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the annotations of Jackson, Gson and JSON-B say about one class. Those that only name things
 * are obeyed, and the others are reported, so that none is ignored silently. They are read from the
 * class file, because reflection hides annotations whose library is not in the program's JAR.
 */
final class JsonAnnotations {
  private static final List<String> LIBRARIES =
      List.of("com.fasterxml.jackson.", "tools.jackson.", "com.google.gson.", "jakarta.json.");

  private static final String OLD_JSON_B = "javax.json.";

  /** These change nothing about the JSON's content. */
  private static final Set<String> HARMLESS =
      Set.of("JsonPropertyOrder", "JsonPropertyDescription", "JsonClassDescription");

  private static final ClassValue<JsonAnnotations> KNOWN =
      new ClassValue<>() {
        @Override
        protected JsonAnnotations computeValue(Class<?> type) {
          return new JsonAnnotations(type);
        }
      };

  /** On a supertype these are about its own variants, and say nothing of a subtype's fields. */
  private static final Set<String> OF_VARIANTS = Set.of("JsonTypeInfo", "JsonSubTypes");

  /** An annotation on an accessor, or with an empty member on the class itself. */
  private record Placed(String member, Annotation annotation) {
    boolean overrides(Placed other) {
      return member.equals(other.member) && nameOf(annotation).equals(nameOf(other.annotation));
    }
  }

  private final Class<?> type;

  /** Those that Jackson would apply to subtypes too. */
  private final List<Placed> inheritable = new ArrayList<>();

  private final Map<String, String> names = new HashMap<>();
  private final Map<String, Set<String>> aliases = new HashMap<>();
  private final Map<ClassDesc, String> variantNames = new HashMap<>();
  private final Set<String> retired = new LinkedHashSet<>();
  private final Set<String> unsupported = new LinkedHashSet<>();
  private UnaryOperator<String> naming = name -> name;
  private String discriminator = "type";
  private String typeName;

  private JsonAnnotations(Class<?> type) {
    this.type = type;
    typeName = type.getSimpleName();
    var own = type.getAnnotation(Retired.class);
    if (own != null) {
      retired.addAll(List.of(own.value()));
    }
    classFile(type.getName()).ifPresent(this::read);
    if (!type.isInterface()) {
      supertypesOf(type).forEach(this::refuseInherited);
    }
  }

  static JsonAnnotations of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** The name in JSON of a record's component or an enum's constant. */
  String jsonName(String member) {
    var name = names.get(member);
    return name != null ? name : naming.apply(member);
  }

  /** Other names under which a component is read. */
  List<String> aliases(String member) {
    return List.copyOf(aliases.getOrDefault(member, Set.of()));
  }

  /** Whether a field that the record does not have may be dropped. */
  boolean isRetired(String field) {
    return retired.contains(field);
  }

  List<String> retired() {
    return List.copyOf(retired);
  }

  String discriminator() {
    return discriminator;
  }

  String variantName(Class<?> variant) {
    return variantNames.getOrDefault(
        ClassDesc.ofDescriptor(variant.descriptorString()), of(variant).typeName);
  }

  /** The annotations that are not obeyed, each with the member that it is on. */
  List<String> unsupported() {
    return List.copyOf(unsupported);
  }

  /**
   * Where another interface than this sealed one would have Jackson name a variant otherwise. Only
   * the declared type's own annotations are obeyed.
   */
  List<String> unsupportedFor(Class<?> variant) {
    var found = new ArrayList<String>();
    var descriptor = ClassDesc.ofDescriptor(variant.descriptorString());
    for (var other : supertypesOf(variant)) {
      boolean isAbove = other.type.isAssignableFrom(type);
      var name = other.variantNames.getOrDefault(descriptor, variantName(variant));
      if ((isAbove || type.isAssignableFrom(other.type))
          && !variantNames.containsKey(descriptor)
          && !name.equals(variantName(variant))) {
        found.add("@JsonSubTypes on " + other.type.getSimpleName() + inPlaceOf(type));
      }
      if (isAbove && !hasOwn("JsonTypeInfo") && !other.discriminator.equals(discriminator)) {
        found.add("@JsonTypeInfo on " + other.type.getSimpleName() + inPlaceOf(type));
      }
    }
    return found;
  }

  private void refuseInherited(JsonAnnotations supertype) {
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

  private static List<JsonAnnotations> supertypesOf(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .flatMap(it -> Stream.concat(Stream.of(of(it)), supertypesOf(it).stream()))
        .distinct()
        .toList();
  }

  private void read(ClassModel model) {
    on(model).forEach(annotation -> inheritable.add(new Placed("", annotation)));
    on(model).forEach(this::onClass);
    for (var field : model.fields()) {
      var name = field.fieldName().stringValue();
      if (type.isEnum() ? isConstant(field.fieldTypeSymbol()) : components().contains(name)) {
        on(field).forEach(annotation -> onMember(name, annotation));
      } else {
        on(field).forEach(annotation -> onOther(name, annotation));
      }
    }
    model.methods().forEach(this::read);
  }

  private void read(MethodModel method) {
    var name = method.methodName().stringValue();
    var parameters = method.methodTypeSymbol().parameterList();
    if (parameters.isEmpty() && !method.flags().has(AccessFlag.STATIC)) {
      on(method).forEach(annotation -> inheritable.add(new Placed(name, annotation)));
    }
    if (parameters.isEmpty() && components().contains(name)) {
      on(method).forEach(annotation -> onMember(name, annotation));
    } else if (name.equals("<init>") && type.isRecord() && parameters.equals(componentTypes())) {
      var byParameter =
          method.findAttribute(Attributes.runtimeVisibleParameterAnnotations()).stream()
              .flatMap(attribute -> attribute.parameterAnnotations().stream())
              .toList();
      for (int i = 0; i < byParameter.size(); i++) {
        var component = components().get(i);
        ofLibraries(byParameter.get(i).stream()).forEach(each -> onMember(component, each));
      }
    } else {
      on(method).forEach(annotation -> onOther(name, annotation));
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

  private void onSubType(AnnotationValue value) {
    if (value instanceof AnnotationValue.OfAnnotation nested) {
      if (!strings(nested.annotation(), "names").isEmpty()) {
        unsupported.add("@JsonSubTypes with `names` on " + type.getSimpleName());
      }
      for (var variant : values(nested.annotation(), "value")) {
        if (variant instanceof AnnotationValue.OfClass named) {
          strings(nested.annotation(), "name")
              .forEach(name -> variantNames.put(named.classSymbol(), name));
        }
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
    aliases.computeIfAbsent(member, _ -> new LinkedHashSet<>()).addAll(more);
  }

  private void refuse(String member, Annotation annotation) {
    if (!HARMLESS.contains(nameOf(annotation))) {
      unsupported.add("@" + nameOf(annotation) + " on " + type.getSimpleName() + member);
    }
  }

  private boolean isConstant(ClassDesc fieldType) {
    return fieldType.descriptorString().equals(type.descriptorString());
  }

  private List<String> components() {
    return type.isRecord()
        ? Arrays.stream(type.getRecordComponents()).map(each -> each.getName()).toList()
        : List.of();
  }

  private List<ClassDesc> componentTypes() {
    return Arrays.stream(type.getRecordComponents())
        .map(each -> ClassDesc.ofDescriptor(each.getType().descriptorString()))
        .toList();
  }

  private List<Annotation> on(AttributedElement element) {
    return ofLibraries(allOn(element));
  }

  private static Stream<Annotation> allOn(AttributedElement element) {
    return element.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream());
  }

  private List<Annotation> ofLibraries(Stream<Annotation> annotations) {
    return annotations
        .filter(it -> isKnown(it) || nameOf(it).startsWith(OLD_JSON_B) || isBundle(it))
        .toList();
  }

  private static boolean isKnown(Annotation annotation) {
    return LIBRARIES.stream().anyMatch((annotation.classSymbol().packageName() + ".")::startsWith);
  }

  /** Whether it is one of the program's own that stands for some of Jackson's. */
  private boolean isBundle(Annotation annotation) {
    return classFile(nameOf(annotation)).stream()
        .flatMap(JsonAnnotations::allOn)
        .anyMatch(it -> nameOf(it).equals("JacksonAnnotationsInside"));
  }

  /** It is qualified unless the annotation is of a library that is obeyed. */
  private static String nameOf(Annotation annotation) {
    var symbol = annotation.classSymbol();
    return isKnown(annotation) || symbol.packageName().isEmpty()
        ? symbol.displayName()
        : symbol.packageName() + "." + symbol.displayName();
  }

  private static List<AnnotationValue> values(Annotation annotation, String element) {
    return annotation.elements().stream()
        .filter(each -> each.name().equalsString(element))
        .flatMap(
            each ->
                each.value() instanceof AnnotationValue.OfArray array
                    ? array.values().stream()
                    : Stream.of(each.value()))
        .toList();
  }

  /** An element's strings, enum constants and classes as text, less the empty ones. */
  private static List<String> strings(Annotation annotation, String element) {
    var strings = new ArrayList<String>();
    for (var value : values(annotation, element)) {
      switch (value) {
        case AnnotationValue.OfString text -> strings.add(text.stringValue());
        case AnnotationValue.OfEnum constant -> strings.add(constant.constantName().stringValue());
        case AnnotationValue.OfClass named -> strings.add(named.classSymbol().displayName());
        default -> {}
      }
    }
    strings.removeIf(String::isEmpty);
    return strings;
  }

  private Optional<ClassModel> classFile(String name) {
    var loader = type.getClassLoader();
    var path = name.replace('.', '/') + ".class";
    try (var in = loader == null ? null : loader.getResourceAsStream(path)) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
