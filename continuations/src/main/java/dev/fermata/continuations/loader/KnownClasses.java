package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The classes that a program can name: its own as trees, and the JDK's and the host's as loaded.
 */
final class KnownClasses {
  private static final String OBJECT = Code.OBJECT.getInternalName();

  /** In order of name, so that every JVM numbers the waits and the constants alike. */
  final Map<String, ClassNode> own = new TreeMap<>();

  private final Host host;
  private final Set<String> authors = new HashSet<>();
  private final Map<String, Optional<Class<?>>> outside = new HashMap<>();

  KnownClasses(Host host) {
    this.host = host;
  }

  /** Marks as the author's code all classes that share this one's first two package segments. */
  void addAuthor(String entryClass) {
    authors.add(organizationOf(entryClass));
  }

  boolean isLibrary(String name) {
    return !authors.isEmpty() && !authors.contains(organizationOf(name));
  }

  private static String organizationOf(String name) {
    int first = name.indexOf('/');
    int second = name.indexOf('/', first + 1);
    return name.substring(0, Math.max(0, second < 0 ? first : second));
  }

  /** The JDK's or the host's class of this name. */
  Optional<Class<?>> outside(String name) {
    return outside.computeIfAbsent(name, this::find);
  }

  Optional<Class<?>> jdk(String name) {
    return host.offers(name) ? Optional.empty() : outside(name);
  }

  boolean isHosts(String name) {
    return host.offers(name);
  }

  /** Whether this calls a host method that may suspend. */
  boolean isWait(MethodInsnNode call) {
    return host.offers(call.owner)
        && outside(call.owner).stream()
            .flatMap(type -> Arrays.stream(type.getMethods()))
            .filter(method -> method.getName().equals(call.name))
            .filter(method -> Type.getMethodDescriptor(method).equals(call.desc))
            .anyMatch(host.waits());
  }

  boolean hasWaits(String name) {
    return host.offers(name)
        && outside(name).stream()
            .flatMap(t -> Arrays.stream(t.getMethods()))
            .anyMatch(host.waits());
  }

  /** The program's method that a call names, declared by its owner or inherited. */
  Optional<MethodNode> resolve(String owner, String name, String descriptor) {
    return lineage(owner).stream()
        .map(own::get)
        .filter(Objects::nonNull)
        .flatMap(type -> type.methods.stream())
        .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
        .findFirst();
  }

  /** A type, its superclasses and then its interfaces, as far as the first outside the program. */
  List<String> lineage(String name) {
    Set<String> found = new LinkedHashSet<>();
    String level = name;
    while (found.add(level) && own.containsKey(level)) {
      level = own.get(level).superName;
    }
    var lineage = new ArrayList<>(found);
    for (int i = 0; i < lineage.size(); i++) {
      ClassNode type = own.get(lineage.get(i));
      if (type != null) {
        type.interfaces.stream().filter(found::add).forEach(lineage::add);
      }
    }
    return lineage;
  }

  /** The JDK types that a call on {@code owner} can end in, if the program has no such method. */
  List<Class<?>> jdkTargets(MethodInsnNode call) {
    if (resolve(call.owner, call.name, call.desc).isPresent()) {
      return List.of();
    }
    return lineage(call.owner).stream().flatMap(type -> jdk(type).stream()).toList();
  }

  /** Returns the class's bytes, with new stack maps. */
  byte[] write(ClassNode type) {
    var writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            return commonSuperclass(first, second);
          }
        };
    type.accept(writer);
    return writer.toByteArray();
  }

  /**
   * Finds a common superclass for stack maps. The verifier treats an interface as {@code Object}.
   */
  private String commonSuperclass(String first, String second) {
    List<String> ofSecond = superclasses(second);
    return superclasses(first).stream().filter(ofSecond::contains).findFirst().orElse(OBJECT);
  }

  private List<String> superclasses(String name) {
    var chain = new ArrayList<String>();
    for (String at = name; at != null && !chain.contains(at); at = superclass(at)) {
      chain.add(at);
    }
    return chain;
  }

  private @Nullable String superclass(String name) {
    ClassNode type = own.get(name);
    if (type != null) {
      return (type.access & ACC_INTERFACE) != 0 ? null : type.superName;
    }
    return outside(name).map(Class::getSuperclass).map(Type::getInternalName).orElse(null);
  }

  private Optional<Class<?>> find(String name) {
    try {
      ClassLoader loader =
          host.offers(name) || name.startsWith("org/slf4j/")
              ? host.classLoader()
              : ClassLoader.getPlatformClassLoader();
      return Optional.of(Class.forName(Code.readable(name), false, loader));
    } catch (ClassNotFoundException | LinkageError e) {
      return Optional.empty();
    }
  }
}
