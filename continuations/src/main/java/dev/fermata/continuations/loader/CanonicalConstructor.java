package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import dev.fermata.continuations.library.Ordered;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * What a record's canonical constructor provably does with its arguments, by its bytecode. Both
 * sets may be too small, and neither is ever too large.
 *
 * @param stored the components that are set to their own argument, or to an equal copy of it
 * @param untouched the components whose argument reaches no code that could change it in place
 */
public record CanonicalConstructor(Set<String> stored, Set<String> untouched) {
  /** These return their first argument, or an equal copy. */
  private static final Pattern RETURNS_ARGUMENT =
      Pattern.compile(
          "java/util/Objects\\.requireNonNull|com/google/common/base/Preconditions\\.checkNotNull"
              + "|(java/util/(List|Set|Map)|%s)\\.copyOf"
                  .formatted(Type.getInternalName(Ordered.class)));

  private static final Pattern ONLY_LOOKS =
      Pattern.compile(
          "java/util/\\w+\\.(size|isEmpty|isPresent|contains(Key|Value)?)"
              + "|kotlin/jvm/internal/Intrinsics\\.checkNotNull\\w*");

  /** Nothing is proven of a class whose file cannot be found or analysed. */
  public static CanonicalConstructor of(Class<?> record) {
    var flow = new Flow(record.getRecordComponents());
    var code = codeOf(record);
    try {
      if (code != null) {
        var _ = new Analyzer<>(flow).analyze(Type.getInternalName(record), code);
      }
      return flow.result();
    } catch (AnalyzerException _) {
      return new CanonicalConstructor(Set.of(), Set.of());
    }
  }

  static @Nullable MethodNode codeOf(Class<?> record) {
    var types = Arrays.stream(record.getRecordComponents()).map(it -> Type.getType(it.getType()));
    var descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, types.toArray(Type[]::new));
    return codeOf(record, Type.getInternalName(record), "<init>", descriptor);
  }

  /** A method of any class that came with the record. */
  static @Nullable MethodNode codeOf(
      Class<?> record, String owner, String name, String descriptor) {
    try (var file = record.getResourceAsStream("/" + owner + ".class")) {
      if (file == null) {
        return null;
      }
      var type = new ClassNode();
      new ClassReader(file).accept(type, ClassReader.SKIP_DEBUG);
      return type.methods.stream()
          .filter(it -> it.name.equals(name) && it.desc.equals(descriptor))
          .findFirst()
          .orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Follows each argument, which has an instruction of its own as its source. */
  private static final class Flow extends SourceInterpreter {
    private final Map<Integer, String> namesByLocal = new HashMap<>();
    private final Map<AbstractInsnNode, String> arguments = new HashMap<>();
    private final Map<String, Boolean> isStored = new HashMap<>();
    private final Set<String> touched = new HashSet<>();

    Flow(RecordComponent[] components) {
      super(ASM9);
      int local = 1;
      for (var component : components) {
        namesByLocal.put(local, component.getName());
        local += Type.getType(component.getType()).getSize();
      }
    }

    CanonicalConstructor result() {
      var stored = new HashSet<>(isStored.keySet());
      stored.removeIf(name -> !isStored.getOrDefault(name, false));
      var untouched = new HashSet<>(arguments.values());
      untouched.removeAll(touched);
      return new CanonicalConstructor(stored, untouched);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      var source = new InsnNode(NOP);
      var name = namesByLocal.get(local);
      if (name != null) {
        arguments.put(source, name);
      }
      return new SourceValue(type.getSize(), source);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      if (instruction instanceof FieldInsnNode) {
        touch(value);
      }
      return instruction.getOpcode() == CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode instruction, SourceValue target, SourceValue value) {
      if (instruction.getOpcode() == PUTFIELD && instruction instanceof FieldInsnNode field) {
        boolean own = value.insns.stream().allMatch(it -> field.name.equals(arguments.get(it)));
        isStored.merge(field.name, own, Boolean::logicalAnd);
        if (!own) {
          touch(value);
        }
      }
      return super.binaryOperation(instruction, target, value);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue element) {
      touch(element);
      return super.ternaryOperation(instruction, array, index, element);
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> operands) {
      var method = instruction instanceof MethodInsnNode call ? call.owner + "." + call.name : "";
      if (RETURNS_ARGUMENT.matcher(method).matches()) {
        return operands.getFirst();
      }
      if (!ONLY_LOOKS.matcher(method).matches() && !method.equals("java/lang/Record.<init>")) {
        operands.forEach(this::touch);
      }
      return super.naryOperation(instruction, operands);
    }

    private void touch(SourceValue value) {
      for (var source : value.insns) {
        var name = arguments.get(source);
        if (name != null) {
          touched.add(name);
        } else if (source.getOpcode() == NOP) {
          touched.addAll(namesByLocal.values()); // The record itself leads to all of them.
        }
      }
    }
  }
}
