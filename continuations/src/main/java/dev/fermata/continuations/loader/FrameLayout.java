package dev.fermata.continuations.loader;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.loader.Code.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;

/**
 * What a method's frame holds at each call: the operands, and the locals that it will read again.
 */
final class FrameLayout {
  /** The type of a slot that holds null, or an object that is not constructed yet. */
  static final Type NOTHING = Type.getObjectType("null");

  private static final String HIDDEN_BUILDER = "java/lang/AbstractStringBuilder";

  /** The verifier's types as {@link AnalyzerAdapter} spells them, and the locals that are live. */
  private record State(List<Object> locals, List<Object> stack, BitSet live) {}

  private record Edge(int from, int to, boolean exceptional) {}

  private final Map<AbstractInsnNode, State> states = new HashMap<>();
  private final Map<Object, AbstractInsnNode> allocations = new HashMap<>();
  private final int firstTemporary;
  private final AbstractInsnNode[] code;
  private final List<Edge> edges;

  /** Follows javac's own stack maps, so that no class has to be loaded. */
  FrameLayout(String owner, MethodNode method, int firstTemporary) throws AnalyzerException {
    this.firstTemporary = firstTemporary;
    code = method.instructions.toArray();
    edges = edgesOf(owner, method);
    BitSet[] live = liveness(code, edges.reversed());
    var types = new AnalyzerAdapter(owner, method.access, method.name, method.desc, null);
    int index = 0;
    for (var instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode) {
        states.put(
            instruction,
            new State(List.copyOf(types.locals), List.copyOf(types.stack), live[index]));
      }
      instruction.accept(types);
      if (instruction.getOpcode() == Opcodes.NEW) {
        types
            .uninitializedTypes
            .keySet()
            .forEach(type -> allocations.putIfAbsent(type, instruction));
      }
      index++;
    }
  }

  /** A temporary for each value on the operand stack before a call, the deepest first. */
  List<Slot> operandsAt(MethodInsnNode call) {
    List<Object> stack = stateAt(call).stack();
    List<Slot> slots = new ArrayList<>();
    for (int i = 0; i < stack.size(); i++) {
      if (!Opcodes.TOP.equals(stack.get(i))) {
        slots.add(new Slot(firstTemporary + i, typeOf(stack.get(i))));
      }
    }
    return slots;
  }

  List<Slot> liveLocalsAt(MethodInsnNode call) {
    State state = stateAt(call);
    return state.live().stream().mapToObj(i -> new Slot(i, typeOf(state.locals().get(i)))).toList();
  }

  List<Slot> allLocalsAt(MethodInsnNode call) {
    List<Object> locals = stateAt(call).locals();
    return IntStream.range(0, locals.size())
        .filter(i -> !Opcodes.TOP.equals(locals.get(i)))
        .mapToObj(i -> new Slot(i, typeOf(locals.get(i))))
        .toList();
  }

  /** The {@code new} instructions whose objects are still unconstructed at a call. */
  List<AbstractInsnNode> unconstructedAt(MethodInsnNode call) {
    State state = stateAt(call);
    var held = new ArrayList<>(state.stack());
    held.addAll(state.locals());
    return held.stream().filter(allocations::containsKey).map(allocations::get).toList();
  }

  /** The {@code new} instruction whose object a constructor call is for. */
  @Nullable AbstractInsnNode allocationOf(MethodInsnNode constructor) {
    return allocations.get(objectOf(constructor));
  }

  /** The locals, and the temporaries of the operands, that hold a constructor call's object. */
  List<Slot> slotsOfTheObjectOf(MethodInsnNode constructor) {
    State state = stateAt(constructor);
    Object object = objectOf(constructor);
    return IntStream.concat(
            indexesOf(object, state.locals()),
            indexesOf(object, state.stack()).map(i -> firstTemporary + i))
        .mapToObj(i -> new Slot(i, NOTHING))
        .toList();
  }

  private static IntStream indexesOf(Object type, List<Object> types) {
    return IntStream.range(0, types.size()).filter(i -> types.get(i).equals(type));
  }

  private Object objectOf(MethodInsnNode constructor) {
    List<Object> stack = stateAt(constructor).stack();
    return stack.get(stack.size() - (Type.getArgumentsAndReturnSizes(constructor.desc) >> 2));
  }

  /** Whether the method can get from this call to the same call again. */
  boolean isInLoop(MethodInsnNode call) {
    int start = List.of(code).indexOf(call);
    var reached = new BitSet();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Edge edge : edges) {
        if ((edge.from() == start || reached.get(edge.from())) && !reached.get(edge.to())) {
          reached.set(edge.to());
          grew = true;
        }
      }
    }
    return reached.get(start);
  }

  private State stateAt(MethodInsnNode call) {
    return requireNonNull(states.get(call));
  }

  private static Type typeOf(Object verifierType) {
    return switch (verifierType) {
      // The only superclass in the allowed JDK that a program's values can have and not name.
      case String name -> Type.getObjectType(name.replace(HIDDEN_BUILDER, "java/lang/Object"));
      case Integer kind when kind.equals(Opcodes.INTEGER) -> Type.INT_TYPE;
      case Integer kind when kind.equals(Opcodes.LONG) -> Type.LONG_TYPE;
      case Integer kind when kind.equals(Opcodes.FLOAT) -> Type.FLOAT_TYPE;
      case Integer kind when kind.equals(Opcodes.DOUBLE) -> Type.DOUBLE_TYPE;
      default -> NOTHING;
    };
  }

  /** For each instruction, the locals that may be read from there on before they are written. */
  private static BitSet[] liveness(AbstractInsnNode[] code, List<Edge> edges) {
    BitSet[] live = new BitSet[code.length];
    for (int i = 0; i < code.length; i++) {
      live[i] = new BitSet();
      if (code[i] instanceof VarInsnNode read && read.getOpcode() <= Opcodes.ALOAD) {
        live[i].set(read.var);
      } else if (code[i] instanceof IincInsnNode increment) {
        live[i].set(increment.var);
      }
    }
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Edge edge : edges) {
        var gained = (BitSet) live[edge.to()].clone();
        if (!edge.exceptional()
            && code[edge.from()] instanceof VarInsnNode write
            && write.getOpcode() >= Opcodes.ISTORE) {
          gained.clear(write.var);
        }
        gained.andNot(live[edge.from()]);
        grew |= !gained.isEmpty();
        live[edge.from()].or(gained);
      }
    }
    return live;
  }

  private static List<Edge> edgesOf(String owner, MethodNode method) throws AnalyzerException {
    List<Edge> edges = new ArrayList<>();
    new Analyzer<>(new BasicInterpreter()) {
      @Override
      protected void newControlFlowEdge(int from, int to) {
        edges.add(new Edge(from, to, false));
      }

      @Override
      protected boolean newControlFlowExceptionEdge(int from, int to) {
        return edges.add(new Edge(from, to, true));
      }
    }.analyze(owner, method);
    return edges;
  }
}
