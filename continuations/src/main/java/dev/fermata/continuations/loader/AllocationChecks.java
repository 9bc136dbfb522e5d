package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DCONST_1;
import static org.objectweb.asm.Opcodes.DMUL;
import static org.objectweb.asm.Opcodes.I2D;
import static org.objectweb.asm.Opcodes.NEWARRAY;

import dev.fermata.continuations.library.Allocations;
import dev.fermata.continuations.loader.Code.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Inserts {@link Allocations#check} wherever a method names the size of an allocation: a new array,
 * or the capacity of a JDK container. This only makes the usual mistakes fail fast. A host must
 * bound a program's memory by other means.
 */
final class AllocationChecks {
  /** Methods whose first int is a number of elements. */
  private static final Pattern TAKES_CAPACITY =
      Pattern.compile(
          "java/util/\\w*(List|Set|Map|Queue|Deque|Vector)\\.(<init>|new\\w+|ensureCapacity)\\(I.*"
              + "|java/lang/StringBuilder\\.(<init>|ensureCapacity|setLength)\\(I.*"
              + "|java/util/(Arrays\\.copyOf|Collections\\.nCopies)\\(.*");

  private static final int REFERENCE_BYTES = 4;

  private final MethodNode method;
  private final int firstTemporary;

  AllocationChecks(MethodNode method) {
    this.method = method;
    firstTemporary = method.maxLocals;
  }

  void apply() {
    method.maxStack += 6;
    for (var instruction : method.instructions.toArray()) {
      switch (instruction) {
        case IntInsnNode array when array.getOpcode() == NEWARRAY ->
            checkArray(array, 1, 1 << (array.operand & 3)); // The operand encodes the width.
        case TypeInsnNode array when array.getOpcode() == ANEWARRAY ->
            checkArray(array, 1, REFERENCE_BYTES);
        case MultiANewArrayInsnNode array -> checkArray(array, array.dims, REFERENCE_BYTES);
        case MethodInsnNode call
            when TAKES_CAPACITY.matcher(call.owner + "." + call.name + call.desc).matches() ->
            check(call, List.of(Type.getArgumentTypes(call.desc)), bytesEach(call));
        default -> {}
      }
    }
  }

  private static int bytesEach(MethodInsnNode call) {
    boolean bytes = call.owner.startsWith("java/lang/") || call.desc.endsWith("[B");
    return bytes ? 1 : REFERENCE_BYTES;
  }

  private void checkArray(AbstractInsnNode allocation, int dimensions, int bytesEach) {
    check(allocation, Collections.nCopies(dimensions, Type.INT_TYPE), bytesEach);
  }

  /** Stores the operands in locals, checks the product of the ints, and reloads the operands. */
  private void check(AbstractInsnNode instruction, List<Type> operands, int bytesEach) {
    List<Slot> slots = new ArrayList<>();
    int next = firstTemporary;
    for (Type operand : operands) {
      slots.add(new Slot(next, operand));
      next += operand.getSize();
    }
    var code = new InsnList();
    slots.reversed().forEach(slot -> code.add(slot.store()));
    code.add(new InsnNode(DCONST_1));
    slots.stream()
        .filter(slot -> slot.type().equals(Type.INT_TYPE))
        .forEach(length -> code.add(list(length.load(), new InsnNode(I2D), new InsnNode(DMUL))));
    code.add(
        list(
            new LdcInsnNode(bytesEach), call(Allocations.class, "check", double.class, int.class)));
    slots.forEach(slot -> code.add(slot.load()));
    method.instructions.insertBefore(instruction, code);
    method.maxLocals = Math.max(method.maxLocals, next);
  }
}
