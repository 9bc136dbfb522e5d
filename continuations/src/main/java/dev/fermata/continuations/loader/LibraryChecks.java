package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static dev.fermata.continuations.loader.Code.readable;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import dev.fermata.continuations.library.Traps;
import dev.fermata.continuations.loader.Code.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Holds a library to the rules when it runs, where an author's code is held to them at load. Pure
 * library methods are full of paths that no workflow takes, such as logging a failure, so a
 * forbidden instruction becomes a {@linkplain Traps trap} instead of a refusal.
 */
final class LibraryChecks {
  private static final Pattern CHANGES_RECEIVER =
      Pattern.compile(
          "java/util/(?!regex|stream)[\\w/$]+\\.(add|put|remove|clear|set|offer|poll|push|pop|compute|merge"
              + "|replace|retain|sort|flip|getAnd|compareAnd|lazySet|\\w+AndGet)\\w*");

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
        new Vetter(
                known,
                owner,
                it -> traps.putIfAbsent(instruction, new Trap(it.what(), it.instead(), atLoad)))
            .checkInLibrary(instruction);
      }
    }
  }

  /** Its lines go too, so that errors and waits are located in the author's code. */
  void rewriteLibrary(ClassNode owner) {
    for (var method : owner.methods) {
      method.access &= ~ACC_SYNCHRONIZED; // Nothing that a lock could protect is shared.
      method.maxStack += 2;
      for (var instruction : method.instructions.toArray()) {
        var trap = traps.get(instruction);
        if (trap != null) {
          method.instructions.insertBefore(instruction, spring(owner, trap));
        } else if (instruction instanceof LineNumberNode) {
          method.instructions.remove(instruction);
        } else if (instruction.getOpcode() == MONITORENTER
            || instruction.getOpcode() == MONITOREXIT) {
          method.instructions.set(instruction, new InsnNode(POP));
        }
      }
    }
  }

  private static InsnList spring(ClassNode owner, Trap trap) {
    var message = new LdcInsnNode(trap.what + ". " + trap.instead);
    return trap.onlyAfterLoading
        ? list(
            message, classOf(owner), call(Traps.class, "haltOnceLoaded", String.class, Class.class))
        : list(message, call(Traps.class, "halt", String.class));
  }

  /** Keeps all code from changing the objects that a library's static fields lead to. */
  void guardConstants(ClassNode owner) {
    for (var method : owner.methods) {
      int firstTemporary = method.maxLocals;
      method.maxStack += 2;
      for (var instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call
            && call.getOpcode() != INVOKESTATIC
            && call.getOpcode() != INVOKESPECIAL
            && CHANGES_RECEIVER.matcher(call.owner + "." + call.name).matches()) {
          guard(owner, method, call, List.of(Type.getArgumentTypes(call.desc)), firstTemporary);
        } else if (instruction instanceof FieldInsnNode field
            && field.getOpcode() == PUTFIELD
            && known.isLibrary(field.owner)
            && !method.name.equals("<init>")
            && !isCache(field)) {
          guard(owner, method, field, List.of(Type.getType(field.desc)), firstTemporary);
        }
      }
    }
  }

  /** By convention, a transient field of an immutable object holds what can be computed again. */
  private boolean isCache(FieldInsnNode use) {
    return known.lineage(use.owner).stream()
        .map(known.own::get)
        .filter(Objects::nonNull)
        .flatMap(type -> type.fields.stream())
        .anyMatch(field -> field.name.equals(use.name) && (field.access & ACC_TRANSIENT) != 0);
  }

  private static void guard(
      ClassNode owner, MethodNode method, AbstractInsnNode change, List<Type> operands, int first) {
    var slots = new ArrayList<Slot>();
    int next = first;
    for (var operand : operands) {
      slots.add(new Slot(next, operand));
      next += operand.getSize();
    }
    var code = new InsnList();
    slots.reversed().forEach(slot -> code.add(slot.store()));
    code.add(
        list(
            new InsnNode(DUP),
            classOf(owner),
            call(Traps.class, "haltIfConstant", Object.class, Class.class)));
    slots.forEach(slot -> code.add(slot.load()));
    method.instructions.insertBefore(change, code);
    method.maxLocals = Math.max(method.maxLocals, next);
  }

  private static LdcInsnNode classOf(ClassNode owner) {
    return new LdcInsnNode(Type.getObjectType(owner.name));
  }
}
