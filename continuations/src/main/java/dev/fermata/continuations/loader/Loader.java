package dev.fermata.continuations.loader;

import dev.fermata.continuations.codec.Codec;
import dev.fermata.continuations.codec.ConstantRules;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Thrown;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Runs every pass over one program. A stage that finds problems reports them all, and is the last.
 */
public final class Loader {
  private static final int MAX_PROBLEMS = 100;

  private final Host host;
  private final KnownClasses known;
  private final Map<Object, Problem> problems = new LinkedHashMap<>();
  private final Set<Problem> objections = new LinkedHashSet<>();
  private final Set<Problem> sharedState = new LinkedHashSet<>();
  private final SortedSet<String> literals = new TreeSet<>();
  private final List<Location> waitLocations = new ArrayList<>();
  private final List<Class<?>> classes = new ArrayList<>();
  private final List<HostCall> hostCalls = new ArrayList<>();
  private final LookupTables tables;
  private final ProgramClassLoader classLoader;

  /** The first line at which the author's code uses each class of a library. */
  private final Map<String, Location> libraryUses = new HashMap<>();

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
    tables = new LookupTables(known);
    var parser = new ClassParser(known, host, this::report);
    var reachability = new Reachability(known, name -> parseIfPacked(name, files, parser));
    read(files, parser, reachability);
    stopIfRefused();
    eachClass(parser::addFrames);
    stopIfRefused();

    var asWritten = new WaitAnalysis(known);
    var libraries = new LibraryChecks(known);
    var certainTraps = new CertainTraps(known, libraries.traps(), reachability::instancesOf);
    eachOfLibraries(libraries::findTraps);
    eachOfAuthor(type -> new RuleChecker(known, type, this::report).check());
    eachOfAuthor(type -> asWritten.check(type, this::report));
    eachOfAuthor(type -> certainTraps.check(type, this::report));
    stopIfRefused();

    eachClass(this::takeNotes);
    eachClass(tables::scan);
    eachOfLibraries(libraries::rewriteLibrary);
    if (known.own.values().stream().anyMatch(this::hasGuardedConstants)) {
      eachClass(type -> ConstantGuards.apply(known, type));
    }
    eachClass(type -> type.methods.forEach(method -> new AllocationChecks(method).apply()));
    eachClass(new Substitutions(known)::apply);
    eachClass(new CollectionHashes(known)::apply);
    var direct = new WaitAnalysis(known);
    if (WaitingIterators.exist(direct)) {
      eachClass(WaitingIterators::apply);
    }
    var waits = WaitingIterators.exist(direct) ? new WaitAnalysis(known) : direct;
    Map<String, byte[]> rewritten = new HashMap<>();
    eachClass(type -> rewritten.put(Code.readable(type.name), rewrite(type, direct, waits)));
    stopIfRefused();

    classLoader = new ProgramClassLoader(rewritten, files.readable(), host.classLoader());
    eachOfLibraries(this::initializeLibrary);
    stopIfRefused();
    eachOfAuthor(this::initialize);
    stopIfRefused();
  }

  /** Parses what the entry points can reach, or everything if the host has no such notion. */
  private void read(ClassFiles files, ClassParser parser, Reachability reachability) {
    if (host.entryPoints() == null) {
      files.byName().forEach(parser::parse);
      stopIfRefused();
      eachClass(type -> Lambdas.desugar(known, type));
      return;
    }
    var annotation = Type.getDescriptor(host.entryPoints());
    var entries =
        files.byName().entrySet().stream()
            .filter(file -> ClassParser.hasAnnotatedMethod(file.getValue(), annotation))
            .map(Map.Entry::getKey)
            .toList();
    entries.forEach(known::addAuthor);
    entries.forEach(name -> parseIfPacked(name, files, parser));
    eachClass(
        type ->
            List.copyOf(type.methods).stream()
                .filter(method -> ClassParser.isAnnotated(method, annotation))
                .forEach(method -> reachability.enter(type, method)));
    reachability.prune();
  }

  /** A copy of a class that the runtime provides, such as SLF4J's, is ignored. */
  private void parseIfPacked(String name, ClassFiles files, ClassParser parser) {
    byte[] bytes = files.byName().get(name);
    if (bytes == null
        || known.own.containsKey(name)
        || Allowlist.isReserved(name)
        || host.offers(name)) {
      return;
    }
    var type = parser.parse(name, bytes);
    if (type != null) {
      if (type.nestHostClass != null) {
        parseIfPacked(type.nestHostClass, files, parser); // Its lambdas join that nest.
      }
      apply(it -> Lambdas.desugar(known, it), type);
    }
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

  /** The problems that earlier versions accepted, and that therefore do not fail the load. */
  public List<Problem> objections() {
    return Stream.concat(sharedState.stream(), objections.stream()).limit(MAX_PROBLEMS).toList();
  }

  /** Those objections that are about a constant through which runs could influence each other. */
  public List<Problem> sharedState() {
    return List.copyOf(sharedState);
  }

  /** Every call of the host, whether it waits or not. */
  public List<HostCall> hostCalls() {
    return hostCalls.stream().map(call -> call.loadedBy(classLoader)).toList();
  }

  /**
   * Registers the program's literals and static fields with the codec.
   *
   * @throws ProgramRefusedException if something mutable is reachable from a static field
   */
  public void declareConstants(Codec codec) {
    literals.forEach(literal -> codec.addConstant(literal.intern(), ConstantRules.STRICT));
    Set<Object> guarded = Collections.newSetFromMap(new IdentityHashMap<>());
    eachClass(
        type -> {
          Field[] fields =
              Class.forName(Code.readable(type.name), true, classLoader).getDeclaredFields();
          Arrays.stream(fields)
              // The synthetic ones are javac's private tables for enums, which never change.
              .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
              .sorted(Comparator.comparing(Field::getName))
              .forEach(field -> declareConstant(codec, type, field, guarded));
        });
    stopIfRefused();
    classLoader.finishLoading(guarded);
  }

  private void declareConstant(Codec codec, ClassNode owner, Field field, Set<Object> guarded) {
    Object value = valueOf(field);
    if (value == null || field.getType().isPrimitive()) {
      return;
    }
    var rules =
        new ConstantRules(
            tables.readOnlyLevels(owner.name, field.getName(), Type.getDescriptor(field.getType())),
            hasGuardedConstants(owner),
            type ->
                !type.isArray()
                    && type.getClassLoader() == classLoader
                    && known.isLibrary(Type.getInternalName(type)),
            guarded::add);
    Function<Class<?>, Problem> problem =
        mutable ->
            new Problem(
                RuleChecker.locationOf(owner, field.getName()),
                "the constant %s holds a %s, which can change"
                    .formatted(field.getName(), mutable.getTypeName()),
                "Use List.of, Map.of, records and final fields, only read it, or make it in a method.");
    Frames.metered(() -> codec.addConstant(value, rules)).map(problem).ifPresent(this::report);
    var stricter =
        tables.mayReachAnOverride(owner.name, field.getName())
            ? new ConstantRules(0, rules.ofLibrary(), rules.isLibrary(), rules.guard())
            : rules;
    Frames.metered(() -> codec.inspectConstant(value, stricter))
        .map(problem)
        .ifPresent(sharedState::add);
  }

  /**
   * Whether a class's constants are guarded at run time rather than refused. Kotlin's are too,
   * since its {@code listOf} and {@code mapOf} return the JDK's mutable collections.
   */
  private boolean hasGuardedConstants(ClassNode type) {
    return known.isLibrary(type.name)
        || (type.visibleAnnotations != null
            && type.visibleAnnotations.stream()
                .anyMatch(it -> it.desc.equals("Lkotlin/Metadata;")));
  }

  private static @Nullable Object valueOf(Field field) {
    try {
      field.setAccessible(true);
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private void takeNotes(ClassNode type) throws AnalyzerException {
    for (MethodNode method : type.methods) {
      var origins = new Origins(host, type, method);
      for (var instruction : method.instructions) {
        if (instruction instanceof LdcInsnNode constant && constant.cst instanceof String literal) {
          literals.add(literal);
        } else if (instruction instanceof MethodInsnNode call && host.offers(call.owner)) {
          hostCalls.add(HostCall.of(type, call, origins.ofFirstArgument(call)));
        } else if (!known.isLibrary(type.name) && instruction instanceof MethodInsnNode call) {
          libraryUses.computeIfAbsent(call.owner, _ -> Code.locationOf(type, call));
        } else if (!known.isLibrary(type.name) && instruction instanceof FieldInsnNode field) {
          libraryUses.computeIfAbsent(field.owner, _ -> Code.locationOf(type, field));
        }
      }
    }
  }

  /**
   * @param direct the analysis from before the {@link WaitingIterators}. Its sites come first,
   *     since stored checkpoints know them by their numbers
   */
  private byte[] rewrite(ClassNode type, WaitAnalysis direct, WaitAnalysis waits)
      throws AnalyzerException {
    for (MethodNode method : type.methods) {
      var meter = new Meter(known, method);
      var sites =
          Stream.of(direct, waits).flatMap(it -> it.sitesIn(method).stream()).distinct().toList();
      if (!sites.isEmpty()) {
        var rewriter = new FrameRewriter(type, method, meter.frames, waits, waitLocations);
        if (!known.isLibrary(type.name)) {
          UnsavableLocals.check(
              type,
              rewriter.layout,
              sites.stream().filter(waits::doesWait).toList(),
              objections::add);
        }
        rewriter.rewrite(sites, host.debugging());
      }
      if (!meter.isTrivial()) {
        meter.apply();
      }
    }
    // A restored variable is cast to its class, which its method need not have been able to name.
    type.access |= Opcodes.ACC_PUBLIC;
    return known.write(type);
  }

  /** Initializes a class eagerly, so that no static initializer ever runs during a workflow. */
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

  /**
   * Initializes a library's class, and leaves it out if that fails. A workflow that uses it halts.
   */
  private void initializeLibrary(ClassNode type) {
    try {
      initialize(type);
    } catch (Halt | LinkageError | AssertionError failure) {
      Thrown.requireSoundJdk(failure);
      known.own.remove(type.name);
      var use = libraryUses.get(type.name);
      if (use != null) {
        var cause = failure.getCause() == null ? failure : failure.getCause();
        report(
            new Problem(
                use,
                Code.readable(type.name) + " cannot be initialized",
                cause instanceof Halt ? "In " + cause.getMessage() : cause + "."));
      }
    }
  }

  private void eachOfAuthor(Pass pass) {
    List.copyOf(known.own.values()).stream()
        .filter(type -> !known.isLibrary(type.name))
        .forEach(type -> apply(pass, type));
  }

  private void eachOfLibraries(Pass pass) {
    List.copyOf(known.own.values()).stream()
        .filter(type -> known.isLibrary(type.name))
        .forEach(type -> apply(pass, type));
  }

  private void eachClass(Pass pass) {
    List.copyOf(known.own.values()).forEach(type -> apply(pass, type));
  }

  /**
   * Applies a pass. The input is untrusted, so any exception is reported as the class's problem.
   */
  private void apply(Pass pass, ClassNode type) {
    try {
      pass.apply(type);
    } catch (MethodTooLargeException e) {
      report(type, "the method " + e.getMethodName() + " is too large", "Split it up.");
    } catch (ExceptionInInitializerError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      var what = "a static initializer threw " + Thrown.describe(cause);
      report(new Problem(Location.of(cause), what, "Fix that."));
    } catch (Halt e) {
      report(type, "a static initializer was stopped", String.valueOf(e.getMessage()));
    } catch (Throwable e) {
      Thrown.rethrowIfFatal(e);
      Thrown.requireSoundJdk(e);
      String reason = Thrown.describe(e).lines().findFirst().orElse("");
      report(
          type,
          Code.readable(type.name) + " cannot be loaded (" + reason + ")",
          ClassParser.REBUILD);
    }
  }

  private void report(ClassNode type, String what, String instead) {
    report(new Problem(Code.locationOf(type), what, instead));
  }

  /** Records a problem, once for each line and advice, since one mistake often causes several. */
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
