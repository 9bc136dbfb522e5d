package dev.fermata.continuations.loader;

import dev.fermata.continuations.runtime.Location;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A place where a program calls its host, so that the host can find mistakes before it runs.
 *
 * @param owner the name of the host's class
 * @param method {@code <init>} for a constructor
 * @param literals the trailing arguments that are string or class literals
 * @param firstArgument where that argument comes from, if its type is one of the host's
 */
public record HostCall(
    Location location, String owner, String method, List<Object> literals, Origin firstArgument) {
  static HostCall of(ClassNode caller, MethodInsnNode call, Origin firstArgument) {
    var literals = new ArrayList<>();
    int arguments = Type.getArgumentCount(call.desc);
    for (var at = call.getPrevious(); literals.size() < arguments; at = at.getPrevious()) {
      if (at instanceof LdcInsnNode constant) {
        literals.addFirst(constant.cst);
      } else if (!(at instanceof LabelNode || at instanceof LineNumberNode)) {
        break; // Also at a stack map, where another path joins with other values.
      }
    }
    return new HostCall(
        Code.locationOf(caller, call),
        Code.readable(call.owner),
        call.name,
        literals,
        firstArgument);
  }

  /** Returns this call with its class literals loaded. */
  HostCall loadedBy(ClassLoader loader) {
    var loaded =
        literals.stream().map(value -> value instanceof Type type ? load(type, loader) : value);
    return new HostCall(location, owner, method, loaded.toList(), firstArgument);
  }

  private static Object load(Type type, ClassLoader loader) {
    return MethodType.fromMethodDescriptorString(Type.getMethodDescriptor(type), loader)
        .returnType();
  }
}
