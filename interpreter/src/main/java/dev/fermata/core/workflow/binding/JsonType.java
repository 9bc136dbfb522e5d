package dev.fermata.core.workflow.binding;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A declared Java type, with its type variables resolved, classified by how it maps to JSON. */
sealed interface JsonType
    permits Scalar,
        JsonType.EnumOf,
        JsonType.RecordOf,
        JsonType.SealedOf,
        JsonType.ListOf,
        JsonType.SetOf,
        JsonType.MapOf,
        JsonType.OptionalOf,
        JsonType.Unsupported {

  /** For a value whose declared type is not known. */
  JsonType UNKNOWN = new Unsupported(Object.class);

  /** Stands for a type that is made of more than {@link #MAX_PARTS} types. */
  JsonType TOO_LARGE = new Unsupported(JsonType.class);

  /**
   * A generic record can double its arguments at each level. Types are hashed and compared part by
   * part, so without this bound that could take for ever.
   */
  int MAX_PARTS = 1_000;

  /** A string: the constant's name. */
  record EnumOf(Class<?> type) implements JsonType {
    private static final ClassValue<Map<String, Object>> BY_NAME =
        new ClassValue<>() {
          @Override
          protected Map<String, Object> computeValue(Class<?> type) {
            var constants = List.of((Enum<?>[]) type.getEnumConstants());
            var byName = new HashMap<String, Object>();
            constants.forEach(it -> byName.putIfAbsent(name(it), it));
            constants.forEach(it -> byName.putIfAbsent(it.name(), it));
            for (var it : constants) {
              JsonAnnotations.of(type)
                  .aliases(it.name())
                  .forEach(alias -> byName.putIfAbsent(alias, it));
            }
            return byName;
          }
        };

    /** Also reads a constant's Java name and its aliases. */
    Object constant(String name) {
      var constant = find(name);
      if (constant == null) {
        throw new TypeMismatch("must be one of " + names());
      }
      return constant;
    }

    @Nullable Enum<?> find(String name) {
      return (Enum<?>) BY_NAME.get(type).get(name);
    }

    List<String> names() {
      return Arrays.stream(type.getEnumConstants())
          .map(constant -> name((Enum<?>) constant))
          .toList();
    }

    List<String> javaNames() {
      return Arrays.stream(type.getEnumConstants()).map(it -> ((Enum<?>) it).name()).toList();
    }

    static String name(Enum<?> constant) {
      return JsonAnnotations.of(constant.getDeclaringClass()).jsonName(constant.name());
    }
  }

  /** An object with a field for each component. */
  record RecordOf(Class<?> type, List<JsonType> arguments) implements JsonType {
    RecordShape shape() {
      return RecordShape.of(type);
    }

    JsonType typeOf(RecordShape.Component component) {
      return arguments.isEmpty()
          ? component.type()
          : resolve(component.field().getGenericType(), type, arguments);
    }
  }

  /** A sealed interface: the object of one of its records, with a field that says which. */
  record SealedOf(Class<?> type, List<JsonType> arguments) implements JsonType {
    private static final ClassValue<List<RecordOf>> RECORDS =
        new ClassValue<>() {
          @Override
          protected List<RecordOf> computeValue(Class<?> type) {
            return new SealedOf(type, List.of()).findRecords();
          }
        };

    /** The name of the field that names the variant. */
    String discriminator() {
      return JsonAnnotations.of(type).discriminator();
    }

    String nameOf(Class<?> variant) {
      return JsonAnnotations.of(type).variantName(variant);
    }

    /** The permitted types, with nested sealed interfaces flattened. */
    List<JsonType> variants() {
      var variants = new ArrayList<JsonType>();
      for (var permitted : type.getPermittedSubclasses()) {
        var variant = of(permitted, argumentsOf(permitted));
        var more = variant instanceof SealedOf nested ? nested.variants() : List.of(variant);
        more.stream().filter(each -> !variants.contains(each)).forEach(variants::add);
      }
      return variants;
    }

    List<RecordOf> records() {
      return arguments.isEmpty() ? RECORDS.get(type) : findRecords();
    }

    private List<RecordOf> findRecords() {
      return variants().stream()
          .filter(RecordOf.class::isInstance)
          .map(RecordOf.class::cast)
          .toList();
    }

    /** For {@code Ok<V> implements Result<V>}, V is whatever this Result's argument is. */
    private List<JsonType> argumentsOf(Class<?> permitted) {
      var variables = List.<Type>of(permitted.getTypeParameters());
      var resolved = new ArrayList<>(Collections.nCopies(variables.size(), UNKNOWN));
      for (var implemented : permitted.getGenericInterfaces()) {
        if (implemented instanceof ParameterizedType generic && generic.getRawType() == type) {
          for (int i = 0; i < arguments.size(); i++) {
            int variable = variables.indexOf(generic.getActualTypeArguments()[i]);
            if (variable >= 0) {
              resolved.set(variable, arguments.get(i));
            }
          }
        }
      }
      return resolved;
    }
  }

  record ListOf(JsonType item) implements JsonType {}

  /** An array in sorted order, so that equal sets have equal JSON. */
  record SetOf(JsonType item) implements JsonType {}

  /** An object whose field names are the keys as text. */
  record MapOf(JsonType key, JsonType value) implements JsonType {}

  /** The value, or null. */
  record OptionalOf(JsonType item) implements JsonType {}

  /** Cannot be decoded. A value is encoded all the same if its own class can be. */
  record Unsupported(Type type) implements JsonType {
    String why() {
      return type.getTypeName()
          + " cannot travel as JSON. Use strings, numbers, booleans, enums, java.time's types,"
          + " records and sealed interfaces of records, or a List, Set, Map or Optional of those.";
    }
  }

  static JsonType of(Type type) {
    return resolve(type, null, List.of());
  }

  /** Resolves a type that is written inside {@code owner}, which has these type arguments. */
  private static JsonType resolve(Type type, @Nullable Class<?> owner, List<JsonType> arguments) {
    return switch (type) {
      case Class<?> plain -> of(plain, List.of());
      case ParameterizedType generic -> {
        var own = Arrays.stream(generic.getActualTypeArguments());
        var resolved =
            of(
                (Class<?>) generic.getRawType(),
                own.map(each -> resolve(each, owner, arguments)).toList());
        boolean isOfThisType = resolved instanceof Unsupported && !resolved.equals(TOO_LARGE);
        yield isOfThisType ? new Unsupported(type) : resolved;
      }
      case TypeVariable<?> variable when variable.getGenericDeclaration() == owner ->
          arguments.get(
              List.of(variable.getGenericDeclaration().getTypeParameters()).indexOf(type));
      case WildcardType wildcard -> resolve(wildcard.getUpperBounds()[0], owner, arguments);
      default -> new Unsupported(type);
    };
  }

  private static JsonType of(Class<?> type, List<JsonType> arguments) {
    var scalar = Scalar.of(type);
    if (scalar != null) {
      return scalar;
    } else if (partsOf(arguments) > MAX_PARTS) {
      return TOO_LARGE;
    } else if (type.isRecord()) {
      return new RecordOf(type, arguments);
    } else if (type.isEnum()) {
      return new EnumOf(type);
    } else if (type.isInterface() && type.isSealed()) {
      return new SealedOf(type, arguments);
    } else if (arguments.isEmpty()) {
      return new Unsupported(type);
    } else if (type == List.class) {
      return new ListOf(arguments.getFirst());
    } else if (type == Set.class) {
      return new SetOf(arguments.getFirst());
    } else if (type == Optional.class) {
      return new OptionalOf(arguments.getFirst());
    } else if (type == Map.class) {
      return new MapOf(arguments.getFirst(), arguments.getLast());
    }
    return new Unsupported(type);
  }

  private static int partsOf(List<JsonType> types) {
    int parts = 0;
    for (var type : types) {
      parts +=
          switch (type) {
            case RecordOf(Class<?> _, var arguments) -> 1 + partsOf(arguments);
            case SealedOf(Class<?> _, var arguments) -> 1 + partsOf(arguments);
            case ListOf(var item) -> 1 + partsOf(List.of(item));
            case SetOf(var item) -> 1 + partsOf(List.of(item));
            case OptionalOf(var item) -> 1 + partsOf(List.of(item));
            case MapOf(var key, var value) -> 1 + partsOf(List.of(key, value));
            case Unsupported _ -> type.equals(TOO_LARGE) ? MAX_PARTS + 1 : 1;
            case Scalar _, EnumOf _ -> 1;
          };
    }
    return parts;
  }
}
