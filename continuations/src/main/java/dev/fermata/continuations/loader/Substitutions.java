package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2_X1;
import static org.objectweb.asm.Opcodes.DUP_X1;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IMUL;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.SWAP;

import dev.fermata.continuations.library.Allocations;
import dev.fermata.continuations.library.ClassNames;
import dev.fermata.continuations.library.FrozenMap;
import dev.fermata.continuations.library.FrozenSet;
import dev.fermata.continuations.library.Hashes;
import dev.fermata.continuations.library.JdkCaches;
import dev.fermata.continuations.library.Joiners;
import dev.fermata.continuations.library.Linker;
import dev.fermata.continuations.library.Messages;
import dev.fermata.continuations.library.Ordered;
import dev.fermata.continuations.library.Portable;
import dev.fermata.continuations.library.PortableConcurrentMap;
import dev.fermata.continuations.library.Printed;
import dev.fermata.continuations.library.ProgramLogger;
import dev.fermata.continuations.library.Recipe;
import dev.fermata.continuations.library.StandsIn;
import dev.fermata.continuations.library.Text;
import dev.fermata.continuations.library.Wrappers;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.math.BigInteger;
import java.text.Format;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Redirects a class's calls to the stand-ins in {@code library}. It adds no jumps, so javac's stack
 * maps stay valid for the passes that follow.
 */
final class Substitutions {
  private static final List<Method> STAND_INS =
      Stream.of(
              Ordered.class,
              Hashes.class,
              Text.class,
              ClassNames.class,
              Allocations.class,
              Joiners.class,
              Wrappers.class,
              Portable.class,
              ProgramLogger.class,
              ProgramLogger.OfSystem.class)
          .flatMap(type -> Arrays.stream(type.getMethods()))
          .filter(method -> method.isAnnotationPresent(StandsIn.class))
          .toList();

  private static final Map<String, String> LINKED =
      Map.of(
          "java/util/HashMap",
          "java/util/LinkedHashMap",
          "java/util/HashSet",
          "java/util/LinkedHashSet",
          "java/util/concurrent/ConcurrentHashMap",
          Type.getInternalName(PortableConcurrentMap.class));

  private static final Map<String, Class<?>> FROZEN =
      Map.of("java/util/Set", FrozenSet.class, "java/util/Map", FrozenMap.class);

  /** The functions whose last bit {@code Math} leaves to the processor and the compiler. */
  private static final Set<String> INEXACT =
      Set.of(
          "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "exp",
          "expm1", "log", "log10", "log1p", "pow", "cbrt", "hypot");

  private static final String DECIMAL_FORMAT_IN_DEFAULT_LOCALE =
      "java/text/DecimalFormat<init>(Ljava/lang/String;)V";

  private static final String MESSAGE_FORMAT =
      "java/text/MessageFormat<init>(Ljava/lang/String;Ljava/util/Locale;)V";

  private static final String FAILED_ASSERTION =
      "java/lang/AssertionError<init>(Ljava/lang/Object;)V";

  private static final String SHORT_IDS = "java/time/Zone(Id|Offset)SHORT_IDS";
  private static final String TO_STRING = "toString()Ljava/lang/String;";
  private static final String TO_DIGITS = "()Ljava/math/BigInteger;";
  private static final String FORMATTER = "java/time/format/DateTimeFormatter";
  private static final String JOINER = "java/util/StringJoiner";

  private static final Handle PRINT =
      handle(
          call(
              Linker.class,
              "print",
              MethodHandles.Lookup.class,
              String.class,
              MethodType.class,
              MethodHandle.class,
              Object[].class));

  private final KnownClasses known;

  Substitutions(KnownClasses known) {
    this.known = known;
  }

  void apply(ClassNode owner) {
    for (MethodNode method : owner.methods) {
      method.maxStack += 4;
      for (var instruction : method.instructions.toArray()) {
        substitute(method.instructions, instruction);
      }
      noteJoiners(method.instructions);
    }
    if (owner.superName.equals("java/lang/Record")) {
      // The codec sets them, and reflection cannot if they are final.
      owner.fields.stream()
          .filter(field -> (field.access & ACC_STATIC) == 0)
          .forEach(field -> field.access &= ~ACC_FINAL);
    }
    if (owner.superName.matches("java/util/Abstract(Sequential)?List")) {
      // This field shadows the JDK's modCount, which a checkpoint cannot hold.
      if (owner.fields.stream().noneMatch(field -> field.name.equals("modCount"))) {
        owner.visitField(ACC_PUBLIC | ACC_TRANSIENT, "modCount", "I", null, null);
      }
    }
    addToString(owner);
  }

  private void substitute(InsnList code, AbstractInsnNode instruction) {
    switch (instruction) {
      case TypeInsnNode type when type.getOpcode() == NEW ->
          type.desc = LINKED.getOrDefault(type.desc, type.desc);
      case MethodInsnNode call
          when (call.owner + call.name + call.desc).equals(DECIMAL_FORMAT_IN_DEFAULT_LOCALE) -> {
        code.insertBefore(call, call(Portable.class, "rootSymbols"));
        call.desc = "(Ljava/lang/String;Ljava/text/DecimalFormatSymbols;)V";
      }
      case MethodInsnNode call when (call.owner + call.name + call.desc).equals(MESSAGE_FORMAT) ->
          code.insertBefore(
              call,
              list(
                  new InsnNode(SWAP),
                  call(Portable.class, "withoutDates", String.class),
                  new InsnNode(SWAP)));
      case MethodInsnNode call when (call.owner + call.name + call.desc).equals(FAILED_ASSERTION) ->
          code.insertBefore(call, call(Text.class, "assertionDetail", Object.class));
      case FieldInsnNode field when (field.owner + field.name).matches(SHORT_IDS) ->
          field.owner = Type.getInternalName(Portable.class);
      case FieldInsnNode field when field.owner.equals(FORMATTER) ->
          code.insert(field, call(Portable.class, "inRootLocale", DateTimeFormatter.class));
      case MethodInsnNode call when makesVaryingException(call) -> keepMessage(code, call);
      case MethodInsnNode call when call.name.equals("<init>") ->
          call.owner = LINKED.getOrDefault(call.owner, call.owner);
      case MethodInsnNode call when call.owner.equals("java/lang/Math") ->
          call.owner = INEXACT.contains(call.name) ? "java/lang/StrictMath" : call.owner;
      case MethodInsnNode call -> {
        if (mayHandOutACachedString(call)) {
          code.insertBefore(call, new InsnNode(DUP));
          code.insert(call, call(JdkCaches.class, "handedOut", Object.class, String.class));
        } else if (call.owner.equals("java/math/BigDecimal") && call.desc.equals(TO_DIGITS)) {
          code.insert(call, call(JdkCaches.class, "digits", BigInteger.class));
        }
        keepIdentityOut(code, call);
        replacement(call).ifPresent(replacement -> code.set(call, replacement));
      }
      case InvokeDynamicInsnNode call when call.name.equals("hashCode") -> {
        code.insert(call, recordHash(call));
        code.set(call, new InsnNode(POP));
      }
      case InvokeDynamicInsnNode call when call.name.equals("toString") || joinsObjects(call) -> {
        call.bsmArgs = Stream.concat(Stream.of(call.bsm), Arrays.stream(call.bsmArgs)).toArray();
        call.bsm = PRINT;
      }
      default -> {}
    }
  }

  private boolean mayHandOutACachedString(MethodInsnNode call) {

    return call.desc.equals("()Ljava/lang/String;")
        && call.getOpcode() != INVOKESTATIC
        && call.getOpcode() != INVOKESPECIAL
        && known.jdk(call.owner).stream()
            .anyMatch(
                type ->
                    JdkCaches.OWNERS.stream()
                        .anyMatch(it -> it.isAssignableFrom(type) || type.isAssignableFrom(it)));
  }

  private static boolean makesVaryingException(MethodInsnNode call) {
    return call.name.equals("<init>")
        && call.desc.startsWith("(Ljava/lang/String;")
        && Messages.VARYING.stream().anyMatch(it -> Type.getInternalName(it).equals(call.owner));
  }

  /** Copies the new exception beneath its one or two arguments, and then passes it on. */
  private static void keepMessage(InsnList code, MethodInsnNode call) {
    int[] copy =
        Type.getArgumentCount(call.desc) == 1
            ? new int[] {SWAP, DUP_X1, SWAP}
            : new int[] {DUP2_X1, POP2, DUP_X2, DUP_X2, POP};
    Arrays.stream(copy).forEach(opcode -> code.insertBefore(call, new InsnNode(opcode)));
    code.insert(call, call(Messages.class, "keep", Throwable.class));
  }

  /** Covers the ways into text that no stand-in can, since they may reach the program's code. */
  private void keepIdentityOut(InsnList code, MethodInsnNode call) {
    String method = call.name + call.desc;
    boolean special = call.getOpcode() == INVOKESPECIAL;
    if (call.getOpcode() == INVOKESTATIC) {
      return;
    }
    if (method.equals(TO_STRING) && !special && !call.owner.equals("java/lang/StringBuilder")) {
      if (known.resolve(call.owner, call.name, call.desc).isEmpty()) {
        code.insertBefore(call, call(Printed.class, "of", Object.class));
        call.setOpcode(INVOKEVIRTUAL);
        call.owner = Code.OBJECT.getInternalName();
        call.itf = false;
      }
    } else if (method.matches("get(Localized)?Message\\(\\)Ljava/lang/String;")
        || method.equals(TO_STRING)) {
      if (inherits(known.jdkTargets(call), Throwable.class)) {
        code.insertBefore(call, new InsnNode(DUP));
        code.insert(call, call(Messages.class, "portable", Throwable.class, String.class));
      }
    } else if (method.equals("format(Ljava/lang/Object;)Ljava/lang/String;")
        && inherits(known.jdkTargets(call), Format.class)) {
      code.insertBefore(call, call(Printed.class, "forMessage", Object.class));
    }
  }

  /** Tells {@link Joiners} the arguments of each {@code new StringJoiner}. */
  private static void noteJoiners(InsnList code) {
    var instructions = code.toArray();
    for (var instruction : instructions) {
      if (instruction instanceof TypeInsnNode type
          && type.getOpcode() == NEW
          && type.desc.equals(JOINER)
          && type.getNext().getOpcode() != DUP) {
        return; // The new joiner may not be on the stack once its constructor has run.
      }
    }
    for (var instruction : instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.owner.equals(JOINER)
          && call.name.equals("<init>")) {
        var parameters = new Class<?>[Type.getArgumentCount(call.desc)];
        Arrays.fill(parameters, CharSequence.class);
        InsnList before = list(call(Joiners.class, "arguments", parameters), new InsnNode(DUP_X2));
        for (int i = 0; i < parameters.length; i++) {
          before.add(
              list(
                  new InsnNode(DUP), new LdcInsnNode(i), new InsnNode(AALOAD), new InsnNode(SWAP)));
        }
        before.add(new InsnNode(POP));
        code.insertBefore(call, before);
        code.insert(call, call(Joiners.class, "made", String[].class, StringJoiner.class));
      }
    }
  }

  private Optional<AbstractInsnNode> replacement(MethodInsnNode call) {
    List<Class<?>> targets = known.jdkTargets(call);
    if (call.name.equals("hashCode")
        && call.desc.equals("()I")
        && call.getOpcode() != INVOKESTATIC) {
      return call.getOpcode() != INVOKESPECIAL
          ? Optional.of(call(Hashes.class, "of", Object.class))
          : targets.stream().findFirst().map(Substitutions::inheritedHash);
    }
    if (call.getOpcode() == INVOKESPECIAL
        && (call.name + call.desc).equals(TO_STRING)
        && !inherits(targets, Throwable.class)
        && !inherits(targets, Enum.class)) {
      return targets.stream()
          .filter(base -> !base.isInterface())
          .findFirst()
          .map(Substitutions::inheritedText);
    }
    if (call.getOpcode() == INVOKESPECIAL) {
      return Optional.empty(); // A stand-in would dispatch to the override again.
    }
    Class<?> frozen = FROZEN.get(call.owner);
    if (frozen != null && call.name.equals("of")) {
      MethodInsnNode of = call(frozen, "of", Object[].class);
      return Optional.of(
          call.desc.equals(of.desc) ? of : link(call, "gather", MethodHandle.class, handle(of)));
    }
    return standIn(call, targets).or(() -> recipe(call, targets));
  }

  private static AbstractInsnNode inheritedText(Class<?> base) {
    return Stream.of(Collection.class, Map.class, Map.Entry.class)
            .anyMatch(container -> container.isAssignableFrom(base))
        ? call(Printed.class, "contents", Object.class)
        : call(Text.class, "nameOf", Object.class);
  }

  private static AbstractInsnNode inheritedHash(Class<?> base) {
    boolean collection =
        Collection.class.isAssignableFrom(base) || Map.class.isAssignableFrom(base);
    return call(Hashes.class, collection ? "ofContents" : "ofIdentity", Object.class);
  }

  private static Optional<AbstractInsnNode> standIn(MethodInsnNode call, List<Class<?>> targets) {
    int receivers = call.getOpcode() == INVOKESTATIC ? 0 : 1;
    return STAND_INS.stream()
        .filter(method -> takesTheSame(method, receivers, call))
        .filter(method -> Type.getReturnType(method).equals(Type.getReturnType(call.desc)))
        .filter(method -> inherits(targets, method.getAnnotation(StandsIn.class).value()))
        .findFirst()
        .map(m -> call(m.getDeclaringClass(), m.getName(), m.getParameterTypes()));
  }

  private Optional<AbstractInsnNode> recipe(MethodInsnNode call, List<Class<?>> targets) {
    Type result = Type.getReturnType(call.desc);
    if (result.getSort() != Type.OBJECT
        || known.jdk(result.getInternalName()).filter(Class::isInterface).isEmpty()) {
      return Optional.empty();
    }
    return Recipe.all().stream()
        .filter(recipe -> takesTheSame(recipe.method(), 0, call))
        .filter(recipe -> inherits(targets, recipe.method().getDeclaringClass()))
        .filter(recipe -> call.getOpcode() != INVOKESTATIC || declares(recipe, call))
        .findFirst()
        .map(recipe -> link(call, "derive", String.class, recipe.name()));
  }

  private static boolean declares(Recipe recipe, MethodInsnNode call) {
    return Type.getInternalName(recipe.method().getDeclaringClass()).equals(call.owner);
  }

  private static boolean takesTheSame(Method method, int skipped, MethodInsnNode call) {
    if (!method.getName().equals(call.name) || method.getParameterCount() < skipped) {
      return false;
    }
    Type[] parameters = Type.getArgumentTypes(method);
    return Arrays.equals(
        Arrays.copyOfRange(parameters, skipped, parameters.length),
        Type.getArgumentTypes(call.desc));
  }

  private static boolean inherits(List<Class<?>> targets, Class<?> base) {
    return targets.stream().anyMatch(base::isAssignableFrom);
  }

  /** A call of the {@link Linker} with the operands and the result of {@code call}. */
  private static AbstractInsnNode link(
      MethodInsnNode call, String bootstrap, Class<?> argumentType, Object argument) {
    List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != INVOKESTATIC) {
      operands.addFirst(Type.getObjectType(call.owner));
    }
    MethodInsnNode linker =
        call(
            Linker.class,
            bootstrap,
            MethodHandles.Lookup.class,
            String.class,
            MethodType.class,
            argumentType);
    return new InvokeDynamicInsnNode(
        call.name,
        Type.getMethodDescriptor(Type.getReturnType(call.desc), operands.toArray(Type[]::new)),
        handle(linker),
        argument);
  }

  private static Handle handle(MethodInsnNode call) {
    return new Handle(H_INVOKESTATIC, call.owner, call.name, call.desc, false);
  }

  private static boolean joinsObjects(InvokeDynamicInsnNode call) {
    return call.name.startsWith("makeConcat")
        && Arrays.stream(Type.getArgumentTypes(call.desc))
            .anyMatch(type -> Code.isReference(type) && !type.equals(Type.getType(String.class)));
  }

  /** A record's implicit hash, spelled out so that its components go through {@link Hashes}. */
  private static InsnList recordHash(InvokeDynamicInsnNode call) {
    InsnList code = list(new InsnNode(ICONST_0));
    for (Object argument : call.bsmArgs) {
      if (argument instanceof Handle field) {
        code.add(
            list(
                new LdcInsnNode(31),
                new InsnNode(IMUL),
                new VarInsnNode(ALOAD, 0),
                new FieldInsnNode(GETFIELD, field.getOwner(), field.getName(), field.getDesc())));
        code.add(Code.generate(box -> box.valueOf(Type.getType(field.getDesc()))));
        code.add(list(call(Hashes.class, "hashCode", Object.class), new InsnNode(IADD)));
      }
    }
    return code;
  }

  /**
   * Adds a {@code toString} if the class has none, since {@code Object}'s prints the identity hash.
   */
  private static void addToString(ClassNode owner) {
    String descriptor = "()Ljava/lang/String;";
    if ((owner.access & ACC_INTERFACE) == 0
        && owner.superName.equals(Code.OBJECT.getInternalName())
        && owner.methods.stream()
            .noneMatch(m -> m.name.equals("toString") && m.desc.equals(descriptor))) {
      var method = new MethodNode(ACC_PUBLIC | ACC_SYNTHETIC, "toString", descriptor, null, null);
      method.instructions =
          list(
              new VarInsnNode(ALOAD, 0),
              call(Text.class, "nameOf", Object.class),
              new InsnNode(ARETURN));
      method.visitMaxs(1, 1);
      owner.methods.add(method);
    }
  }
}
