package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;

/** Reflection on records and sealed interfaces, with their type variables resolved. */
final class Records {
  private static final TypeFactory TYPES = TypeFactory.defaultInstance();

  private static final ClassValue<Constructor<?>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> record) {
          return findConstructor(record);
        }
      };

  private Records() {}

  static Constructor<?> constructor(Class<?> record) {
    return CONSTRUCTORS.get(record);
  }

  private static Constructor<?> findConstructor(Class<?> record) {
    var parameters = Stream.of(record.getRecordComponents()).map(RecordComponent::getType);
    try {
      var constructor = record.getDeclaredConstructor(parameters.toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(record.getName() + " is not a proper record", e);
    }
  }

  static JavaType typeOf(Field component, JavaType record) {
    return TYPES.resolveMemberType(component.getGenericType(), record.getBindings());
  }

  /** A class, with the type arguments that follow from its being declared as a supertype. */
  static JavaType specialize(JavaType declared, Class<?> actual) {
    return declared.hasGenericTypes() && declared.isTypeOrSuperTypeOf(actual)
        ? TYPES.constructSpecializedType(declared, actual, true)
        : TYPES.constructType(actual);
  }

  static boolean isSealedInterface(Class<?> type) {
    return type.isInterface() && type.isSealed();
  }

  /** The records of a sealed interface, with those of the sealed interfaces that it permits. */
  static List<Class<?>> variants(Class<?> sealed) {
    return Stream.of(sealed.getPermittedSubclasses())
        .flatMap(each -> isSealedInterface(each) ? variants(each).stream() : Stream.of(each))
        .filter(Class::isRecord)
        .distinct()
        .toList();
  }
}
