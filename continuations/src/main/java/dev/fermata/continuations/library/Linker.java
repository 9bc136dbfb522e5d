package dev.fermata.continuations.library;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;

/** Links call sites of any arity to the stand-ins that take their operands as one array. */
public final class Linker {
  private Linker() {}

  /** Bootstraps a call of {@code target}, such as {@link FrozenSet#of}. */
  public static CallSite gather(
      MethodHandles.Lookup caller, String name, MethodType type, MethodHandle target) {
    return new ConstantCallSite(
        target.asFixedArity().asCollector(Object[].class, type.parameterCount()).asType(type));
  }

  /** Bootstraps a call of the named {@link Recipe}. */
  public static CallSite derive(
      MethodHandles.Lookup caller, String name, MethodType type, String recipe)
      throws ReflectiveOperationException {
    MethodType make = methodType(Object.class, Object[].class);
    return gather(
        caller, name, type, MethodHandles.lookup().bind(Recipe.named(recipe), "make", make));
  }

  /** Bootstraps a concatenation, or a record's {@code toString}, with {@link Printed} operands. */
  public static CallSite print(
      MethodHandles.Lookup caller,
      String name,
      MethodType type,
      MethodHandle bootstrap,
      Object... constants)
      throws Throwable {
    MethodHandle printed =
        MethodHandles.lookup()
            .findStatic(Printed.class, "of", methodType(Object.class, Object.class));
    boolean ofRecord = name.equals("toString");
    var arguments = new ArrayList<Object>(List.of(caller, name, ofRecord ? type : erased(type)));
    for (Object constant : constants) {
      arguments.add(
          constant instanceof MethodHandle getter && !getter.type().returnType().isPrimitive()
              ? MethodHandles.filterReturnValue(
                  getter.asType(getter.type().changeReturnType(Object.class)), printed)
              : constant);
    }
    MethodHandle target = ((CallSite) bootstrap.invokeWithArguments(arguments)).getTarget();
    for (int i = 0; !ofRecord && i < type.parameterCount(); i++) {
      if (!type.parameterType(i).isPrimitive()) {
        target = MethodHandles.filterArguments(target, i, printed);
      }
    }
    return new ConstantCallSite(target.asType(type));
  }

  private static MethodType erased(MethodType type) {
    return type.erase().changeReturnType(type.returnType());
  }
}
