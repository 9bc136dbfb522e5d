package dev.fermata.continuations.library;

import org.jspecify.annotations.Nullable;

/** The names of classes. The JVM numbers its lambdas and proxies as it makes them. */
public final class ClassNames {
  private ClassNames() {}

  @StandsIn(Class.class)
  public static String getName(Class<?> type) {
    return isNumbered(type) ? withoutNumber(type) : type.getName();
  }

  @StandsIn(Class.class)
  public static String getTypeName(Class<?> type) {
    return isNumbered(type) ? withoutNumber(type) : type.getTypeName();
  }

  @StandsIn(Class.class)
  public static String getSimpleName(Class<?> type) {
    String name = getName(type);
    return isNumbered(type) ? name.substring(name.lastIndexOf('.') + 1) : type.getSimpleName();
  }

  @StandsIn(Class.class)
  public static @Nullable String getCanonicalName(Class<?> type) {
    return isNumbered(type) ? null : type.getCanonicalName();
  }

  public static boolean isNumbered(Class<?> type) {
    return type.isArray()
        ? isNumbered(type.componentType())
        : type.isHidden() || Derived.isDerived(type);
  }

  private static String withoutNumber(Class<?> type) {
    if (type.isArray()) {
      return withoutNumber(type.componentType()) + "[]";
    }
    String name = type.getName();
    return type.isHidden() ? name.substring(0, name.indexOf('/')) : Derived.class.getName();
  }
}
