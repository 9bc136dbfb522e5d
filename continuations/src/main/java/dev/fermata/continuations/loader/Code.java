package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.NOP;

import dev.fermata.continuations.runtime.Location;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.function.Consumer;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Helpers for generating and reading bytecode. */
final class Code {
  static final Type OBJECT = Type.getType(Object.class);

  private Code() {}

  /** A local variable. */
  record Slot(int index, Type type) {
    VarInsnNode load() {
      return new VarInsnNode(type.getOpcode(ILOAD), index);
    }

    VarInsnNode store() {
      return new VarInsnNode(type.getOpcode(ISTORE), index);
    }
  }

  static InsnList list(AbstractInsnNode... instructions) {
    var list = new InsnList();
    for (var instruction : instructions) {
      list.add(instruction);
    }
    return list;
  }

  /** Instructions written with ASM's helpers for boxing and casting. */
  static InsnList generate(Consumer<GeneratorAdapter> writer) {
    var scratch = new MethodNode();
    writer.accept(new GeneratorAdapter(scratch, Modifier.STATIC, "scratch", "()V"));
    return scratch.instructions;
  }

  /** A call of one of our own public methods. */
  static MethodInsnNode call(Class<?> owner, String name, Class<?>... parameters) {
    try {
      var method = owner.getMethod(name, parameters);
      return new MethodInsnNode(
          Modifier.isStatic(method.getModifiers()) ? INVOKESTATIC : INVOKEVIRTUAL,
          Type.getInternalName(owner),
          name,
          Type.getMethodDescriptor(method));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** The class of a primitive type, and {@code Object} for any other. */
  static Class<?> erased(Type type) {
    return isReference(type)
        ? Object.class
        : MethodType.fromMethodDescriptorString("()" + type.getDescriptor(), null).returnType();
  }

  static InsnNode zero(Type type) {
    return new InsnNode(
        switch (type.getSort()) {
          case Type.VOID -> NOP;
          case Type.LONG -> LCONST_0;
          case Type.FLOAT -> FCONST_0;
          case Type.DOUBLE -> DCONST_0;
          case Type.ARRAY, Type.OBJECT -> ACONST_NULL;
          default -> ICONST_0;
        });
  }

  static boolean isReference(Type type) {
    return type.getSort() >= Type.ARRAY;
  }

  static Location locationOf(ClassNode owner, AbstractInsnNode instruction) {
    for (var at = instruction; at != null; at = at.getPrevious()) {
      if (at instanceof LineNumberNode line) {
        return new Location(fileOf(owner), line.line);
      }
    }
    for (var at = instruction; at != null; at = at.getNext()) {
      if (at instanceof LineNumberNode line) {
        return new Location(fileOf(owner), line.line);
      }
    }
    return new Location(fileOf(owner), 0);
  }

  /** Returns a class's first known line, since a class file has no line for the declaration. */
  static Location locationOf(ClassNode owner) {
    return owner.methods.stream()
        .filter(method -> method.instructions.size() > 0)
        .findFirst()
        .map(method -> locationOf(owner, method.instructions.getFirst()))
        .orElse(new Location(fileOf(owner), 0));
  }

  static String fileOf(ClassNode owner) {
    return owner.sourceFile != null ? owner.sourceFile : owner.name + ".class";
  }

  static String readable(String internalName) {
    return internalName.replace('/', '.');
  }
}
