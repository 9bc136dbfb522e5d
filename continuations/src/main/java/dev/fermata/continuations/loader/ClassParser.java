package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.V17;
import static org.objectweb.asm.Opcodes.V1_7;

import dev.fermata.continuations.runtime.Location;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.commons.JSRInlinerAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Reads class files of any age, and brings them up to the version that the passes expect. */
final class ClassParser {
  static final String REBUILD = "Compile it again, for Java 25 or earlier.";

  private final KnownClasses known;
  private final Host host;
  private final Consumer<Problem> problems;

  /** The classes that are too old to be sure to have stack maps. */
  private final Set<String> withoutFrames = new HashSet<>();

  ClassParser(KnownClasses known, Host host, Consumer<Problem> problems) {
    this.known = known;
    this.host = host;
    this.problems = problems;
  }

  /** Adds the class to those known, or reports why not. */
  @Nullable ClassNode parse(String name, byte[] bytes) {
    var file = new Location(name + ".class", 0);
    var type = new ClassNode();
    try {
      var reader = new ClassReader(bytes);
      boolean old = reader.readUnsignedShort(6) < V1_7;
      reader.accept(
          old ? withoutSubroutines(type) : type,
          old ? ClassReader.SKIP_FRAMES : ClassReader.EXPAND_FRAMES);
      if (old) {
        withoutFrames.add(name);
      } else {
        Coverage.addProbes(type, bytes);
      }
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
      // A corrupt length in a class file makes ASM allocate an array of that length.
      problems.accept(new Problem(file, "is not a class file that can be read", REBUILD));
      return null;
    }
    if (!name.equals(type.name) || type.superName == null) {
      problems.accept(new Problem(file, "holds another class", REBUILD));
      return null;
    }
    if (Allowlist.isReserved(name) || host.offers(name)) {
      problems.accept(
          new Problem(
              file,
              "is in a package that belongs to the JDK or the runtime",
              "Leave it out of the JAR (a provided dependency), or move it to your own package."));
      return null;
    }
    if ((type.version & 0xFFFF) < V17) {
      type.version = V17; // Lambdas become nestmates, and stand-ins are linked dynamically.
    }
    known.own.put(name, type);
    return type;
  }

  /** Whether some method has the annotation, without parsing any code. */
  static boolean hasAnnotatedMethod(byte[] bytes, String descriptor) {
    var type = new ClassNode();
    try {
      if (!new String(bytes, StandardCharsets.ISO_8859_1).contains(descriptor)) {
        return false;
      }
      new ClassReader(bytes).accept(type, ClassReader.SKIP_CODE);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
      return true; // The full parse will then report the error.
    }
    return type.methods.stream().anyMatch(method -> isAnnotated(method, descriptor));
  }

  static boolean isAnnotated(MethodNode method, String descriptor) {
    return method.visibleAnnotations != null
        && method.visibleAnnotations.stream().anyMatch(it -> it.desc.equals(descriptor));
  }

  /** Computing stack maps needs the classes that the code uses, so it comes after all parsing. */
  void addFrames(ClassNode type) {
    if (withoutFrames.contains(type.name)) {
      var computed = new ClassNode();
      new ClassReader(known.write(type)).accept(computed, ClassReader.EXPAND_FRAMES);
      type.methods = computed.methods;
    }
  }

  private static ClassVisitor withoutSubroutines(ClassNode type) {
    return new ClassVisitor(ASM9, type) {
      @Override
      public MethodVisitor visitMethod(
          int access, String name, String descriptor, String signature, String[] exceptions) {
        var method = super.visitMethod(access, name, descriptor, signature, exceptions);
        return new JSRInlinerAdapter(method, access, name, descriptor, signature, exceptions);
      }
    };
  }
}
