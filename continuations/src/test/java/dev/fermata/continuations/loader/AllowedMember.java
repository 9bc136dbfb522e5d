package dev.fermata.continuations.loader;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/**
 * A method, constructor or static field that {@link Allowlist} lets a program name on this type.
 *
 * @param operands the receiver, if there is one, and then the parameters
 */
record AllowedMember(
    Class<?> owner,
    Member member,
    String name,
    String descriptor,
    List<Class<?>> operands,
    Class<?> result) {

  /** Asks the allowlist about each public class of the JDK's base module, and of SLF4J. */
  static List<Class<?>> types() throws IOException, ClassNotFoundException {
    var root = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base");
    var types = new ArrayList<Class<?>>();
    try (var files = Files.walk(root)) {
      for (var file : files.map(it -> root.relativize(it).toString()).sorted().toList()) {
        if (file.matches("javax?/.*\\.class")) {
          types.add(Class.forName(file.replace(".class", "").replace('/', '.'), false, null));
        }
      }
    }
    types.addAll(
        List.of(
            org.slf4j.Logger.class,
            org.slf4j.LoggerFactory.class,
            org.slf4j.event.Level.class,
            org.slf4j.spi.LoggingEventBuilder.class));
    types.removeIf(type -> !isPublic(type) || !isAllowed(type));
    return types;
  }

  static Stream<AllowedMember> of(Class<?> owner) {
    boolean concrete = !Modifier.isAbstract(owner.getModifiers());
    return Stream.<Member[]>of(
            owner.getMethods(), owner.getFields(), concrete ? owner.getConstructors() : null)
        .flatMap(members -> members == null ? Stream.empty() : Stream.of(members))
        .filter(member -> member.getDeclaringClass() == owner || isWorthInheriting(member))
        .filter(member -> !(member instanceof Method method) || isTheOneJavacCalls(owner, method))
        .map(member -> of(owner, member))
        .filter(AllowedMember::isAllowed)
        .sorted(Comparator.comparing(AllowedMember::toString));
  }

  private static boolean isPublic(Class<?> type) {
    return type == null
        || (Modifier.isPublic(type.getModifiers()) && isPublic(type.getEnclosingClass()));
  }

  private static boolean isTheOneJavacCalls(Class<?> owner, Method method) {
    try {
      return owner.getMethod(method.getName(), method.getParameterTypes()).equals(method);
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The members of these two are tried on every kind of receiver as it is. */
  private static boolean isWorthInheriting(Member member) {
    return member.getDeclaringClass() != Object.class
        && member.getDeclaringClass() != Throwable.class;
  }

  private static AllowedMember of(Class<?> owner, Member member) {
    var operands = new ArrayList<Class<?>>();
    if (!Modifier.isStatic(member.getModifiers()) && !(member instanceof Constructor)) {
      operands.add(owner);
    }
    return switch (member) {
      case Method method -> {
        operands.addAll(List.of(method.getParameterTypes()));
        var descriptor = Type.getMethodDescriptor(method);
        yield new AllowedMember(
            owner, member, method.getName(), descriptor, operands, method.getReturnType());
      }
      case Constructor<?> constructor -> {
        operands.addAll(List.of(constructor.getParameterTypes()));
        var descriptor = Type.getConstructorDescriptor(constructor);
        yield new AllowedMember(owner, member, "<init>", descriptor, operands, owner);
      }
      default -> {
        var type = ((Field) member).getType();
        var descriptor = "()" + Type.getDescriptor(type);
        yield new AllowedMember(owner, member, member.getName(), descriptor, operands, type);
      }
    };
  }

  boolean hasReceiver() {
    return !Modifier.isStatic(member.getModifiers()) && !(member instanceof Constructor);
  }

  private boolean isAllowed() {
    return Allowlist.against(owner, name, descriptor).isEmpty()
        && isAllowed(result)
        && operands.stream().allMatch(AllowedMember::isAllowed);
  }

  private static boolean isAllowed(Class<?> type) {
    return type.isArray()
        ? isAllowed(type.componentType())
        : type.isPrimitive() || Allowlist.against(type).isEmpty();
  }

  @Override
  public String toString() {
    return owner.getName() + "." + name + descriptor.replaceAll("\\w+/", "");
  }
}
