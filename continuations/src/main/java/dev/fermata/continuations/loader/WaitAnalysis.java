package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls that lead to a wait. Calls that <em>may</em> wait are rewritten. Only calls that
 * wait <em>whatever the receiver</em> can be refused at load time; the others are checked at run
 * time.
 */
final class WaitAnalysis {
  private final KnownClasses known;
  private final Map<MethodNode, List<MethodInsnNode>> calls = new LinkedHashMap<>();
  private final Map<String, List<MethodNode>> overridable = new HashMap<>();
  private final Map<MethodInsnNode, List<MethodNode>> targets = new HashMap<>();
  private final Set<MethodInsnNode> waits = new HashSet<>();
  private final Set<MethodNode> mayWait = new HashSet<>();
  private final Set<MethodNode> doWait = new HashSet<>();

  WaitAnalysis(KnownClasses known) {
    this.known = known;
    for (ClassNode owner : known.own.values()) {
      owner.methods.forEach(this::index);
    }
    for (var made : calls.values()) {
      made.forEach(call -> targets.put(call, targetsOf(call)));
      made.stream().filter(known::isWait).forEach(waits::add);
    }
    spread(mayWait, this::mayWait);
    spread(doWait, this::doesWait);
  }

  /** Whether this calls the host to wait, rather than a method of the program that leads there. */
  boolean isWait(MethodInsnNode call) {
    return waits.contains(call);
  }

  /** The calls at which a method must be able to save its frame. */
  List<MethodInsnNode> sitesIn(MethodNode method) {
    return mayWait.contains(method)
        ? callsIn(method).stream().filter(this::mayWait).toList()
        : List.of();
  }

  /** Whether one of the program's instance methods with this signature may wait. */
  boolean anyMayWait(String name, String descriptor) {
    return overridable.getOrDefault(name + descriptor, List.of()).stream()
        .anyMatch(mayWait::contains);
  }

  /** Reports the waits that lie beneath a frame which cannot be saved. */
  void check(ClassNode owner, Consumer<Problem> problems) {
    for (MethodNode method : owner.methods) {
      for (MethodInsnNode call : callsIn(method)) {
        if (isInitializer(method) && doesWait(call)) {
          problems.accept(
              new Problem(
                  Code.locationOf(owner, call),
                  "a constructor or an initializer cannot wait",
                  "Wait first, and pass the result to the constructor."));
        }
        if (makesWaitingLambda(call)
            && next(call) instanceof MethodInsnNode taker
            && callsBack(taker, Type.getReturnType(call.desc))) {
          problems.accept(
              new Problem(
                  Code.locationOf(owner, call),
                  "cannot wait beneath " + Code.readable(taker.owner) + "." + taker.name,
                  "Use a plain loop or an if statement, or fork a branch for each element."));
        }
      }
    }
  }

  private void index(MethodNode method) {
    calls.put(
        method,
        Arrays.stream(method.instructions.toArray())
            .filter(MethodInsnNode.class::isInstance)
            .map(MethodInsnNode.class::cast)
            .toList());
    if ((method.access & ACC_STATIC) == 0 && method.instructions.size() > 0) {
      overridable.computeIfAbsent(method.name + method.desc, _ -> new ArrayList<>()).add(method);
    }
  }

  private List<MethodNode> targetsOf(MethodInsnNode call) {
    return call.getOpcode() == INVOKESTATIC || call.getOpcode() == INVOKESPECIAL
        ? exactTargets(call)
        : overridable.getOrDefault(call.name + call.desc, List.of());
  }

  private List<MethodNode> exactTargets(MethodInsnNode call) {
    return known.resolve(call.owner, call.name, call.desc).stream().toList();
  }

  private void spread(Set<MethodNode> found, Predicate<MethodInsnNode> leadsThere) {
    for (int before = -1; found.size() > before; ) {
      before = found.size();
      calls.forEach(
          (method, made) -> {
            if (!found.contains(method)
                && !isInitializer(method)
                && made.stream().anyMatch(leadsThere)) {
              found.add(method);
            }
          });
    }
  }

  private boolean mayWait(MethodInsnNode call) {
    return isWait(call)
        || targets.getOrDefault(call, List.of()).stream().anyMatch(mayWait::contains);
  }

  boolean doesWait(MethodInsnNode call) {
    List<MethodNode> possible = targets.getOrDefault(call, List.of());
    return isWait(call)
        || (known.own.containsKey(call.owner)
            && !possible.isEmpty()
            && doWait.containsAll(possible));
  }

  private boolean makesWaitingLambda(MethodInsnNode call) {
    ClassNode lambda = known.own.get(call.owner);
    return call.name.equals(Lambdas.FACTORY)
        && lambda != null
        && lambda.methods.stream().anyMatch(doWait::contains);
  }

  /** Whether a JDK method takes this function type as its last parameter, and so may call it. */
  private boolean callsBack(MethodInsnNode call, Type function) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    return known.jdk(call.owner).isPresent()
        && parameters.length > 0
        && parameters[parameters.length - 1].equals(function);
  }

  private List<MethodInsnNode> callsIn(MethodNode method) {
    return calls.getOrDefault(method, List.of());
  }

  private static AbstractInsnNode next(AbstractInsnNode instruction) {
    var next = instruction.getNext();
    while (next != null && next.getOpcode() < 0) {
      next = next.getNext();
    }
    return next == null ? instruction : next;
  }

  private static boolean isInitializer(MethodNode method) {
    return method.name.startsWith("<");
  }
}
