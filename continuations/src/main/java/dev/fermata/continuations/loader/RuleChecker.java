package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.readable;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import dev.fermata.continuations.runtime.Location;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractQueue;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Checks one class for code that is nondeterministic, or whose state could not be saved. */
final class RuleChecker {
  private static final Set<String> BOOTSTRAPS =
      Set.of(
          "java/lang/invoke/StringConcatFactory",
          "java/lang/runtime/ObjectMethods",
          "java/lang/runtime/SwitchBootstraps");

  /** The JDK classes that may be extended. They have no state that a checkpoint would miss. */
  private static final Set<Class<?>> BASES =
      Set.of(
          Object.class,
          Record.class,
          Enum.class,
          Number.class,
          AbstractCollection.class,
          AbstractList.class,
          AbstractSequentialList.class,
          AbstractSet.class,
          AbstractQueue.class,
          AbstractMap.class,
          AbstractMap.SimpleImmutableEntry.class);

  private static final String ONLY_JAVAC = "Compile the program from Java source with javac.";
  private static final String NO_LOCKS = "Remove it: branches share no memory to lock.";

  private final KnownClasses known;
  private final ClassNode owner;
  private final Consumer<Problem> problems;
  private Supplier<Location> location;

  RuleChecker(KnownClasses known, ClassNode owner, Consumer<Problem> problems) {
    this.known = known;
    this.owner = owner;
    this.problems = problems;
    location = () -> Code.locationOf(owner);
  }

  /**
   * Where a static field is set or else used, since a class file has no line for its declaration.
   */
  static Location locationOf(ClassNode owner, String field) {
    return owner.methods.reversed().stream()
        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
        .filter(at -> at instanceof FieldInsnNode use && use.name.equals(field))
        .findFirst()
        .map(use -> Code.locationOf(owner, use))
        .orElseGet(() -> Code.locationOf(owner));
  }

  void check() {
    checkAncestry();
    owner.fields.forEach(this::check);
    owner.methods.forEach(this::check);
  }

  /** Checks a library's instruction. Only calls and field accesses count, not types or locks. */
  void checkInLibrary(AbstractInsnNode instruction) {
    switch (instruction) {
      case MethodInsnNode call when Allowlist.allowsInLibrary(call) -> {}
      case MethodInsnNode call when isSuperConstructor(call) -> checkAncestry();
      case MethodInsnNode _, FieldInsnNode _, InvokeDynamicInsnNode _ -> check(instruction);
      default -> {}
    }
  }

  private boolean isSuperConstructor(MethodInsnNode call) {
    return call.name.equals("<init>")
        && call.owner.equals(owner.superName)
        && known.outside(call.owner).filter(base -> !isExtensible(base)).isPresent();
  }

  private void checkAncestry() {
    if (known.outside(owner.superName).filter(base -> !isExtensible(base)).isPresent()) {
      report(
          readable(owner.name)
              + " extends "
              + readable(owner.superName)
              + ", which cannot be saved",
          "Keep one in a field instead.");
    } else {
      checkType(Type.getObjectType(owner.superName));
    }
    for (String implemented : owner.interfaces) {
      checkType(Type.getObjectType(implemented));
      if (known.hasWaits(implemented)) {
        report(
            "a program cannot implement " + readable(implemented),
            "Write a class or a method that takes one.");
      }
    }
    if (owner.nestHostClass != null) {
      checkType(Type.getObjectType(owner.nestHostClass));
    }
  }

  private static boolean isExtensible(Class<?> base) {
    return BASES.contains(base) || Throwable.class.isAssignableFrom(base);
  }

  private void check(FieldNode field) {
    if ((field.access & (ACC_STATIC | ACC_FINAL)) == ACC_STATIC) {
      location = () -> locationOf(owner, field.name);
      report(
          "the static field " + field.name + " can change, and no checkpoint would hold it",
          "Make it final, or keep the value in a variable or a tuple.");
    }
  }

  private void check(MethodNode method) {
    location = () -> Code.locationOf(owner, method.instructions.getFirst());
    if ((method.access & ACC_SYNCHRONIZED) != 0) {
      report("synchronized is not allowed", NO_LOCKS);
    }
    if ((method.access & ACC_NATIVE) != 0) {
      report("the native method " + method.name + " is not allowed", "Call a service instead.");
    }
    if (method.name.equals("finalize") && method.desc.equals("()V")) {
      report("finalize is not allowed", "Use try with resources.");
    }
    for (var instruction : method.instructions) {
      location = () -> Code.locationOf(owner, instruction);
      check(instruction);
    }
  }

  private void check(AbstractInsnNode instruction) {
    switch (instruction) {
      case MethodInsnNode call -> checkCall(call);
      case FieldInsnNode field ->
          checkMember(
              field.owner, known.jdk(field.owner).stream().toList(), field.name, "()" + field.desc);
      case TypeInsnNode type -> checkType(Type.getObjectType(type.desc));
      case LdcInsnNode constant when constant.cst instanceof Type type -> checkType(type);
      case LdcInsnNode constant
          when constant.cst instanceof Handle || constant.cst instanceof ConstantDynamic ->
          report("a dynamic constant is not allowed", ONLY_JAVAC);
      case InvokeDynamicInsnNode call when !BOOTSTRAPS.contains(call.bsm.getOwner()) ->
          report(
              "linking through " + readable(call.bsm.getOwner()) + " is not allowed", ONLY_JAVAC);
      default -> {
        if (instruction.getOpcode() == MONITORENTER) {
          report("synchronized is not allowed", NO_LOCKS);
        }
      }
    }
  }

  private void checkCall(MethodInsnNode call) {
    if (!call.owner.startsWith("[")) {
      checkMember(call.owner, known.jdkTargets(call), call.name, call.desc);
    }
  }

  /** Checks a member. It is allowed if its class and all the types in its descriptor are. */
  private void checkMember(String named, List<Class<?>> jdkOwners, String name, String descriptor) {
    if (jdkOwners.isEmpty()) {
      checkType(Type.getObjectType(named));
      return;
    }
    if (name.equals("<init>") && known.own.containsKey(named)) {
      return;
    }
    Optional<String> advice =
        declaring(jdkOwners, name).stream()
            .flatMap(jdk -> Allowlist.against(jdk, name, descriptor).stream())
            .findFirst()
            .or(() -> adviceOnTypesIn(descriptor));
    String member = name.equals("<init>") ? "" : "." + name;
    advice.ifPresent(instead -> report(readable(named) + member + " is not allowed", instead));
  }

  /** A library's class may also implement interfaces that have no part in this call. */
  private static List<Class<?>> declaring(List<Class<?>> owners, String method) {
    var declaring =
        owners.stream()
            .filter(
                type ->
                    Arrays.stream(type.getMethods()).anyMatch(it -> it.getName().equals(method)))
            .toList();
    return declaring.isEmpty() ? owners.subList(0, 1) : declaring;
  }

  private Optional<String> adviceOnTypesIn(String descriptor) {
    return Stream.concat(
            Arrays.stream(Type.getArgumentTypes(descriptor)),
            Stream.of(Type.getReturnType(descriptor)))
        .map(RuleChecker::elementOf)
        .filter(Code::isReference)
        .flatMap(type -> known.jdk(type.getInternalName()).flatMap(Allowlist::against).stream())
        .findFirst();
  }

  private void checkType(Type type) {
    Type element = elementOf(type);
    if (element.getSort() != Type.OBJECT || known.own.containsKey(element.getInternalName())) {
      return;
    }
    String name = element.getInternalName();
    if (known.outside(name).isEmpty()) {
      report(
          readable(name) + " is neither in the program nor offered to it",
          "Pack that class into the JAR, or do without it.");
    }
    known
        .jdk(name)
        .flatMap(Allowlist::against)
        .ifPresent(instead -> report(readable(name) + " is not allowed", instead));
  }

  private static Type elementOf(Type type) {
    return type.getSort() == Type.ARRAY ? type.getElementType() : type;
  }

  private void report(String what, String instead) {
    problems.accept(new Problem(location.get(), what, instead));
  }
}
