package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SWAP;

import dev.fermata.continuations.loader.Code.Slot;
import dev.fermata.continuations.runtime.Frames;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * Instruments one method to use fuel. The method pays for all its code on entry and for a loop's
 * code at each iteration, counts its depth, and passes every exception to {@link Frames#caught}
 * before handling it.
 */
final class Meter {
  // Prices, in units of about one instruction.
  private static final long ITERATION = 4;
  private static final int ENTRY = 10;
  private static final int ALLOCATION = 40;

  /** The flat price of a call into the JDK. The host bounds its real cost by CPU time. */
  private static final int OUTSIDE_CALL = 25;

  /** The local that holds the thread's {@link Frames}. */
  final Slot frames;

  private final KnownClasses known;
  private final MethodNode method;
  private final Slot depth;
  private final Map<AbstractInsnNode, Long> loopCosts = new LinkedHashMap<>();
  private int totalCost;
  private boolean callsOut;

  /** Prices the method as it is now, before the code for saving frames is added. */
  Meter(KnownClasses known, MethodNode method) {
    this.known = known;
    this.method = method;
    frames = new Slot(method.maxLocals++, Type.getType(Frames.class));
    depth = new Slot(method.maxLocals++, Type.INT_TYPE);
    Map<LabelNode, Integer> costBefore = new HashMap<>();
    for (var instruction : method.instructions) {
      totalCost += costOf(instruction);
      if (instruction instanceof LabelNode label) {
        costBefore.put(label, totalCost);
      }
      targetsOf(instruction)
          .map(costBefore::get)
          .filter(Objects::nonNull) // Only a backward jump's label is known yet.
          .map(before -> totalCost - before + ITERATION)
          .forEach(cost -> loopCosts.merge(instruction, cost, Math::max));
      callsOut |= mayRunLong(instruction);
    }
  }

  /** Whether the method always ends quickly, as an accessor does, and so needs no metering. */
  boolean isTrivial() {
    return !callsOut && loopCosts.isEmpty() && method.tryCatchBlocks.isEmpty();
  }

  void apply() {
    InsnList code = method.instructions;
    loopCosts.forEach(
        (jump, cost) ->
            code.insertBefore(
                jump,
                list(
                    frames.load(), new LdcInsnNode(cost), call(Frames.class, "burn", long.class))));
    for (var instruction : code.toArray()) {
      if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        code.insertBefore(
            instruction, list(frames.load(), depth.load(), call(Frames.class, "leave", int.class)));
      }
    }
    Map<LabelNode, LabelNode> gates = new HashMap<>();
    method.tryCatchBlocks.forEach(
        block -> block.handler = gates.computeIfAbsent(block.handler, this::gate));
    code.insert(
        list(
            call(Frames.class, "current"),
            frames.store(),
            frames.load(),
            new LdcInsnNode(totalCost + ENTRY),
            call(Frames.class, "enter", int.class),
            depth.store()));
  }

  /** Adds code that runs before a handler. It is outside every try block, so a rethrow escapes. */
  private LabelNode gate(LabelNode handler) {
    var gate = new LabelNode();
    method.instructions.add(
        list(
            gate,
            new InsnNode(DUP),
            frames.load(),
            new InsnNode(SWAP),
            depth.load(),
            call(Frames.class, "caught", Throwable.class, int.class),
            new JumpInsnNode(GOTO, handler)));
    return gate;
  }

  private int costOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call when known.own.containsKey(call.owner) -> 1;
      case MethodInsnNode _, InvokeDynamicInsnNode _ -> OUTSIDE_CALL;
      default ->
          switch (instruction.getOpcode()) {
            case NEW, NEWARRAY, ANEWARRAY -> ALLOCATION;
            default -> instruction.getOpcode() < 0 ? 0 : 1;
          };
    };
  }

  private static boolean mayRunLong(AbstractInsnNode instruction) {
    return instruction instanceof InvokeDynamicInsnNode
        || (instruction instanceof MethodInsnNode call
            && !(call.name.equals("<init>") && call.owner.matches("java/lang/(Object|Record)")));
  }

  static Stream<LabelNode> targetsOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case JumpInsnNode jump -> Stream.of(jump.label);
      case TableSwitchInsnNode table -> Stream.concat(table.labels.stream(), Stream.of(table.dflt));
      case LookupSwitchInsnNode table ->
          Stream.concat(table.labels.stream(), Stream.of(table.dflt));
      default -> Stream.empty();
    };
  }
}
