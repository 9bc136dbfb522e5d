package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the static arrays and collections that a program only reads, and which are therefore
 * constants. Outside static initializers, the field's value must go nowhere but into a local
 * variable, a read or a library.
 */
final class LookupTables extends SourceInterpreter {
  private static final Pattern READS_RECEIVER =
      Pattern.compile(
          "clone|get(OrDefault|First|Last)?|contains\\w*|size|isEmpty|(lastI|i)ndexOf|stream|forEach"
              + "|(first|last|floor|ceiling|higher|lower)(Key|Entry)?|toString|hasNext|next");

  private static final Pattern MAKES_VIEW = Pattern.compile("iterator|keySet|values|entrySet");

  private static final Pattern READS_ARGUMENTS =
      Pattern.compile(
          "java/util/Arrays\\.(binarySearch|copyOf\\w*|stream|toString|equals)"
              + "|java/util/\\w+\\.(copyOf|addAll|putAll|containsAll|<init>)|java/lang/String\\..*");

  private final KnownClasses known;

  /** Static fields, as {@code owner.name}, whose value may be changed. */
  private final Set<String> escaping = new HashSet<>();

  /** Fields whose entries are exposed. They escape if any code sets an entry's value. */
  private final Set<String> withEntries = new HashSet<>();

  /** Fields that are passed to a collection's method which one of the program's own overrides. */
  private final Set<String> passedToOverrides = new HashSet<>();

  private boolean setsEntries;

  LookupTables(KnownClasses known) {
    super(ASM9);
    this.known = known;
  }

  void scan(ClassNode owner) throws AnalyzerException {
    for (var method : owner.methods) {

      for (var instruction : method.instructions) {
        setsEntries |= instruction instanceof MethodInsnNode call && call.name.equals("setValue");
      }
      if (!method.name.equals("<clinit>")
          && Arrays.stream(method.instructions.toArray()).anyMatch(this::readsTable)) {
        var _ = new Analyzer<>(this).analyze(owner.name, method);
      }
    }
  }

  /** How many levels of the field's value are only read: 2 for a table of rows, 0 for none. */
  int readOnlyLevels(String owner, String field, String descriptor) {
    var name = owner + "." + field;
    boolean table =
        isTable(descriptor)
            && !escaping.contains(name)
            && !(setsEntries && withEntries.contains(name));
    return !table ? 0 : hasRows(descriptor) ? 2 : 1;
  }

  /** Whether the table is passed to a method such as {@code addAll} that the program overrides. */
  boolean mayReachAnOverride(String owner, String field) {
    return passedToOverrides.contains(owner + "." + field);
  }

  /** Whether a class of the program is of the call's type, and has code of its own for it. */
  private boolean isOverridden(MethodInsnNode call) {
    var called = known.outside(call.owner).orElse(Object.class);
    return known.own.keySet().stream()
        .filter(type -> !known.isLibrary(type))
        .filter(type -> known.resolve(type, call.name, call.desc).isPresent())
        .flatMap(type -> known.lineage(type).stream())
        .flatMap(type -> known.jdk(type).stream())
        .anyMatch(called::isAssignableFrom);
  }

  private boolean readsTable(AbstractInsnNode instruction) {
    return instruction.getOpcode() == GETSTATIC
        && instruction instanceof FieldInsnNode field
        && known.own.containsKey(field.owner)
        && isTable(field.desc);
  }

  private static boolean isTable(String descriptor) {
    return descriptor.matches("\\[.*|Ljava/util/\\w*(List|Set|Map);");
  }

  private static boolean hasRows(String descriptor) {
    return descriptor.startsWith("[[");
  }

  private boolean hasRows(SourceValue value) {
    return value.insns.stream().noneMatch(source -> source.getOpcode() == AALOAD)
        && value.insns.stream()
            .anyMatch(source -> readsTable(source) && hasRows(((FieldInsnNode) source).desc));
  }

  private void escape(SourceValue value) {
    addFieldsOf(value, escaping);
  }

  private void addFieldsOf(SourceValue value, Set<String> fields) {
    for (var source : value.insns) {
      if (readsTable(source) && source instanceof FieldInsnNode field) {
        known.lineage(field.owner).forEach(owner -> fields.add(owner + "." + field.name));
      }
    }
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    if (instruction.getOpcode() != ARRAYLENGTH) {
      escape(value);
    }
    return super.unaryOperation(instruction, value);
  }

  @Override
  public SourceValue binaryOperation(
      AbstractInsnNode instruction, SourceValue first, SourceValue second) {
    if (instruction.getOpcode() == AALOAD && hasRows(first)) {
      // A row is held to the same rule as its table. The instruction marks it as a row.
      return merge(first, new SourceValue(1, instruction));
    }
    if (instruction.getOpcode() < IALOAD || instruction.getOpcode() > SALOAD) {
      escape(first);
      escape(second);
    }
    return super.binaryOperation(instruction, first, second);
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue element) {
    escape(array);
    escape(element);
    return super.ternaryOperation(instruction, array, index, element);
  }

  @Override
  public SourceValue naryOperation(
      AbstractInsnNode instruction, List<? extends SourceValue> operands) {
    var call = instruction instanceof MethodInsnNode it ? it : null;
    boolean hasReceiver =
        call != null && call.getOpcode() != INVOKESTATIC && !known.own.containsKey(call.owner);
    if (call != null
        && operands.size() == 1
        && !hasRows(operands.getFirst())
        && (hasReceiver
            ? MAKES_VIEW.matcher(call.name).matches()
            : (call.owner + "." + call.name).equals("java/util/Arrays.asList"))) {
      if (call.name.equals("entrySet")) {
        addFieldsOf(operands.getFirst(), withEntries);
      }
      return new SourceValue(
          super.naryOperation(instruction, operands).size, operands.getFirst().insns);
    }
    for (int i = 0; i < operands.size(); i++) {
      boolean read =
          call != null
              && !hasRows(operands.get(i))
              && ((i == 0 && hasReceiver)
                  ? READS_RECEIVER.matcher(call.name).matches()
                  : READS_ARGUMENTS.matcher(call.owner + "." + call.name).matches()
                      && !call.name.matches("get(Chars|Bytes)")
                      && !(i == 0 && call.name.equals("addAll")));
      if (call != null
          && read
          && i > 0
          && hasReceiver
          && call.name.endsWith("All")
          && isOverridden(call)) {
        addFieldsOf(operands.get(i), passedToOverrides);
      }
      // What a library does with a table is checked as it runs.
      if (!read
          && !(call != null && known.own.containsKey(call.owner) && known.isLibrary(call.owner))) {
        escape(operands.get(i));
      }
    }
    return super.naryOperation(instruction, operands);
  }

  @Override
  public void returnOperation(
      AbstractInsnNode instruction, SourceValue value, SourceValue expected) {
    escape(value);
  }
}
