package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;

import dev.fermata.continuations.library.Hashes;
import dev.fermata.continuations.library.OwnHash;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes an {@link OwnHash} of each collection that has a {@code hashCode} of the program's. */
final class OwnHashes {
  private static final String HASH_CODE = "hashCode";
  private static final String RENAMED = "fermataOwnHash";
  private static final String DESCRIPTOR = "()I";

  private final KnownClasses known;
  private final Set<MethodNode> methods;

  OwnHashes(KnownClasses known) {
    this.known = known;
    methods =
        known.own.values().stream()
            .filter(this::isCollection)
            .flatMap(type -> type.methods.stream())
            .filter(method -> method.name.equals(HASH_CODE) && method.desc.equals(DESCRIPTOR))
            .filter(method -> (method.access & ACC_ABSTRACT) == 0)
            .collect(Collectors.toSet());
  }

  /** Must come for all classes before {@link #rename} comes for any. */
  void redirectCallsOfSuper(ClassNode type) {
    for (MethodNode method : type.methods) {
      for (var instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.getOpcode() == INVOKESPECIAL
            && call.name.equals(HASH_CODE)
            && known
                .resolve(call.owner, call.name, call.desc)
                .filter(methods::contains)
                .isPresent()) {
          call.name = RENAMED;
        }
      }
    }
  }

  void rename(ClassNode type) {
    var own = type.methods.stream().filter(methods::contains).findFirst().orElse(null);
    if (own != null) {
      own.name = RENAMED;
      var forTheJdk = new MethodNode(ACC_PUBLIC | ACC_SYNTHETIC, HASH_CODE, DESCRIPTOR, null, null);
      forTheJdk.instructions =
          list(
              new VarInsnNode(ALOAD, 0),
              call(Hashes.class, "forTheJdk", OwnHash.class),
              new InsnNode(IRETURN));
      forTheJdk.visitMaxs(1, 1);
      type.methods.add(forTheJdk);
      type.interfaces.add(Type.getInternalName(OwnHash.class));
    }
  }

  private boolean isCollection(ClassNode type) {
    return known.lineage(type.name).stream()
        .flatMap(name -> known.jdk(name).stream())
        .anyMatch(
            base ->
                Stream.of(List.class, Set.class, Map.class, Map.Entry.class)
                    .anyMatch(it -> it.isAssignableFrom(base)));
  }
}
