package dev.fermata.continuations.library;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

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
}
