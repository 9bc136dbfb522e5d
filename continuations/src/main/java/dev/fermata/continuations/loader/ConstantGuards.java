package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import dev.fermata.continuations.library.Traps;
import dev.fermata.continuations.loader.Code.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Keeps one method from changing the objects that are reachable from a library's static fields,
 * which all workflows share. It inserts a check before each write to a field or an array, and
 * before each JDK call that would write. It adds no jumps, so the method's stack maps stay valid.
 */
final class ConstantGuards {
  private static final Pattern CHANGES_RECEIVER =
      Pattern.compile(
          """
          java/util/(?!regex|stream)[\\w/$]+\\.(add|put|remove|clear|set|offer|poll|push|pop|compute|merge
            |replace|retain|sort|flip|getAnd|compareAnd|weakCompare|lazySet|\\w+AndGet|accept|combine)\\w*
          |java/util/BitSet\\.(and|andNot|or|xor)
          |java/util/Stack\\.insertElementAt
          """,
          Pattern.COMMENTS);

  /** An iterator or a buffer changes as it is read. A view of a constant may still be read. */
  private static final Pattern ADVANCES_RECEIVER =
      Pattern.compile(
          """
          java/util/[\\w$]*(Iterator|Spliterator|Enumeration|Tokenizer)[\\w$]*\\.(next|previous|try|forEach)\\w*
          |(java/lang/(StringBu\\w+|Appendable)|java/(io|nio|text|security|util/zip)/[\\w$]+|javax/crypto/Mac
            |java/util/regex/Match\\w+|java/util/stream/\\w*Stream(\\$Builder)?|java/time/format/\\w+Builder
            |java/util/Locale\\$Builder)
            \\.(?!(clone|toString|length|charAt|getAlgorithm|get\\w+Length)$)\\w+
          """,
          Pattern.COMMENTS);

  private static final Pattern CHANGES_FIRST_ARGUMENT =
      Pattern.compile(
          """
          java/util/Collections\\.(sort|reverse|swap|fill|copy|rotate|replaceAll|addAll)
          |java/lang/reflect/Array\\.set\\w*
          |java/util/regex/Matcher\\.append\\w+
          """,
          Pattern.COMMENTS);

  private static final Pattern CHANGES_LAST_ARRAY =
      Pattern.compile(
          """
          java/util/Arrays\\.(sort|fill|setAll)|java/nio/\\w+\\.(wrap|get)|java/io/\\w+\\.read\\w*
          |java/.*\\.(toArray|getChars|getBytes|toChars|copyInto)
          """,
          Pattern.COMMENTS);

  /** The types that {@code IASTORE} to {@code SASTORE} store. */
  private static final List<Type> ELEMENTS =
      Stream.of("I", "J", "F", "D", "Ljava/lang/Object;", "I", "I", "I")
          .map(Type::getType)
          .toList();

  private final KnownClasses known;
  private final ClassNode owner;
  private final MethodNode method;
  private final int firstTemporary;

  private ConstantGuards(KnownClasses known, ClassNode owner, MethodNode method) {
    this.known = known;
    this.owner = owner;
    this.method = method;
    firstTemporary = method.maxLocals;
  }

  static void apply(KnownClasses known, ClassNode owner) {
    for (var method : owner.methods) {
      if (!method.name.equals("<clinit>")) {
        var guards = new ConstantGuards(known, owner, method);
        method.maxStack += 4;
        for (var instruction : method.instructions.toArray()) {
          guards.guard(instruction);
        }
      }
    }
  }

  private void guard(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call && opcode != INVOKESPECIAL) {
      guardCall(call);
    } else if (opcode >= IASTORE && opcode <= SASTORE) {
      check(instruction, List.of(Type.INT_TYPE, ELEMENTS.get(opcode - IASTORE)), "haltIfConstant");
    } else if (opcode == PUTFIELD
        && instruction instanceof FieldInsnNode field
        && known.isLibrary(field.owner)
        && !(method.name.equals("<init>") && field.owner.equals(owner.name))) {
      guardWrite(field);
    }
  }

  private void guardCall(MethodInsnNode call) {
    var name = call.owner + "." + call.name;
    var arguments = List.of(Type.getArgumentTypes(call.desc));
    int changed = changedArgument(name, arguments);
    if (changed >= 0) {
      check(call, arguments.subList(changed + 1, arguments.size()), "haltIfViewOfConstant");
    }
    if (call.getOpcode() == INVOKESTATIC) {
      return;
    }
    if (CHANGES_RECEIVER.matcher(name).matches()) {
      check(call, arguments, "haltIfViewOfConstant");
    } else if (ADVANCES_RECEIVER.matcher(name).matches()) {
      check(call, arguments, "haltIfConstant");
    }
  }

  /** Returns the index of the argument that the call changes, or -1. */
  private static int changedArgument(String name, List<Type> arguments) {
    if (name.equals("java/lang/System.arraycopy")) {
      return 2;
    }
    if (CHANGES_FIRST_ARGUMENT.matcher(name).matches()) {
      return 0;
    }
    return CHANGES_LAST_ARRAY.matcher(name).matches()
        ? arguments.stream().map(Type::getSort).toList().lastIndexOf(Type.ARRAY)
        : -1;
  }

  /**
   * Guards a write to a field. Immutable objects often cache their hash, text or views. A hash or a
   * text may be cached in a constant, since it is deterministic. A view is created anew each time.
   */
  private void guardWrite(FieldInsnNode field) {
    var type = Type.getType(field.desc);
    boolean cache = isTransient(field) && method.desc.matches("\\(\\)[^V].*");
    if (cache && (method.name + field.desc).matches("hashCodeI|to\\w*StringLjava/lang/String;")) {
      return;
    }
    if (cache
        && Code.isReference(type)
        && isRead(field, AbstractInsnNode::getPrevious)
        && !isRead(field, AbstractInsnNode::getNext)) {
      var value = new Slot(firstTemporary, type);
      method.maxLocals = Math.max(method.maxLocals, firstTemporary + 1);
      method.instructions.insertBefore(
          field,
          list(
              value.store(),
              new InsnNode(DUP),
              new InsnNode(DUP),
              new FieldInsnNode(GETFIELD, field.owner, field.name, field.desc),
              value.load(),
              ownClass(),
              call(Traps.class, "toCache", Object.class, Object.class, Object.class, Class.class),
              new TypeInsnNode(CHECKCAST, type.getInternalName())));
    } else {
      check(field, List.of(type), "haltIfConstant");
    }
  }

  private boolean isTransient(FieldInsnNode use) {
    return known.lineage(use.owner).stream()
        .map(known.own::get)
        .filter(Objects::nonNull)
        .flatMap(type -> type.fields.stream())
        .anyMatch(field -> field.name.equals(use.name) && (field.access & ACC_TRANSIENT) != 0);
  }

  /** Whether the method reads the field before, or after, this write. */
  private static boolean isRead(FieldInsnNode write, UnaryOperator<AbstractInsnNode> direction) {
    return Stream.iterate(write, Objects::nonNull, direction)
        .anyMatch(
            it ->
                it.getOpcode() == GETFIELD
                    && it instanceof FieldInsnNode read
                    && read.name.equals(write.name));
  }

  /** Inserts a call that passes the object beneath these operands to a method of {@link Traps}. */
  private void check(AbstractInsnNode change, List<Type> operands, String trap) {
    var slots = new ArrayList<Slot>();
    int next = firstTemporary;
    for (var operand : operands) {
      slots.add(new Slot(next, operand));
      next += operand.getSize();
    }
    var code = new InsnList();
    slots.reversed().forEach(slot -> code.add(slot.store()));
    code.add(
        list(new InsnNode(DUP), ownClass(), call(Traps.class, trap, Object.class, Class.class)));
    slots.forEach(slot -> code.add(slot.load()));
    method.instructions.insertBefore(change, code);
    method.maxLocals = Math.max(method.maxLocals, next);
  }

  private LdcInsnNode ownClass() {
    return new LdcInsnNode(Type.getObjectType(owner.name));
  }
}
