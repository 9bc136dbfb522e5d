package dev.fermata.core.workflow.binding;

import dev.fermata.values.AnnotationReader;
import dev.fermata.values.JsonNames;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads a program's annotations from its class files, because reflection hides those whose library
 * is not in its JAR.
 */
final class JsonAnnotations extends AnnotationReader {
  private static final JsonAnnotations READER = new JsonAnnotations();

  private JsonAnnotations() {}

  static JsonNames of(Class<?> type) {
    return READER.namesOf(type);
  }

  @Override
  protected List<Member> membersOf(Class<?> type) {
    var model = classFile(type, type.getName()).orElse(null);
    if (model == null) {
      return List.of();
    }
    var members = new ArrayList<Member>();
    members.add(new Member(Place.CLASS, "", on(type, model)));
    for (var field : model.fields()) {
      boolean isConstant = type.isEnum() && field.fieldType().equalsString(type.descriptorString());
      members.add(
          new Member(
              isConstant ? Place.CONSTANT : Place.FIELD,
              field.fieldName().stringValue(),
              on(type, field)));
    }
    for (var method : model.methods()) {
      var place = placeOf(type, method);
      members.add(new Member(place, method.methodName().stringValue(), on(type, method)));
      var byParameter =
          method.findAttribute(Attributes.runtimeVisibleParameterAnnotations()).stream()
              .flatMap(attribute -> attribute.parameterAnnotations().stream())
              .toList();
      for (int i = 0; place == Place.CANONICAL_CONSTRUCTOR && i < byParameter.size(); i++) {
        var annotations = byParameter.get(i).stream().map(it -> convert(type, it)).toList();
        members.add(
            new Member(Place.PARAMETER, type.getRecordComponents()[i].getName(), annotations));
      }
    }
    return members;
  }

  private static Place placeOf(Class<?> type, MethodModel method) {
    var parameters = method.methodTypeSymbol().parameterList();
    if (method.methodName().equalsString("<init>")) {
      return type.isRecord() && parameters.equals(componentTypesOf(type))
          ? Place.CANONICAL_CONSTRUCTOR
          : Place.OTHER_METHOD;
    }
    return parameters.isEmpty() && !method.flags().has(AccessFlag.STATIC)
        ? Place.GETTER
        : Place.OTHER_METHOD;
  }

  private static List<ClassDesc> componentTypesOf(Class<?> record) {
    return Arrays.stream(record.getRecordComponents())
        .map(each -> ClassDesc.ofDescriptor(each.getType().descriptorString()))
        .toList();
  }

  private static List<Annotation> on(Class<?> owner, AttributedElement element) {
    return element.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .map(it -> convert(owner, it))
        .toList();
  }

  private static Annotation convert(Class<?> owner, java.lang.classfile.Annotation annotation) {
    var type = nameOf(annotation.classSymbol());
    return new Annotation(
        type,
        name ->
            annotation.elements().stream()
                .filter(element -> element.name().equalsString(name))
                .flatMap(element -> valuesOf(owner, element.value()))
                .toList(),
        () ->
            classFile(owner, type).stream()
                .flatMap(it -> on(owner, it).stream())
                .map(Annotation::type)
                .toList());
  }

  private static Stream<Object> valuesOf(Class<?> owner, AnnotationValue value) {
    return switch (value) {
      case AnnotationValue.OfArray array ->
          array.values().stream().flatMap(it -> valuesOf(owner, it));
      case AnnotationValue.OfAnnotation nested -> Stream.of(convert(owner, nested.annotation()));
      case AnnotationValue.OfString text -> Stream.of(text.stringValue());
      case AnnotationValue.OfEnum constant -> Stream.of(constant.constantName().stringValue());
      case AnnotationValue.OfClass named -> Stream.of(nameOf(named.classSymbol()));
      default -> Stream.empty();
    };
  }

  private static String nameOf(ClassDesc type) {
    return type.packageName().isEmpty()
        ? type.displayName()
        : type.packageName() + "." + type.displayName();
  }

  private static Optional<ClassModel> classFile(Class<?> neighbour, String name) {
    var loader = neighbour.getClassLoader();
    var path = name.replace('.', '/') + ".class";
    try (var in = loader == null ? null : loader.getResourceAsStream(path)) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
