package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.V1_8;

import dev.fermata.continuations.library.Ordered;
import java.util.List;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Lets a program's own {@code iterator()} wait when it is called through one of the JDK's types.
 * The stand-in's frame cannot be saved, so a method of the calling class takes such objects past
 * it.
 */
final class WaitingIterators {
  private static final String ITERABLE = "java/lang/Iterable";
  private static final String NAME = "iterator";
  private static final String DESCRIPTOR = "()Ljava/util/Iterator;";

  private WaitingIterators() {}

  static boolean exist(WaitAnalysis waits) {
    return waits.anyMayWait(NAME, DESCRIPTOR);
  }

  /** Must follow the {@link Substitutions}. */
  static void apply(ClassNode owner) {
    boolean isInterface = (owner.access & ACC_INTERFACE) != 0;
    if (isInterface && (owner.version & 0xffff) < V1_8) {
      return; // It can have no such method, and no code but an initializer, which cannot wait.
    }
    var standIn = standIn();
    for (var method : List.copyOf(owner.methods)) {
      for (var instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.owner.equals(standIn.owner)
            && call.name.equals(standIn.name)) {
          var chooser = chooser(owner.methods.size(), Code.locationOf(owner, call).line());
          owner.methods.add(chooser);
          call.owner = owner.name;
          call.name = chooser.name;
          call.itf = isInterface;
        }
      }
    }
  }

  /** Each call gets its own, so that a failure in it has the call's line. */
  private static MethodNode chooser(int number, int line) {
    int access = ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC;
    var method = new MethodNode(access, NAME + "$" + number, standIn().desc, null, null);
    var start = new LabelNode();
    var isTheJdks = new LabelNode();
    method.instructions =
        list(
            start,
            new LineNumberNode(line, start),
            new VarInsnNode(ALOAD, 0),
            call(Ordered.class, "hasOwnIterator", Iterable.class),
            new JumpInsnNode(IFEQ, isTheJdks),
            new VarInsnNode(ALOAD, 0),
            new MethodInsnNode(INVOKEINTERFACE, ITERABLE, NAME, DESCRIPTOR),
            new InsnNode(ARETURN),
            isTheJdks,
            new FrameNode(F_NEW, 1, new Object[] {ITERABLE}, 0, new Object[0]),
            new VarInsnNode(ALOAD, 0),
            standIn(),
            new InsnNode(ARETURN));
    method.visitMaxs(1, 1);
    return method;
  }

  private static MethodInsnNode standIn() {
    return call(Ordered.class, NAME, Iterable.class);
  }
}
