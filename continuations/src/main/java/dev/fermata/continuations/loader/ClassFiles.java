package dev.fermata.continuations.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** A program's class files as its author compiled them, by internal name ({@code a/b/C}). */
public final class ClassFiles {
  public static final int MAX_ENTRIES = 10_000;
  public static final int MAX_UNPACKED_BYTES = 32 << 20;
  private static final String SUFFIX = ".class";

  private final SortedMap<String, byte[]> files = new TreeMap<>();

  /** The other files, which a library may read while it initializes. */
  private final SortedMap<String, byte[]> resources = new TreeMap<>();

  private final Set<String> leftOut = new HashSet<>();

  private ClassFiles() {}

  /** Takes class files by class name, spelled with dots or with slashes. */
  public static ClassFiles of(Map<String, byte[]> byName) {
    var result = new ClassFiles();
    byName.forEach((name, bytes) -> result.files.put(name.replace('.', '/'), bytes));
    return result;
  }

  public long size() {
    return Stream.of(files, resources)
        .flatMap(it -> it.values().stream())
        .mapToLong(it -> it.length)
        .sum();
  }

  /**
   * Unpacks a JAR.
   *
   * @throws ProgramRefusedException if it is damaged, too large or without classes
   */
  public static ClassFiles ofJar(byte[] jar) {
    var result = new ClassFiles();
    try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      int room = MAX_UNPACKED_BYTES;
      int entries = 0;
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        // Even an ignored entry is read through the limit, because skipping would inflate it too.
        byte[] bytes = zip.readNBytes(room + 1);
        room -= bytes.length;
        if (room < 0 || ++entries > MAX_ENTRIES) {
          throw badJar(
              "unpacks to more than %s MiB or %s entries"
                  .formatted(MAX_UNPACKED_BYTES >> 20, MAX_ENTRIES));
        }
        result.add(entry.getName(), bytes);
      }
    } catch (IOException | IllegalArgumentException e) {
      throw badJar("is damaged (" + e.getMessage() + ")");
    }
    if (result.files.isEmpty()) {
      throw badJar("holds no classes, or is not a JAR at all");
    }
    return result;
  }

  /**
   * Collects the given classes and all they use from the class path, except the JDK and the host.
   */
  public static ClassFiles reachableFrom(Collection<? extends Class<?>> roots, Host host) {
    return reachableFrom(roots, host, List.of());
  }

  /** The same, less these classes, their nests, and all that is used only through them. */
  public static ClassFiles reachableFrom(
      Collection<? extends Class<?>> roots, Host host, Collection<Class<?>> leftOut) {
    var result = new ClassFiles();
    leftOut.stream()
        .flatMap(type -> Stream.of(type.getNestMembers()))
        .forEach(type -> result.leftOut.add(Type.getInternalName(type)));
    roots.forEach(root -> result.collect(root, host, true));
    return result;
  }

  /**
   * A hash of the class and all that it uses. Numbers of lines do not count, and neither does a
   * class that it is merely nested in.
   */
  public static byte[] hashOfCode(Class<?> root, Host host) {
    var result = new ClassFiles();
    result.collect(root, host, false);
    result.files.replaceAll(
        (_, bytes) -> {
          var stripped = new ClassWriter(0);
          new ClassReader(bytes).accept(stripped, ClassReader.SKIP_DEBUG);
          return stripped.toByteArray();
        });
    result.files.putAll(result.resources);
    return result.hash();
  }

  /** These classes as a JAR. The same classes always give the same bytes. */
  public byte[] toJar() {
    var jar = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(jar)) {
      var all = new TreeMap<>(resources);
      files.forEach((name, bytes) -> all.put(name + SUFFIX, bytes));
      for (var file : all.entrySet()) {
        var entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
        zip.putNextEntry(entry);
        zip.write(file.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return jar.toByteArray();
  }

  /** The SHA-256 of the classes, which does not depend on how they were packed. */
  public byte[] hash() {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      files.forEach(
          (name, bytes) -> {
            digest.update(name.getBytes(UTF_8));
            digest.update(ByteBuffer.allocate(Long.BYTES).putLong(bytes.length).array());
            digest.update(bytes);
          });
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  SortedMap<String, byte[]> byName() {
    return files;
  }

  private void add(String path, byte[] bytes) {
    if (!path.endsWith(SUFFIX)) {
      resources.put(path, bytes);
    }
    boolean isClass =
        path.endsWith(SUFFIX) && !path.startsWith("META-INF/") && !path.endsWith("-info" + SUFFIX);
    if (isClass && files.put(path.substring(0, path.length() - SUFFIX.length()), bytes) != null) {
      throw badJar("holds " + path + " twice");
    }
  }

  /** No other annotation's class is needed, but a host must see what one of these stands for. */
  private static boolean isBundle(byte[] classFile) {
    return new String(classFile, ISO_8859_1).contains("/JacksonAnnotationsInside;");
  }

  /** The resources, and the class files that a host reads though no code reaches them. */
  SortedMap<String, byte[]> readable() {
    var all = new TreeMap<>(resources);
    files.entrySet().stream()
        .filter(file -> isBundle(file.getValue()))
        .forEach(file -> all.put(file.getKey() + SUFFIX, file.getValue()));
    return all;
  }

  private void collect(Class<?> root, Host host, boolean withNests) {
    var pending = new ArrayDeque<String>();
    var noteNames =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            pending.add(name);
            return name;
          }

          @Override
          public Object mapValue(Object value) {
            if (value instanceof String text && text.matches("/?([\\w-]+/)+[\\w-]+\\.\\w+")) {
              collectResource(text.substring(text.startsWith("/") ? 1 : 0), root.getClassLoader());
            } else if (value instanceof String text
                && text.matches("([a-z]\\w*\\.)+[A-Z][\\w$]*")) {
              pending.add(text.replace('.', '/'));
            }
            return super.mapValue(value);
          }
        };
    for (String name = Type.getInternalName(root); name != null; name = pending.poll()) {
      if (files.containsKey(name)
          || leftOut.contains(name)
          || Allowlist.isReserved(name)
          || host.offers(name)) {
        continue;
      }
      try (var in = root.getClassLoader().getResourceAsStream(name + SUFFIX)) {
        if (in != null) { // The loader reports a missing class where it is used.
          byte[] bytes = in.readAllBytes();
          var reader = new ClassReader(bytes);
          if ((reader.getAccess() & Opcodes.ACC_ANNOTATION) == 0 || isBundle(bytes)) {
            files.put(name, bytes);
            reader.accept(new UsedClasses(noteNames, withNests), 0);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void collectResource(String path, ClassLoader loader) {
    try (var in = path.endsWith(SUFFIX) ? null : loader.getResourceAsStream(path)) {
      if (in != null) {
        resources.put(path, in.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the names that a class uses, less those that only its annotations mention. */
  private static final class UsedClasses extends ClassRemapper {
    private final boolean withNests;

    UsedClasses(Remapper noteNames, boolean withNests) {
      super(new ClassNode(), noteNames);
      this.withNests = withNests;
    }

    @Override
    public void visitNestHost(String host) {
      if (withNests) {
        super.visitNestHost(host);
      }
    }

    @Override
    public void visitInnerClass(String name, String outerName, String innerName, int access) {}

    @Override
    protected AnnotationVisitor createAnnotationRemapper(String type, AnnotationVisitor visitor) {
      return visitor;
    }
  }

  private static ProgramRefusedException badJar(String what) {
    return new ProgramRefusedException(
        "the JAR", what, "Pack only the program's own classes, and deploy it again.");
  }
}
