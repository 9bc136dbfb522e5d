package dev.fermata.continuations.loader;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the host offers to programs. Host code is never rewritten.
 *
 * @param classLoader finds the host's classes
 * @param packages those that a program may use, such as {@code dev.fermata.api}
 * @param waits picks the methods of those packages that may suspend. A program cannot implement
 *     such a method, nor call it beneath a stream or another callback. Each call renews the
 *     program's budget, so the host must bound how many there are.
 * @param entryPoints the annotation of the methods at which a program starts. Only what they can
 *     reach is loaded. If null, all classes are, and none counts as a library's
 * @param debugging whether a frame keeps even the locals that it will not read again. A debugger
 *     can show none of a frame's variables unless it can read them all
 * @param storedNames the host's classes by their names in checkpoints, so that they can be renamed
 *     or moved. A class that is not listed is stored under its Java name
 */
public record Host(
    ClassLoader classLoader,
    Set<String> packages,
    Predicate<Method> waits,
    @Nullable Class<? extends Annotation> entryPoints,
    boolean debugging,
    Map<String, Class<?>> storedNames) {
  public Host(ClassLoader classLoader, Set<String> packages, Predicate<Method> waits) {
    this(classLoader, packages, waits, null, false, Map.of());
  }

  public Host startingAt(Class<? extends Annotation> annotation) {
    return new Host(classLoader, packages, waits, annotation, debugging, storedNames);
  }

  public Host forDebugging() {
    return new Host(classLoader, packages, waits, entryPoints, true, storedNames);
  }

  public Host storing(Map<String, Class<?>> names) {
    return new Host(classLoader, packages, waits, entryPoints, debugging, names);
  }

  /** Whether a program may use the class with this internal name. */
  boolean offers(String name) {
    return packages.contains(
        name.substring(0, Math.max(0, name.lastIndexOf('/'))).replace('/', '.'));
  }
}
