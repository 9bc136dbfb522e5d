package dev.fermata.continuations.loader;

import dev.fermata.continuations.runtime.Probes;
import java.io.IOException;
import java.lang.reflect.Method;
import org.jacoco.core.instr.Instrumenter;
import org.jacoco.core.runtime.IExecutionDataAccessorGenerator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Lets JaCoCo's agent count a program's lines in a test. Its reports know a class by its original
 * bytes, so the probes must go in before any rewriting. The passes see them only as labels, and
 * they become code when the class is written.
 */
final class Coverage {
  /** Null unless this JVM has the agent, and JaCoCo's library, which the test kit brings. */
  private static final @Nullable Method GET_PROBES = findAgent();

  private Coverage() {}

  /** Adds probes to a class that has just been parsed from these bytes, if an agent counts them. */
  static void addProbes(ClassNode type, byte[] original) {
    if (GET_PROBES != null) {
      new Probing(GET_PROBES).apply(type, original);
    }
  }

  private static @Nullable Method findAgent() {
    try {
      var agent =
          Class.forName("org.jacoco.agent.rt.RT", true, ClassLoader.getSystemClassLoader())
              .getMethod("getAgent")
              .invoke(null)
              .getClass();
      Class.forName("org.jacoco.core.instr.Instrumenter");
      return Class.forName(agent.getPackageName() + ".Offline", true, agent.getClassLoader())
          .getMethod("getProbes", long.class, String.class, int.class);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  private static final class Probing implements IExecutionDataAccessorGenerator {
    private final Method getProbes;
    private int table;

    Probing(Method getProbes) {
      this.getProbes = getProbes;
    }

    void apply(ClassNode type, byte[] original) {
      var probed = new ClassNode();
      try {
        new ClassReader(new Instrumenter(this).instrument(original, type.name))
            .accept(probed, ClassReader.EXPAND_FRAMES);
      } catch (IOException _) {
        return; // The agent leaves out such a class too: one with a method that grows too large.
      }
      for (var method : probed.methods) {
        type.methods.replaceAll(
            it -> it.name.equals(method.name) && it.desc.equals(method.desc) ? hide(method) : it);
      }
    }

    @Override
    public int generateDataAccessor(long id, String name, int probes, MethodVisitor code) {
      try {
        table = Probes.register((boolean[]) getProbes.invoke(null, id, name, probes));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
      code.visitInsn(Opcodes.ACONST_NULL);
      return 1;
    }

    /** A method begins by storing its array in a local, and a probe is {@code array[n] = true}. */
    private MethodNode hide(MethodNode method) {
      var code = method.instructions;
      int array = -1;
      for (var each : code.toArray()) {
        if (array < 0 && each instanceof VarInsnNode store) {
          array = store.var;
          code.insertBefore(store, new InsnNode(Opcodes.ACONST_NULL));
        } else if (array < 0 && each.getOpcode() >= 0) {
          code.remove(each);
        } else if (each instanceof VarInsnNode load && load.var == array) {
          var probe = new Probe(table, load.getNext());
          for (int i = 0; i < 3; i++) {
            code.remove(load.getNext());
          }
          code.set(load, probe);
        }
      }
      return method;
    }
  }

  private static final class Probe extends LabelNode {
    private final int table;
    private final AbstractInsnNode pushNumber;

    Probe(int table, AbstractInsnNode pushNumber) {
      this.table = table;
      this.pushNumber = pushNumber;
    }

    @Override
    public void accept(MethodVisitor code) {
      super.accept(code);
      code.visitLdcInsn(table);
      pushNumber.accept(code);
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(Probes.class), "hit", "(II)V", false);
    }
  }
}
