package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the methods that a program's entry points can reach, by rapid type analysis (Bacon and
 * Sweeney, 1996): a virtual call reaches only the classes that are instantiated somewhere. The JDK
 * and the host may call any method that overrides one of theirs, and the host may construct any
 * record or enum that the program names.
 */
final class Reachability {
  private final KnownClasses known;
  private final Consumer<String> parser;

  private final Set<String> named = new HashSet<>();
  private final Set<String> initialized = new HashSet<>();
  private final Set<String> instantiated = new TreeSet<>();
  private final Set<MethodNode> reached = new HashSet<>();
  private final Set<String> calledSignatures = new HashSet<>();

  /** The methods of instantiated classes, by a signature that nothing has called yet. */
  private final Map<String, List<MethodNode>> uncalled = new HashMap<>();

  /** A queue in place of recursion, which a large library would take too deep. */
  private final Queue<Runnable> pending = new ArrayDeque<>();

  private final Remapper namer =
      new Remapper(Opcodes.ASM9) {
        @Override
        public String map(String name) {
          pending.add(() -> name(name));
          return name;
        }
      };

  /**
   * @param parser adds the class of this name to those known, if the program has it
   */
  Reachability(KnownClasses known, Consumer<String> parser) {
    this.known = known;
    this.parser = parser;
  }

  void enter(ClassNode owner, MethodNode entry) {
    initialize(owner.name);
    reach(entry);
    for (Runnable next; (next = pending.poll()) != null; ) {
      next.run();
    }
  }

  /** Removes everything unreachable. A class that is only named keeps only its fields. */
  void prune() {
    known.own.keySet().retainAll(named);
    known.own.values().forEach(type -> type.methods.removeIf(method -> !reached.contains(method)));
  }

  /** Returns the instantiated classes that are this type or its subtypes. */
  List<String> instancesOf(String type) {
    return instantiated.stream().filter(name -> known.lineage(name).contains(type)).toList();
  }

  /** Marks a class as named, along with every class that reflection on it would load. */
  private @Nullable ClassNode name(String name) {
    boolean first = named.add(name);
    if (first) {
      parser.accept(name);
    }
    var type = known.own.get(name);
    if (type == null || !first) {
      return type;
    }
    name(type.superName);
    type.interfaces.forEach(this::name);
    var others = new ArrayList<>(Objects.requireNonNullElse(type.permittedSubclasses, List.of()));
    others.add(type.nestHostClass);
    others.add(type.outerClass);
    type.innerClasses.stream()
        .filter(inner -> inner.name.equals(name))
        .forEach(inner -> others.add(inner.outerName));
    others.stream().filter(Objects::nonNull).forEach(namer::map);
    boolean record = type.superName.equals("java/lang/Record");
    for (var field : type.fields) {
      namer.mapDesc(field.desc);
      namer.mapSignature(record ? field.signature : null, true);
    }
    if (record || (type.access & ACC_ENUM) != 0) {
      pending.add(() -> keepForHost(type));
    }
    return type;
  }

  private void keepForHost(ClassNode type) {
    instantiate(type.name);
    var members = new HashSet<>(Set.of("<init>", "values", "valueOf"));
    type.fields.forEach(field -> members.add(field.name));
    type.methods.stream()
        // The host reads annotations, and refuses those that it would otherwise ignore silently.
        .filter(method -> members.contains(method.name) || method.visibleAnnotations != null)
        .forEach(this::reach);
  }

  private void initialize(String name) {
    var type = name(name);
    if (type != null && initialized.add(name)) {
      initialize(type.superName);
      type.interfaces.forEach(this::initialize);
      type.methods.stream().filter(method -> method.name.equals("<clinit>")).forEach(this::reach);
    }
  }

  private void instantiate(String name) {
    initialize(name);
    if (!known.own.containsKey(name) || !instantiated.add(name)) {
      return;
    }
    var lineage = known.lineage(name);
    var callbacks = new HashSet<String>();
    lineage.stream()
        .filter(type -> !known.own.containsKey(type))
        .flatMap(type -> known.outside(type).stream())
        .forEach(outside -> addSignatures(outside, callbacks));
    for (var type : lineage) {
      for (var method :
          known.own.containsKey(type) ? known.own.get(type).methods : List.<MethodNode>of()) {
        var signature = method.name + method.desc;
        if (callbacks.contains(signature) || calledSignatures.contains(signature)) {
          reach(method);
        } else if ((method.access & ACC_STATIC) == 0) {
          uncalled.computeIfAbsent(signature, _ -> new ArrayList<>()).add(method);
        }
      }
    }
  }

  private static void addSignatures(Class<?> outside, Set<String> signatures) {
    Consumer<Method> add = it -> signatures.add(it.getName() + Type.getMethodDescriptor(it));
    Arrays.stream(outside.getMethods()).forEach(add);
    for (Class<?> level = outside;
        level != null && level != Object.class;
        level = level.getSuperclass()) {
      Arrays.stream(level.getDeclaredMethods()).forEach(add);
    }
  }

  private void reach(MethodNode method) {
    if (reached.add(method)) {
      pending.add(
          () -> {
            namer.mapMethodDesc(method.desc);
            namer.mapSignature(method.signature, false);
            method.exceptions.forEach(namer::map);
            method.tryCatchBlocks.forEach(block -> namer.mapType(block.type));
            method.instructions.forEach(this::follow);
          });
    }
  }

  private void follow(AbstractInsnNode instruction) {
    switch (instruction) {
      case MethodInsnNode call -> follow(call);
      case FieldInsnNode field
          when field.getOpcode() == GETSTATIC || field.getOpcode() == PUTSTATIC ->
          initialize(field.owner);
      case FieldInsnNode field -> name(field.owner);
      case TypeInsnNode type when type.getOpcode() == NEW -> instantiate(type.desc);
      case TypeInsnNode type -> namer.mapType(type.desc);
      case MultiANewArrayInsnNode array -> namer.mapDesc(array.desc);
      case LdcInsnNode constant when constant.cst instanceof String text -> followName(text);
      case LdcInsnNode constant -> namer.mapValue(constant.cst);
      case InvokeDynamicInsnNode call -> {
        namer.mapMethodDesc(call.desc);
        Arrays.stream(call.bsmArgs).forEach(namer::mapValue);
      }
      default -> {}
    }
  }

  private void follow(MethodInsnNode call) {
    namer.mapType(call.owner);
    namer.mapMethodDesc(call.desc);
    if (call.getOpcode() == INVOKESTATIC) {
      initialize(call.owner);
    } else {
      name(call.owner);
    }
    known.resolve(call.owner, call.name, call.desc).ifPresent(this::reach);
    var signature = call.name + call.desc;
    boolean virtual = call.getOpcode() != INVOKESTATIC && call.getOpcode() != INVOKESPECIAL;
    if (virtual && calledSignatures.add(signature)) {
      uncalled.getOrDefault(signature, List.of()).forEach(this::reach);
    }
  }

  /** A library may load its default provider by name while it initializes. */
  private void followName(String text) {
    var name = text.replace('.', '/');
    if (text.contains(".") && known.isLibrary(name) && name(name) != null) {
      instantiate(name);
      known.resolve(name, "<init>", "()V").ifPresent(this::reach);
    }
  }
}
