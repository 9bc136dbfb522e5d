package dev.fermata.node.sandbox;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.Collections;

/**
 * Suspends and stops this JVM's own threads through its tool interface (JVM TI), as a debugger
 * does. Java itself has had no way to stop a thread since version 20. The C functions are called
 * through {@code java.lang.foreign}, so there is no native code of ours.
 *
 * <p>Every argument is passed as a 64-bit word. The indexes are those of {@code jni.h} and {@code
 * jvmti.h}, which the two specifications fix.
 */
@SuppressWarnings("restricted") // Calling C is the purpose.
final class Jvmti {
  private static final int GET_ENV = 6;
  private static final int JNI_VERSION = 0x0015_0000;
  private static final int JVMTI_VERSION = 0x3001_0200;

  private static final int FIND_CLASS = 6;
  private static final int NEW_GLOBAL_REF = 21;
  private static final int NEW_OBJECT = 30;
  private static final int GET_METHOD_ID = 33;
  private static final int GET_STATIC_METHOD_ID = 113;
  private static final int CALL_STATIC_OBJECT_METHOD = 116;

  private static final int SUSPEND_THREAD = 4;
  private static final int RESUME_THREAD = 5;
  private static final int STOP_THREAD = 6;
  private static final int ADD_CAPABILITIES = 141;
  private static final int CAN_SIGNAL_THREAD = 1 << 10;
  private static final int CAN_SUSPEND = 1 << 20;
  private static final int CAPABILITIES_BYTES = 16;

  private final long vm;
  private final long jvmti;
  private final long stopError;
  private final MethodHandle suspend;
  private final MethodHandle resume;
  private final MethodHandle stop;

  /** Throws a runtime exception if this JVM refuses, as it does while a debugger is attached. */
  Jvmti() {
    try (var arena = Arena.ofConfined()) {
      var library = Path.of(System.getProperty("java.home"), "lib", "server");
      var symbols =
          SymbolLookup.libraryLookup(library.resolve(System.mapLibraryName("jvm")), Arena.global());
      var found = arena.allocate(JAVA_LONG);
      var getVms = downcall(symbols.findOrThrow("JNI_GetCreatedJavaVMs"), JAVA_INT, 3);
      check(
          "finding the JVM", call(getVms, found.address(), 1, arena.allocate(JAVA_INT).address()));
      vm = found.get(JAVA_LONG, 0);
      jvmti = environment(JVMTI_VERSION);

      var wanted = arena.allocate(CAPABILITIES_BYTES, Long.BYTES);
      wanted.set(JAVA_INT, 0, CAN_SIGNAL_THREAD | CAN_SUSPEND);
      var add = function(jvmti, ADD_CAPABILITIES, JAVA_INT, 1);
      check("asking for the right to stop threads", call(add, wanted.address()));
      suspend = function(jvmti, SUSPEND_THREAD, JAVA_INT, 1);
      resume = function(jvmti, RESUME_THREAD, JAVA_INT, 1);
      stop = function(jvmti, STOP_THREAD, JAVA_INT, 2);

      long jni = environment(JNI_VERSION);
      long type = keep(jni, FIND_CLASS, arena.allocateFrom("java/lang/UnknownError").address());
      stopError = keep(jni, NEW_OBJECT, type, method(jni, GET_METHOD_ID, type, "<init>", "()V"), 0);
    }
  }

  /** The handle of the calling thread. It is never released, so ask once for each thread. */
  long currentThread() {
    try (var arena = Arena.ofConfined()) {
      long jni = environment(JNI_VERSION);
      long type = keep(jni, FIND_CLASS, arena.allocateFrom("java/lang/Thread").address());
      long getter =
          method(jni, GET_STATIC_METHOD_ID, type, "currentThread", "()Ljava/lang/Thread;");
      return keep(jni, CALL_STATIC_OBJECT_METHOD, type, getter, 0);
    }
  }

  /** Suspends the thread, and returns whether that worked. It fails for a thread that has ended. */
  boolean suspend(long thread) {
    return call(suspend, thread) == 0;
  }

  void resume(long thread) {
    check("resuming a thread", call(resume, thread));
  }

  /** Makes the thread throw an {@link UnknownError} wherever it is, and interrupts it. */
  void stop(long thread) {
    check("stopping a thread", call(stop, thread, stopError));
  }

  private long environment(int version) {
    try (var arena = Arena.ofConfined()) {
      var found = arena.allocate(JAVA_LONG);
      check("GetEnv", call(function(vm, GET_ENV, JAVA_INT, 2), found.address(), version));
      return found.get(JAVA_LONG, 0);
    }
  }

  private static long method(long jni, int lookup, long type, String name, String descriptor) {
    try (var arena = Arena.ofConfined()) {
      return call(
          function(jni, lookup, JAVA_LONG, 3),
          type,
          arena.allocateFrom(name).address(),
          arena.allocateFrom(descriptor).address());
    }
  }

  /**
   * Calls a JNI function that returns a local reference, and makes that global. A local reference
   * lasts only until the thread next returns from any native method. So the two calls are composed
   * into one handle, whose second half has been linked by a dry run.
   */
  private static long keep(long jni, int index, long... arguments) {
    var makeGlobal = function(jni, NEW_GLOBAL_REF, JAVA_LONG, 1);
    var _ = call(makeGlobal, 0);
    var makeLocal = function(jni, index, JAVA_LONG, arguments.length);
    long global = call(MethodHandles.filterReturnValue(makeLocal, makeGlobal), arguments);
    if (global == 0) {
      throw new IllegalStateException("JNI function " + index + " returned null");
    }
    return global;
  }

  /** A function in the table of an interface pointer, with that pointer as its first argument. */
  private static MethodHandle function(long self, int index, MemoryLayout result, int arguments) {
    var table = MemorySegment.ofAddress(self).reinterpret(Long.BYTES).get(ADDRESS, 0);
    var address = table.reinterpret((index + 1L) * Long.BYTES).getAtIndex(ADDRESS, index);
    return MethodHandles.insertArguments(downcall(address, result, arguments + 1), 0, self);
  }

  private static MethodHandle downcall(MemorySegment address, MemoryLayout result, int arguments) {
    var words = Collections.nCopies(arguments, JAVA_LONG).toArray(MemoryLayout[]::new);
    var handle =
        Linker.nativeLinker().downcallHandle(address, FunctionDescriptor.of(result, words));
    return handle.asType(handle.type().changeReturnType(long.class));
  }

  /**
   * Calls a function with {@code invokeExact}. Other invocations create an adapter, which could
   * block on a lock that the suspended thread holds.
   */
  private static long call(MethodHandle function, long... words) {
    try {
      return switch (words.length) {
        case 1 -> (long) function.invokeExact(words[0]);
        case 2 -> (long) function.invokeExact(words[0], words[1]);
        default -> (long) function.invokeExact(words[0], words[1], words[2]);
      };
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static void check(String what, long error) {
    if (error != 0) {
      throw new IllegalStateException(what + " failed with error " + error);
    }
  }
}
