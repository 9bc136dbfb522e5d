package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DCONST_1;
import static org.objectweb.asm.Opcodes.DMUL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.I2D;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEWARRAY;

import dev.fermata.continuations.library.Weights;
import dev.fermata.continuations.loader.Code.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Has {@link Weights} weigh the operands wherever one instruction can stand for much work. */
final class Scales {
  private static final Pattern HAS_SIZE =
      Pattern.compile(
          "\\[.*|java/(lang/(String.*|CharSequence|Iterable)|math/Big.*"
              + "|util/\\w*(Collection|List|Set|Map|Queue|Deque|Stack))");

  /** Methods that do not go through their receiver, however large it is. */
  private static final Pattern QUICK =
      Pattern.compile(
          "size|length|(add|put)All|isEmpty|(get|set|put|add|offer|poll|peek|push|pop|compute|merge|replace"
              + "|remove)(First|Last|OrDefault|IfAbsent|IfPresent|CharAt|\\w+Entry)?"
              + "|(first|last|floor|ceiling|higher|lower)(Key|Entry)?|containsKey|\\w*[iI]terator"
              + "|keySet|values|entrySet|sub\\w+|(head|tail)(Map|Set)|reversed|append|setLength"
              + "|charAt|codePointAt|startsWith|endsWith|signum|scale|bitLength|testBit");

  /** Static methods that touch only a little of what they are given. */
  private static final Pattern SKIMS = Pattern.compile("swap|binarySearch|unmodifiable.*|asList");

  private static final Pattern SHIFTS = Pattern.compile("(add|remove)(\\(I|First\\().*");
  private static final Pattern SEARCHES = Pattern.compile("contains|remove");

  /** Methods whose first int is a number of elements to make room for. */
  private static final Pattern RESERVES =
      Pattern.compile("<init>|new\\w+|copyOf|nCopies|ensureCapacity|setLength|repeat|shiftLeft");

  private static final Pattern GENERATES = Pattern.compile("iterate|generate|range(Closed)?");
  private static final int REFERENCE_BYTES = 8;

  private final KnownClasses known;
  private final MethodNode method;
  private final int firstTemporary;

  Scales(KnownClasses known, MethodNode method) {
    this.known = known;
    this.method = method;
    firstTemporary = method.maxLocals;
  }

  void apply() {
    method.maxStack += 6;
    for (var instruction : method.instructions.toArray()) {
      switch (instruction) {
        case IntInsnNode array when array.getOpcode() == NEWARRAY ->
            weighArray(array, 1, 1 << (array.operand & 3)); // The operand encodes the width.
        case TypeInsnNode array when array.getOpcode() == ANEWARRAY ->
            weighArray(array, 1, REFERENCE_BYTES);
        case MultiANewArrayInsnNode array -> weighArray(array, array.dims, REFERENCE_BYTES);
        case InvokeDynamicInsnNode call when call.name.startsWith("makeConcat") ->
            weighResult(call);
        case MethodInsnNode call
            when call.owner.startsWith("[") || known.jdk(call.owner).isPresent() ->
            weighCall(call);
        default -> {}
      }
    }
  }

  private void weighArray(AbstractInsnNode allocation, int dimensions, int bytesEach) {
    withOperands(
        allocation,
        Collections.nCopies(dimensions, Type.INT_TYPE),
        lengths -> allocated(lengths, bytesEach));
  }

  private void weighCall(MethodInsnNode call) {
    boolean hasReceiver = call.getOpcode() != INVOKESTATIC && !call.name.equals("<init>");
    List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (hasReceiver) {
      operands.addFirst(Type.getObjectType(call.owner));
    }
    if (call.name.equals("arraycopy")) {
      withOperands(call, List.of(Type.INT_TYPE), length -> allocated(length, 1));
    } else if (hasReceiver && SHIFTS.matcher(call.name + call.desc).matches()) {
      withOperands(call, operands, slots -> shifted(slots, call.name.endsWith("First")));
    } else {
      withOperands(call, operands, slots -> weighOperands(call, slots, hasReceiver));
    }
    if (call.desc.endsWith(")Ljava/lang/String;")) {
      weighResult(call);
    }
    if (call.owner.startsWith("java/util/stream/") && GENERATES.matcher(call.name).matches()) {
      method.instructions.insert(
          call,
          list(
              call(Weights.class, "generated", BaseStream.class),
              new TypeInsnNode(CHECKCAST, call.owner)));
    }
  }

  private static InsnList weighOperands(
      MethodInsnNode call, List<Slot> slots, boolean hasReceiver) {
    var code = new InsnList();
    for (Slot slot : slots) {
      boolean isReceiver = hasReceiver && slot == slots.getFirst();
      if (!hasSize(slot.type()) || SKIMS.matcher(call.name).matches()) {
        continue;
      }
      if (isReceiver
          && SEARCHES.matcher(call.name).matches()
          && call.desc.startsWith("(Ljava/lang/Object;")) {
        code.add(list(slot.load(), call(Weights.class, "searched", Object.class)));
      } else if (!isReceiver || !QUICK.matcher(call.name).matches()) {
        code.add(list(slot.load(), call(Weights.class, "traversed", Object.class)));
      }
    }
    if (RESERVES.matcher(call.name).matches() && reservesRoom(call)) {
      slots.stream()
          .filter(slot -> slot.type().equals(Type.INT_TYPE))
          .findFirst()
          .ifPresent(count -> code.add(allocated(List.of(count), REFERENCE_BYTES)));
    }
    return code;
  }

  /** Of the constructors that take an int, only those of containers mean a capacity by it. */
  private static boolean reservesRoom(MethodInsnNode call) {
    return !call.name.equals("<init>")
        || (call.desc.startsWith("(I")
            && hasSize(Type.getObjectType(call.owner))
            && !call.owner.startsWith("java/math/"));
  }

  private static boolean hasSize(Type type) {
    return Code.isReference(type) && HAS_SIZE.matcher(type.getInternalName()).matches();
  }

  private void weighResult(AbstractInsnNode call) {
    method.instructions.insert(
        call, list(new InsnNode(DUP), call(Weights.class, "traversed", Object.class)));
  }

  private static InsnList shifted(List<Slot> operands, boolean atFront) {
    return list(
        operands.getFirst().load(),
        atFront ? Code.zero(Type.INT_TYPE) : operands.get(1).load(),
        call(Weights.class, "shifted", Object.class, int.class));
  }

  private static InsnList allocated(List<Slot> lengths, int bytesEach) {
    InsnList code = list(new InsnNode(DCONST_1));
    lengths.forEach(length -> code.add(list(length.load(), new InsnNode(I2D), new InsnNode(DMUL))));
    code.add(
        list(
            new LdcInsnNode(bytesEach), call(Weights.class, "allocated", double.class, int.class)));
    return code;
  }

  /** Runs {@code weigh}'s code before an instruction, with its operands set aside in locals. */
  private void withOperands(
      AbstractInsnNode instruction, List<Type> operands, Function<List<Slot>, InsnList> weigh) {
    List<Slot> slots = new ArrayList<>();
    int next = firstTemporary;
    for (Type operand : operands) {
      slots.add(new Slot(next, operand));
      next += operand.getSize();
    }
    InsnList code = weigh.apply(slots);
    if (code.size() > 0) {
      slots.forEach(slot -> code.insert(slot.store()));
      slots.forEach(slot -> code.add(slot.load()));
      method.instructions.insertBefore(instruction, code);
      method.maxLocals = Math.max(method.maxLocals, next);
    }
  }
}
