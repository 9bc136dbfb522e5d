package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static dev.fermata.continuations.loader.Code.readable;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import dev.fermata.continuations.library.Traps;
import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Enforces the rules on a library at run time, whereas the author's code is checked at load time.
 * Libraries have many paths that no workflow takes, such as logging a failure. So a forbidden
 * instruction becomes a {@linkplain Traps trap}, which halts the run only if it is reached.
 */
final class LibraryChecks {
  /**
   * An instruction that halts.
   *
   * @param onlyAfterLoading whether a static initializer may still run it
   */
  record Trap(String what, String instead, boolean onlyAfterLoading) {}

  private final KnownClasses known;
  private final Map<AbstractInsnNode, Trap> traps = new HashMap<>();

  LibraryChecks(KnownClasses known) {
    this.known = known;
  }

  Map<AbstractInsnNode, Trap> traps() {
    return traps;
  }

  void findTraps(ClassNode owner) {
    for (var method : owner.methods) {
      for (var instruction : method.instructions) {
        if (instruction.getOpcode() == PUTSTATIC && instruction instanceof FieldInsnNode field) {
          var what = "the static field " + readable(field.owner) + "." + field.name + " is changed";
          traps.put(instruction, new Trap(what, "No checkpoint would hold it.", true));
          continue;
        }
        boolean atLoad =
            instruction instanceof MethodInsnNode call && Allowlist.allowsWhileLoading(call);
        new RuleChecker(
                known,
                owner,
                it -> traps.putIfAbsent(instruction, new Trap(it.what(), it.instead(), atLoad)))
            .checkInLibrary(instruction);
      }
    }
  }

  /**
   * Inserts the traps, and removes locks and line numbers. Errors then point to the author's code.
   */
  void rewriteLibrary(ClassNode owner) {
    for (var method : owner.methods) {
      method.access &= ~ACC_SYNCHRONIZED; // Nothing that a lock could protect is shared.
      method.maxStack += 2;
      for (var instruction : method.instructions.toArray()) {
        var trap = traps.get(instruction);
        if (trap != null) {
          method.instructions.insertBefore(instruction, trapCode(owner, trap));
        } else if (instruction instanceof LineNumberNode) {
          method.instructions.remove(instruction);
        } else if (instruction.getOpcode() == MONITORENTER
            || instruction.getOpcode() == MONITOREXIT) {
          method.instructions.set(instruction, new InsnNode(POP));
        }
      }
    }
  }

  private static InsnList trapCode(ClassNode owner, Trap trap) {
    var message = new LdcInsnNode(trap.what + ". " + trap.instead);
    return trap.onlyAfterLoading
        ? list(
            message, classOf(owner), call(Traps.class, "haltOnceLoaded", String.class, Class.class))
        : list(message, call(Traps.class, "halt", String.class));
  }

  private static LdcInsnNode classOf(ClassNode owner) {
    return new LdcInsnNode(Type.getObjectType(owner.name));
  }
}
