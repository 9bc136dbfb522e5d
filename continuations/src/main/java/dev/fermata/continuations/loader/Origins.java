package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds the {@link Origin} of the host's objects that one method passes back to the host. */
final class Origins {
  private static final Origin UNKNOWN = new Origin.Unknown();

  /** A longer chain of calls counts as unknown, which bounds the recursion. */
  private static final int MAX_CHAIN = 16;

  private final Host host;
  private final ClassNode type;
  private final MethodNode method;

  /** Null until they are needed, which in most methods is never. */
  private Frame<SourceValue> @Nullable [] frames;

  Origins(Host host, ClassNode type, MethodNode method) {
    this.host = host;
    this.type = type;
    this.method = method;
  }

  Origin ofFirstArgument(MethodInsnNode call) throws AnalyzerException {
    var parameters = Type.getArgumentTypes(call.desc);
    boolean takesHostObject =
        parameters.length > 0
            && parameters[0].getSort() == Type.OBJECT
            && host.offers(parameters[0].getInternalName());
    return takesHostObject ? ofOperand(call, parameters.length, MAX_CHAIN) : UNKNOWN;
  }

  /**
   * @param depth the operand's place on the stack before this instruction, where the top is 1
   */
  private Origin ofOperand(AbstractInsnNode user, int depth, int callsLeft)
      throws AnalyzerException {
    if (frames == null) {
      frames = new Analyzer<>(new Sources()).analyze(type.name, method);
    }
    var frame = frames[method.instructions.indexOf(user)];
    var sources = frame == null ? null : frame.getStack(frame.getStackSize() - depth).insns;
    if (sources == null || sources.size() != 1 || callsLeft == 0) {
      return UNKNOWN;
    }
    return switch (sources.iterator().next()) {
      case FieldInsnNode field when field.getOpcode() == GETSTATIC ->
          new Origin.Constant(Code.readable(field.owner), field.name);
      case MethodInsnNode call when host.offers(call.owner) ->
          new Origin.Result(
              HostCall.of(type, call, UNKNOWN),
              call.getOpcode() == INVOKESTATIC
                  ? UNKNOWN
                  : ofOperand(call, Type.getArgumentCount(call.desc) + 1, callsLeft - 1));
      default -> UNKNOWN;
    };
  }

  /** Follows values through local variables. */
  private static final class Sources extends SourceInterpreter {
    /** The source of a parameter, and of a value that depends on the path taken. */
    private static final AbstractInsnNode ELSEWHERE = new InsnNode(NOP);

    Sources() {
      super(ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), ELSEWHERE);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue merge(SourceValue one, SourceValue other) {
      return one.equals(other) ? one : new SourceValue(Math.min(one.size, other.size), ELSEWHERE);
    }
  }
}
