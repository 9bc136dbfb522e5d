package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;

import dev.fermata.continuations.library.SelfHashing;
import dev.fermata.continuations.library.TableHashes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes a class {@link SelfHashing} if its objects can equal the JDK's, but hash themselves. */
final class CollectionHashes {
  private static final String OWN = "hashCode$own";

  /** The interfaces whose objects are equal across classes, and hash their elements. */
  private static final List<Class<?>> COLLECTIONS =
      List.of(List.class, Set.class, Map.class, Map.Entry.class);

  private final KnownClasses known;

  CollectionHashes(KnownClasses known) {
    this.known = known;
  }

  void apply(ClassNode type) {
    if (!hashesItself(type.name)) {
      return;
    }
    String ofSuper = hashesItself(type.superName) ? OWN : "hashCode";
    for (var method : type.methods) {
      for (var instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.getOpcode() == INVOKESPECIAL
            && (call.name + call.desc).equals("hashCode()I")) {
          call.name = ofSuper;
        }
      }
    }
    var written = type.methods.stream().filter(CollectionHashes::isHashCode).findFirst();
    if (written.isEmpty() && hashesItself(type.superName)) {
      return;
    }
    written.ifPresentOrElse(
        method -> method.name = OWN,
        () -> add(type, OWN, new MethodInsnNode(INVOKESPECIAL, type.superName, ofSuper, "()I")));
    add(type, "hashCode", call(TableHashes.class, "of", SelfHashing.class));
    type.interfaces.add(Type.getInternalName(SelfHashing.class));
    // The superclass may be no collection, and have made its method final.
    known.resolve(type.superName, "hashCode", "()I").ifPresent(it -> it.access &= ~ACC_FINAL);
  }

  private boolean hashesItself(String name) {
    var lineage = known.lineage(name);
    return lineage.stream()
            .flatMap(it -> known.jdk(it).stream())
            .anyMatch(type -> COLLECTIONS.stream().anyMatch(it -> it.isAssignableFrom(type)))
        && lineage.stream()
            .map(known.own::get)
            .filter(type -> type != null && (type.access & ACC_INTERFACE) == 0)
            .anyMatch(type -> type.methods.stream().anyMatch(CollectionHashes::isHashCode));
  }

  private static boolean isHashCode(MethodNode method) {
    return method.name.equals("hashCode") && method.desc.equals("()I");
  }

  private static void add(ClassNode type, String name, MethodInsnNode onThis) {
    var method = new MethodNode(ACC_PUBLIC | ACC_SYNTHETIC, name, "()I", null, null);
    method.instructions = list(new VarInsnNode(ALOAD, 0), onThis, new InsnNode(IRETURN));
    method.visitMaxs(1, 1);
    type.methods.add(method);
  }
}
