package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import dev.fermata.continuations.library.Text;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Proof, by the bytecode, that a record's constructor only tidies an immutable argument. It stores
 * the argument, perhaps with other white space at its ends, in another case or at another scale. Or
 * it stores a constant, but only in place of an argument that is null or blank.
 *
 * @param defaults those constants, but for null
 */
public record Tidying(List<Object> defaults) {
  private static final int MAX_HELPER_DEPTH = 3;

  private static final Pattern RESPELLS =
      Pattern.compile(
          "(java/lang/String|%s)\\.(trim|strip|stripLeading|stripTrailing|to(Lower|Upper)Case)\\(.*"
                  .formatted(Type.getInternalName(Text.class))
              + "|java/math/BigDecimal\\.(stripTrailingZeros\\(|setScale\\(I\\)).*"
              + "|java/util/Objects\\.requireNonNull\\(.*");

  // The sources of values. Any other is the instruction that made the value.
  private static final SourceValue ARGUMENT = new SourceValue(1, new InsnNode(0));
  private static final SourceValue IS_BLANK = new SourceValue(1, new InsnNode(0));
  private static final AbstractInsnNode UNKNOWN = new InsnNode(0);

  /** Empty if the constructor may do more to this component. */
  public static Optional<Tidying> of(Class<?> record, String component) {
    var constructor = CanonicalConstructor.codeOf(record);
    if (constructor == null) {
      return Optional.empty();
    }
    var arguments = new ArrayList<>(List.of(new SourceValue(1, UNKNOWN)));
    for (var each : record.getRecordComponents()) {
      int size = Type.getType(each.getType()).getSize();
      boolean isIt = each.getName().equals(component) && !each.getType().isPrimitive();
      arguments.add(isIt ? ARGUMENT : new SourceValue(size, UNKNOWN));
    }
    try {
      if (!new Flow(record, component, true, 0).run(constructor, arguments).equals(ARGUMENT)) {
        return Optional.empty();
      }
      var defaults = new ArrayList<Object>();
      for (var source : new Flow(record, component, false, 0).run(constructor, arguments).insns) {
        if (!ARGUMENT.insns.contains(source) && !isNull(source)) {
          var constant = constant(record, source);
          if (constant == null) {
            return Optional.empty();
          }
          defaults.add(constant);
        }
      }
      return Optional.of(new Tidying(defaults));
    } catch (AnalyzerException | ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  private static boolean isNull(AbstractInsnNode source) {
    return source.getOpcode() == ACONST_NULL
        || (source instanceof MethodInsnNode call
            && nameOf(call).equals("java/util/Optional.empty"));
  }

  private static @Nullable Object constant(Class<?> record, AbstractInsnNode source)
      throws ReflectiveOperationException {
    if (source instanceof FieldInsnNode read) {
      var owner = Class.forName(read.owner.replace('/', '.'), false, record.getClassLoader());
      var field = owner.getDeclaredField(read.name);
      int modifiers = field.getModifiers();
      return Modifier.isStatic(modifiers) && Modifier.isFinal(modifiers) && field.trySetAccessible()
          ? field.get(null)
          : null;
    }
    return source instanceof LdcInsnNode load && load.cst instanceof String text ? text : null;
  }

  private static String nameOf(MethodInsnNode call) {
    return call.owner + "." + call.name;
  }

  /** Follows the argument through one method, and through the static methods that it is given. */
  private static final class Flow extends SourceInterpreter {
    private final Class<?> record;
    private final String component;
    private final int depth;

    /** Whether to pass over the branches that only a null or blank argument takes. */
    private final boolean isGiven;

    Flow(Class<?> record, String component, boolean isGiven, int depth) {
      super(ASM9);
      this.record = record;
      this.component = component;
      this.isGiven = isGiven;
      this.depth = depth;
    }

    /** Returns what a constructor stores in the component, or what another method returns. */
    SourceValue run(MethodNode method, List<? extends SourceValue> arguments)
        throws AnalyzerException {
      if (!method.tryCatchBlocks.isEmpty() || method.instructions.size() == 0) {
        return new SourceValue(1, UNKNOWN);
      }
      var results = new HashSet<AbstractInsnNode>();
      var frames = new HashMap<AbstractInsnNode, Frame<SourceValue>>();
      var open = new ArrayDeque<>(List.of(method.instructions.getFirst()));
      frames.put(open.getFirst(), entryOf(method, arguments));
      while (!open.isEmpty()) {
        var at = open.remove();
        var frame = new Frame<>(frames.get(at));
        var top = frame.getStackSize() == 0 ? null : frame.getStack(frame.getStackSize() - 1);
        if (top != null && isResult(at)) {
          results.addAll(top.insns);
        }
        if (at.getOpcode() >= 0) {
          frame.execute(at, this);
        }
        for (var next : successors(at, top)) {
          var known = frames.putIfAbsent(next, new Frame<>(frame));
          if (known == null || known.merge(frame, this)) {
            open.add(next);
          }
        }
      }
      return new SourceValue(1, results);
    }

    private static Frame<SourceValue> entryOf(
        MethodNode method, List<? extends SourceValue> arguments) {
      var frame = new Frame<SourceValue>(method.maxLocals, method.maxStack);
      for (int local = 0; local < method.maxLocals; local++) {
        frame.setLocal(local, new SourceValue(1, UNKNOWN));
      }
      int local = 0;
      for (var argument : arguments) {
        frame.setLocal(local, argument);
        local += argument.size;
      }
      return frame;
    }

    private boolean isResult(AbstractInsnNode at) {
      return depth > 0
          ? at.getOpcode() == ARETURN
          : at.getOpcode() == PUTFIELD
              && at instanceof FieldInsnNode field
              && field.name.equals(component);
    }

    private List<AbstractInsnNode> successors(AbstractInsnNode at, @Nullable SourceValue top) {
      int opcode = at.getOpcode();
      var all = new ArrayList<AbstractInsnNode>();
      switch (at) {
        case JumpInsnNode jump -> {
          boolean isNotNull = isGiven && ARGUMENT.equals(top);
          boolean isFalse = isGiven && IS_BLANK.equals(top);
          if (!(isNotNull && opcode == IFNULL) && !(isFalse && opcode == IFNE)) {
            all.add(jump.label);
          }
          if (opcode != GOTO
              && !(isNotNull && opcode == IFNONNULL)
              && !(isFalse && opcode == IFEQ)) {
            all.add(at.getNext());
          }
        }
        case TableSwitchInsnNode table -> {
          all.addAll(table.labels);
          all.add(table.dflt);
        }
        case LookupSwitchInsnNode lookup -> {
          all.addAll(lookup.labels);
          all.add(lookup.dflt);
        }
        default -> {
          if (opcode != ATHROW && (opcode < IRETURN || opcode > RETURN)) {
            all.add(at.getNext());
          }
        }
      }
      return all;
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> operands) {
      var known = instruction instanceof MethodInsnNode call ? resultOf(call, operands) : null;
      return known == null ? super.naryOperation(instruction, operands) : known;
    }

    private @Nullable SourceValue resultOf(
        MethodInsnNode call, List<? extends SourceValue> operands) {
      if (RESPELLS.matcher(nameOf(call) + call.desc).matches()) {
        return operands.getFirst();
      }
      return switch (nameOf(call)) {
        case "java/lang/String.isBlank", "java/lang/String.isEmpty" ->
            ARGUMENT.equals(operands.getFirst()) ? IS_BLANK : null;
        case "java/util/Objects.requireNonNullElse" ->
            isGiven && ARGUMENT.equals(operands.getFirst())
                ? ARGUMENT
                : merge(operands.getFirst(), operands.getLast());
        default -> isHelper(call) ? inHelper(call, operands) : null;
      };
    }

    private boolean isHelper(MethodInsnNode call) {
      return call.getOpcode() == INVOKESTATIC
          && Type.getReturnType(call.desc).getSort() == Type.OBJECT
          && !call.owner.startsWith("java/")
          && depth < MAX_HELPER_DEPTH;
    }

    private @Nullable SourceValue inHelper(
        MethodInsnNode call, List<? extends SourceValue> operands) {
      if (operands.stream().noneMatch(it -> it.insns.containsAll(ARGUMENT.insns))) {
        return null;
      }
      var helper = CanonicalConstructor.codeOf(record, call.owner, call.name, call.desc);
      try {
        var flow = new Flow(record, component, isGiven, depth + 1);
        return helper == null ? null : flow.run(helper, operands);
      } catch (AnalyzerException _) {
        return null;
      }
    }
  }
}
