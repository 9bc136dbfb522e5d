package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.V17;

import dev.fermata.continuations.codec.Codec;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Location;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Takes one program through every pass. A stage that finds problems reports all of its own. */
public final class Loader {
  private static final int MAX_PROBLEMS = 100;
  private static final String TOO_OLD = "is for a Java before 17, and others may be too";
  private static final String REBUILD = "Compile it again with javac, for Java 17 to 25.";

  private final Host host;
  private final KnownClasses known;
  private final Map<Object, Problem> problems = new LinkedHashMap<>();
  private final SortedSet<String> literals = new TreeSet<>();
  private final List<Location> waitLocations = new ArrayList<>();
  private final List<Class<?>> classes = new ArrayList<>();
  private final List<HostCall> hostCalls = new ArrayList<>();
  private final ClassLoader classLoader;

  private interface Pass {
    void apply(ClassNode type) throws AnalyzerException, ClassNotFoundException;
  }

  /**
   * Checks, rewrites, defines and initializes the classes.
   *
   * @throws ProgramRefusedException if that finds problems
   */
  public Loader(ClassFiles files, Host host) {
    this.host = host;
    known = new KnownClasses(host);
    files.byName().forEach(this::parse);
    stopIfRefused();

    eachClass(type -> Lambdas.desugar(known, type));
    stopIfRefused();
    var asWritten = new WaysToWait(known);
    eachClass(type -> new Vetter(known, type, this::report).check());
    eachClass(type -> asWritten.check(type, this::report));
    stopIfRefused();

    eachClass(this::takeNotes);
    eachClass(type -> type.methods.forEach(method -> new AllocationChecks(method).apply()));
    eachClass(new Substitutions(known)::apply);
    var waits = new WaysToWait(known);
    Map<String, byte[]> rewritten = new HashMap<>();
    eachClass(type -> rewritten.put(Code.readable(type.name), rewrite(type, waits)));
    stopIfRefused();

    classLoader = new ProgramClassLoader(rewritten, host.classLoader());
    eachClass(this::initialize);
    stopIfRefused();
  }

  public ClassLoader classLoader() {
    return classLoader;
  }

  /** Every class of the program in order of name, with those made for its lambdas. */
  public List<Class<?>> classes() {
    return List.copyOf(classes);
  }

  /** The places where the program calls the host to wait, by the numbers that frames use. */
  public List<Location> waitLocations() {
    return List.copyOf(waitLocations);
  }

  /** Every call of the host, whether it waits or not. */
  public List<HostCall> hostCalls() {
    return hostCalls.stream().map(call -> call.loadedBy(classLoader)).toList();
  }

  /**
   * Tells the codec of the program's literals and static fields.
   *
   * @throws ProgramRefusedException if a static field leads to something that can change
   */
  public void declareConstants(Codec codec) {
    literals.forEach(literal -> codec.addConstant(literal.intern()));
    eachClass(
        type -> {
          Field[] fields =
              Class.forName(Code.readable(type.name), true, classLoader).getDeclaredFields();
          Arrays.stream(fields)
              // The synthetic ones are javac's private tables for enums, which never change.
              .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
              .sorted(Comparator.comparing(Field::getName))
              .forEach(field -> declareConstant(codec, type, field));
        });
    stopIfRefused();
  }

  private void declareConstant(Codec codec, ClassNode owner, Field field) {
    Object value = valueOf(field);
    if (value == null || field.getType().isPrimitive()) {
      return;
    }
    Frames.metered(() -> codec.addConstant(value))
        .map(
            mutable ->
                new Problem(
                    Vetter.locationOf(owner, field.getName()),
                    "the constant %s holds a %s, which can change"
                        .formatted(field.getName(), mutable.getTypeName()),
                    "Use List.of, Map.of, records and final fields, or make it in a method."))
        .ifPresent(this::report);
  }

  private static @Nullable Object valueOf(Field field) {
    try {
      field.setAccessible(true);
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private void parse(String name, byte[] bytes) {
    var file = new Location(name + ".class", 0);
    var type = new ClassNode();
    try {
      new ClassReader(bytes).accept(type, ClassReader.EXPAND_FRAMES);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
      // A made-up length in a class file has ASM ask for an array of that length.
      report(new Problem(file, "is not a class file that can be read", REBUILD));
      return;
    }
    if (!name.equals(type.name) || type.superName == null) {
      report(new Problem(file, "holds another class", REBUILD));
    } else if ((type.version & 0xFFFF) < V17) {
      // Such classes come by the hundred, as a library.
      problems.putIfAbsent(
          TOO_OLD, new Problem(file, TOO_OLD, REBUILD + " A library is best left out."));
    } else if (Allowlist.isReserved(name) || host.offers(name)) {
      report(
          new Problem(
              file,
              "is in a package that belongs to the JDK or the runtime",
              "Leave it out of the JAR (a provided dependency), or move it to your own package."));
    } else {
      known.own.put(name, type);
    }
  }

  private void takeNotes(ClassNode type) {
    for (MethodNode method : type.methods) {
      for (var instruction : method.instructions) {
        if (instruction instanceof LdcInsnNode constant && constant.cst instanceof String literal) {
          literals.add(literal);
        } else if (instruction instanceof MethodInsnNode call && host.offers(call.owner)) {
          hostCalls.add(HostCall.of(type, call));
        }
      }
    }
  }

  private byte[] rewrite(ClassNode type, WaysToWait waits) throws AnalyzerException {
    for (MethodNode method : type.methods) {
      var meter = new Meter(known, method);
      var sites = waits.sitesIn(method);
      if (!sites.isEmpty()) {
        new FrameRewriter(type, method, meter.frames, waits, waitLocations)
            .rewrite(sites, host.debugging());
      }
      if (!meter.isTrivial()) {
        meter.apply();
      }
    }
    var writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            return known.commonSuperclass(first, second);
          }
        };
    type.accept(writer);
    return writer.toByteArray();
  }

  /** Now rather than on first use, so that no initializer ever runs in the middle of a rewind. */
  private void initialize(ClassNode type) {
    classes.add(
        Frames.metered(
            () -> {
              try {
                Class<?> loaded = Class.forName(Code.readable(type.name), true, classLoader);
                var _ = loaded.getDeclaredMethods(); // Fails if they name a missing class.
                return loaded;
              } catch (ClassNotFoundException e) {
                throw new IllegalStateException(e);
              }
            }));
  }

  /** The input may be any bytes at all, so whatever a pass throws is the class's fault. */
  private void eachClass(Pass pass) {
    for (ClassNode type : List.copyOf(known.own.values())) {
      try {
        pass.apply(type);
      } catch (MethodTooLargeException e) {
        report(type, "the method " + e.getMethodName() + " is too large", "Split it up.");
      } catch (ExceptionInInitializerError e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        report(new Problem(Location.of(cause), "a static initializer threw " + cause, "Fix that."));
      } catch (Halt e) {
        report(type, "a static initializer was stopped", String.valueOf(e.getMessage()));
      } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
        String reason = e.toString().lines().findFirst().orElse("");
        report(type, Code.readable(type.name) + " cannot be loaded (" + reason + ")", REBUILD);
      }
    }
  }

  private void report(ClassNode type, String what, String instead) {
    report(new Problem(Code.locationOf(type), what, instead));
  }

  /** One mistake often shows several times on its line, and is told once. */
  private void report(Problem problem) {
    if (problems.size() < MAX_PROBLEMS) {
      problems.putIfAbsent(List.of(problem.location(), problem.instead()), problem);
    }
  }

  private void stopIfRefused() {
    if (!problems.isEmpty()) {
      throw new ProgramRefusedException(problems.values());
    }
  }
}
