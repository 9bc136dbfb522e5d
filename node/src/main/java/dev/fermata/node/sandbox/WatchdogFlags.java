package dev.fermata.node.sandbox;

import java.util.List;

/** What a JVM with a {@link Watchdog} must be started with. */
public final class WatchdogFlags {
  public static final List<String> ALL =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          // After a recursion inside the JDK, the program's line is far down the stack.
          "-XX:MaxJavaStackTraceDepth=100000",
          // A thread can be stopped only at a safepoint. The machine code that replaces
          // String.indexOf has none, though it can take quadratic time.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:DisableIntrinsic=_indexOfL,_indexOfU,_indexOfUL,_indexOfIL,_indexOfIU,_indexOfIUL");

  private WatchdogFlags() {}
}
