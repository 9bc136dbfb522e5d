package dev.fermata.node.sandbox;

import dev.fermata.continuations.runtime.Location;

/**
 * Whether it is safe to stop a thread that has run a user's program for too long, judged by its
 * stack. The values go from safest to least safe. See {@link ThreadGuard}.
 */
enum StackSample {
  /** The thread touches only the program's own state, which is discarded if it is stopped. */
  STOPPABLE,

  /** The thread may be changing shared state, such as a cache. This lasts only briefly. */
  SHARED_STATE,

  /**
   * The JVM is loading, linking or initializing a class. An error there would break the class
   * permanently. This time is not charged to the program.
   */
  LOADING;

  private static final String[] LOADING_CLASSES = {
    "java.lang.ClassLoader",
    "java.lang.invoke.MethodHandleNatives",
    "java.lang.invoke.InvokerBytecodeGenerator",
    "java.lang.invoke.ClassSpecializer",
    "java.lang.reflect.Proxy$ProxyBuilder",
    "jdk.internal.classfile.",
    "jdk.internal.reflect.ReflectionFactory",
    "java.security.Provider",
    "sun.security.jca.",
    "javax.crypto.JceSecurity",
    "sun.util.locale.provider.",
    "sun.util.resources.",
  };

  private static final String[] SHARED_CLASSES = {
    "java.lang.ClassValue",
    "java.lang.ThreadLocal",
    "java.lang.invoke.MethodType",
    "java.lang.ref.",
    "java.time.zone.ZoneRulesProvider",
    "java.util.ResourceBundle",
    "java.util.WeakHashMap",
    "java.util.concurrent.",
    "jdk.internal.util.Referenced",
    "com.fasterxml.",
    "ch.qos.logback.",
  };

  /** A program may have these, and each change of one is a single instruction. */
  private static final String BOXES = "java.util.concurrent.atomic.Atomic";

  /**
   * Classifies a stack. It uses plain loops, since nothing may be linked while a thread is
   * suspended.
   */
  static StackSample of(StackTraceElement[] stack) {
    var verdict = STOPPABLE;
    // Whatever calls a program back must cope with its exceptions, and so with a stop too.
    boolean callsProgram = false;
    for (var frame : stack) {
      var type = frame.getClassName();
      if (type.equals(ThreadGuard.class.getName())) {
        break;
      }
      boolean inProgram = Location.LOADER_NAME.equals(frame.getClassLoaderName());
      if (frame.getMethodName().equals("<clinit>")) {
        // A program that is stopped while it initializes is discarded with its class loader.
        return inProgram ? verdict : LOADING;
      } else if (inProgram) {
        callsProgram = true;
      } else if (startsWithAny(type, LOADING_CLASSES)) {
        return LOADING;
      } else if (!callsProgram && startsWithAny(type, SHARED_CLASSES) && !type.startsWith(BOXES)) {
        verdict = SHARED_STATE;
      }
    }
    return verdict;
  }

  private static boolean startsWithAny(String name, String[] prefixes) {
    for (var prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
