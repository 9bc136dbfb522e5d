package dev.fermata.client.json;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Proves from the bytecode of records' constructors that a value is read just as it is stored. What
 * cannot be proven counts as changed, which costs only time.
 */
final class Constructors {
  /** Calls with one argument that return it, or an equal copy. */
  private static final Pattern RETURNS_ARGUMENT =
      Pattern.compile("java/util/(Objects\\.requireNonNull|(List|Set|Map)\\.copyOf)\\([^;]*;\\).*");

  private static final Set<Class<?>> CONTAINERS =
      Set.of(List.class, Set.class, Map.class, Optional.class);

  /** A generic type can unfold without end. */
  private static final int MAX_TYPES = 256;

  private static final ClassValue<List<Field>> UNCHANGED =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> record) {
          var type = TypeFactory.defaultInstance().constructType(record);
          return storedBy(record).stream()
              .filter(it -> isReadAsStored(Records.typeOf(it, type), new HashSet<>()))
              .toList();
        }
      };

  private Constructors() {}

  /** The components that no constructor and no deserializer changes, at any depth. */
  static List<Field> unchangedIn(Class<?> record) {
    return UNCHANGED.get(record);
  }

  private static boolean isReadAsStored(JavaType type, Set<JavaType> seen) {
    var raw = type.getRawClass();
    if (Scalars.includes(raw) || !seen.add(type)) {
      return true;
    }
    var parts = new ArrayList<JavaType>();
    if (CONTAINERS.contains(raw)) {
      parts.addAll(type.getBindings().getTypeParameters());
    } else if (raw.isRecord()) {
      storedBy(raw).forEach(component -> parts.add(Records.typeOf(component, type)));
      if (Shape.of(raw).isCustom() || parts.size() < raw.getRecordComponents().length) {
        return false;
      }
    } else if (Records.isSealedInterface(raw) && !Shape.of(raw).isCustom()) {
      Records.variants(raw).forEach(variant -> parts.add(Records.specialize(type, variant)));
    } else {
      return raw.isEnum() && !Shape.of(raw).isCustom();
    }
    return seen.size() < MAX_TYPES && parts.stream().allMatch(it -> isReadAsStored(it, seen));
  }

  /** The components that the record's own constructor sets to their arguments. */
  private static List<Field> storedBy(Class<?> record) {
    var names = Shape.of(record);
    var code = names.isCustom() ? List.<AbstractInsnNode>of() : codeOf(record);
    var stored = new ArrayList<Field>();
    int local = 1;
    for (var component : names.members()) {
      if (stores(code, local, component)) {
        stored.add(component);
      }
      local += Type.getType(component.getType()).getSize();
    }
    return stored;
  }

  /** A collection must also reach no other code, which could change it in place. */
  private static boolean stores(List<AbstractInsnNode> code, int local, Field component) {
    boolean isImmutable = Scalars.includes(component.getType()) || component.getType().isEnum();
    boolean isStored = false;
    for (int i = 0; i + 1 < code.size(); i++) {
      var step = code.get(i);
      var next = code.get(i + 1);
      if (step instanceof VarInsnNode load && load.var == local && load.getOpcode() < ISTORE) {
        isStored |= sets(next, component);
        if (sets(next, component) || assigns(next, local) || next.getOpcode() == POP) {
          i++;
        } else if (!isImmutable) {
          return false;
        }
      } else if (assigns(step, local)
          || (step instanceof IincInsnNode increment && increment.var == local)
          || (step instanceof FieldInsnNode field && field.name.equals(component.getName()))
          || (!isImmutable && step instanceof MethodInsnNode && isStored)) {
        return false;
      }
    }
    return isStored;
  }

  private static boolean assigns(AbstractInsnNode step, int local) {
    return step instanceof VarInsnNode store && store.var == local && store.getOpcode() >= ISTORE;
  }

  private static boolean sets(AbstractInsnNode step, Field component) {
    return step.getOpcode() == PUTFIELD && ((FieldInsnNode) step).name.equals(component.getName());
  }

  /**
   * The canonical constructor's steps, without those that hand their operand on. The target of a
   * jump is a step too. There are none if the class's file is missing, or too new to be read.
   */
  private static List<AbstractInsnNode> codeOf(Class<?> record) {
    var type = new ClassNode();
    try (var file = record.getResourceAsStream("/" + Type.getInternalName(record) + ".class")) {
      new ClassReader(file).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (IOException | IllegalArgumentException unreadable) {
      return List.of();
    }
    var descriptor = Type.getConstructorDescriptor(Records.constructor(record));
    var steps = new ArrayList<AbstractInsnNode>();
    type.methods.stream()
        .filter(it -> it.name.equals("<init>") && it.desc.equals(descriptor))
        .forEach(constructor -> constructor.instructions.forEach(steps::add));
    steps.removeIf(
        step ->
            step.getOpcode() == CHECKCAST
                || (step instanceof MethodInsnNode call
                    && RETURNS_ARGUMENT
                        .matcher(call.owner + "." + call.name + call.desc)
                        .matches()));
    return steps;
  }
}
