package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.readable;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import dev.fermata.continuations.loader.LibraryChecks.Trap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * Refuses an author's call of a library method if every path through it reaches a trap (see {@link
 * LibraryChecks}), and shows the chain of calls. Other traps are detected at run time.
 */
final class CertainTraps {
  private static final int MAX_DEPTH = 100;

  /** The calls, from the outermost, that lead to a trap. */
  private record Chain(String calls, Trap trap) {}

  private final KnownClasses known;
  private final Map<AbstractInsnNode, Trap> traps;
  private final Function<String, List<String>> instancesOf;
  private final Map<String, List<String>> instances = new HashMap<>();

  /** Null for a method that can return, or that is still being searched. */
  private final Map<MethodNode, @Nullable Chain> chains = new HashMap<>();

  private int depth;

  CertainTraps(
      KnownClasses known,
      Map<AbstractInsnNode, Trap> traps,
      Function<String, List<String>> instancesOf) {
    this.known = known;
    this.traps = traps;
    this.instancesOf = instancesOf;
  }

  void check(ClassNode author, Consumer<Problem> problems) {
    for (var method : author.methods) {
      for (var instruction : method.instructions) {
        var chain = instruction instanceof MethodInsnNode call ? chainFrom(call) : null;
        if (chain != null && !(chain.trap.onlyAfterLoading() && method.name.equals("<clinit>"))) {
          var what = "this calls " + chain.calls + ", where " + chain.trap.what();
          problems.accept(
              new Problem(Code.locationOf(author, instruction), what, chain.trap.instead()));
        }
      }
    }
  }

  private @Nullable Chain chainFrom(MethodInsnNode call) {
    if (!known.own.containsKey(call.owner) || !known.isLibrary(call.owner)) {
      return null;
    }
    boolean exact = call.getOpcode() == INVOKESTATIC || call.getOpcode() == INVOKESPECIAL;
    Chain chain = null;
    for (var receiver :
        exact ? List.of(call.owner) : instances.computeIfAbsent(call.owner, instancesOf)) {
      chain = known.resolve(receiver, call.name, call.desc).map(this::chainIn).orElse(null);
      if (chain == null) {
        return null;
      }
    }
    if (chain == null) {
      return null;
    }
    var name = readable(call.owner) + "." + call.name;
    return new Chain(chain.calls.isEmpty() ? name : name + " -> " + chain.calls, chain.trap);
  }

  private @Nullable Chain chainIn(MethodNode method) {
    if (!chains.containsKey(method) && method.instructions.size() > 0 && depth < MAX_DEPTH) {
      chains.put(method, null);
      depth++;
      chains.put(method, search(method));
      depth--;
    }
    return chains.get(method);
  }

  /**
   * Returns null if some path reaches a return without a trap, and otherwise the first trap found.
   */
  private @Nullable Chain search(MethodNode method) {
    Chain first = null;
    var seen = new HashSet<AbstractInsnNode>();
    var pending = new ArrayDeque<>(List.of(method.instructions.getFirst()));
    for (AbstractInsnNode at; (at = pending.poll()) != null; ) {
      if (!seen.add(at)) {
        continue;
      }
      var trap = traps.get(at);
      var chain =
          trap != null
              ? new Chain("", trap)
              : at instanceof MethodInsnNode call ? chainFrom(call) : null;
      if (chain != null) {
        first = first == null ? chain : first;
      } else if (at.getOpcode() >= IRETURN && at.getOpcode() <= RETURN) {
        return null;
      } else {
        Meter.targetsOf(at).forEach(pending::add);
        if (fallsThrough(at) && at.getNext() != null) {
          pending.addFirst(at.getNext());
        }
      }
    }
    return first;
  }

  private static boolean fallsThrough(AbstractInsnNode instruction) {
    return instruction.getOpcode() != GOTO
        && instruction.getOpcode() != ATHROW
        && !(instruction instanceof TableSwitchInsnNode
            || instruction instanceof LookupSwitchInsnNode);
  }
}
