package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Waits;
import dev.fermata.api.Workflow;
import dev.fermata.continuations.Suspendable;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.loader.Host;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.continuations.loader.Problem;
import dev.fermata.continuations.loader.ProgramRefusedException;
import dev.fermata.continuations.runtime.Entry;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.StartOrBuilder;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.HttpAnswers;
import dev.fermata.core.workflow.binding.TypeMismatch;
import dev.fermata.core.workflow.format.AnswerTypes;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JAR's types of workflow, checked and ready to run. Immutable, and shared by all threads and
 * namespaces. So it takes a type by its local name or by any stored one.
 */
public final class Program {
  public static final String TRANSACTION = "transaction";

  public static final String READ_ONLY_CONSUMER = "A read-only workflow cannot consume tuples.";

  /** The detail of the ending of a consumer's workflow that has lost its tuple. */
  static final String TUPLE_TAKEN = "Something else has taken its tuple.";

  /** The reason of a workflow that could take only what others have reserved. */
  public static final String RESERVED = "reserved";

  /** The built-in program. Its one type takes the body of a transaction as its input. */
  public static final Program TRANSACTIONS =
      new Program(ByteString.EMPTY, ByteString.EMPTY, null, new TreeMap<>(), false);

  private static final Host HOST =
      new Host(
              Flow.class.getClassLoader(),
              Set.of(Flow.class.getPackageName()),
              method -> method.isAnnotationPresent(Waits.class))
          .startingAt(Workflow.class)
          .storing(StoredNames.ALL);

  /** A JAR that cannot be deployed. */
  public static final class Refused extends Exception {
    private static final long serialVersionUID = 1;

    private final transient List<String> errors;

    Refused(List<String> errors) {
      super(String.join("\n", errors));
      this.errors = List.copyOf(errors);
    }

    /** Returns the errors. Each says where it is, what is wrong, and what to do instead. */
    public List<String> errors() {
      return errors;
    }
  }

  private final ByteString hash;
  private final ByteString jar;
  private final @Nullable Suspendable code;
  private final SortedMap<String, Entry> workflows;
  private final Map<Class<?>, Entry> tasks = new HashMap<>();
  private final Map<String, Class<?>> records = new HashMap<>();
  private final Set<String> readOnlyTypes = new HashSet<>();
  private final Map<String, String> onEnd = new HashMap<>();
  private final boolean resumesAtEveryWait;
  private final Mailboxes mailboxes;

  private Program(
      ByteString hash,
      ByteString jar,
      @Nullable Suspendable code,
      SortedMap<String, Entry> workflows,
      boolean resumesAtEveryWait) {

    this.hash = hash;
    this.jar = jar;
    this.code = code;
    this.workflows = workflows;
    this.resumesAtEveryWait = resumesAtEveryWait;
    mailboxes = new Mailboxes(code == null ? List.of() : code.hostCalls());
    workflows.forEach(
        (type, entry) -> {
          var options = entry.method().getAnnotation(Workflow.class);
          onEnd.put(type, options.onEnd());
          if (options.readOnly()) {
            readOnlyTypes.add(type);
          }
        });
    if (code != null) {
      code.classes().stream().filter(Class::isRecord).forEach(it -> records.put(it.getName(), it));
      for (var kind : List.of(Fork.Task.class, Fork.Action.class, Fork.Each.class)) {
        tasks.put(kind, code.entry(kind.getMethods()[0]));
      }
    }
  }

  public static Program load(ByteString jar) throws Refused {
    return load(jar, HOST);
  }

  /** Loads a program for a {@code TracedReplay} from the start. It cannot restore checkpoints. */
  public static Program loadForDebugging(ByteString jar) throws Refused {
    return load(jar, HOST.forDebugging());
  }

  private static Program load(ByteString jar, Host host) throws Refused {
    try {
      return of(jar, Suspendable.load(ClassFiles.ofJar(jar.toByteArray()), host));
    } catch (ProgramRefusedException e) {
      throw new Refused(e.problems().stream().map(Problem::toString).toList());
    } catch (LinkageError | TypeNotPresentException e) {
      var why = Thrown.describe(e);
      throw new Refused(
          List.of("The JAR is incomplete: " + why + ". Pack all the classes it uses."));
    } catch (RuntimeException | Error e) {
      Thrown.rethrowIfFatal(e);
      throw new Refused(List.of("The JAR cannot be loaded: " + Thrown.describe(e)));
    }
  }

  private static Program of(ByteString jar, Suspendable code) throws Refused {
    var workflows = new TreeMap<String, Entry>();
    workflowsIn(code.classes()).forEach((type, method) -> workflows.put(type, code.entry(method)));
    return new Program(Digests.sha256(jar), jar, code, workflows, false);
  }

  /**
   * A JAR of these classes from the class path, with all that they use but {@code leftOut}. For
   * tests.
   */
  public static ByteString pack(Collection<? extends Class<?>> classes, Class<?>... leftOut) {
    return ByteString.copyFrom(ClassFiles.reachableFrom(classes, HOST, List.of(leftOut)).toJar());
  }

  /** Is the same for a record of two programs only if it accepts the same tuples in both. */
  public static ByteString hashOfCode(Class<?> record) {
    return ByteString.copyFrom(ClassFiles.hashOfCode(record, HOST));
  }

  /**
   * Returns the same program, but its executions take a checkpoint after every event and continue
   * from that alone. Tests use this to find state that cannot be saved.
   */
  public Program resumingAtEveryWait() {
    return new Program(hash, jar, code, workflows, code != null);
  }

  /** The pause for the workflows of an earlier deploy, if they could change each other's values. */
  @Nullable Stop sharedState() {
    return code == null || code.sharedState().isEmpty()
        ? null
        : new Stop(
            Stop.SHARED_STATE,
            code.sharedState().getFirst() + " Then deploy it, and migrate this workflow.");
  }

  /** About how much of the heap it holds. */
  public long heapBytes() {
    return jar.size() + (code == null ? 0 : code.fileBytes());
  }

  /** Why it must not be deployed now. It still loads, since an earlier release accepted it. */
  public List<String> objections() {
    return code == null ? List.of() : code.objections().stream().map(Problem::toString).toList();
  }

  /** The SHA-256 of its JAR. */
  public ByteString hash() {
    return hash;
  }

  /** Empty for a built-in program, which runs no user's code. */
  public ByteString jar() {
    return jar;
  }

  /** The keys that a transaction names. Its input must have been checked. */
  public static Stream<String> keysOfTransaction(Start start) {
    return Transaction.parse(Namespace.of(start.getWorkflow()), start.getInput()).keys();
  }

  /**
   * Checks a transaction, and returns what it does with other namespaces' channels.
   *
   * @throws IllegalArgumentException if it is invalid
   */
  public static List<ChannelUse> checkTransaction(Namespace namespace, ByteString input) {
    try {
      return Transaction.parse(namespace, input).usesOutside(namespace);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(Stop.clip(Thrown.messageOf(e), Stop.MAX_DETAIL_CHARS), e);
    }
  }

  public Set<String> types() {
    return code == null ? Set.of(TRANSACTION) : Collections.unmodifiableSet(workflows.keySet());
  }

  /** The methods that are marked as workflows, in the order of their names. */
  public List<Method> workflowMethods() {
    return workflows.values().stream().map(Entry::method).toList();
  }

  public List<Class<?>> classes() {
    return code().classes();
  }

  public boolean pausesOnFailure(String type) {
    var entry = workflows.get(Namespace.localName(type));
    return entry != null && entry.method().getAnnotation(Workflow.class).pauseOnFailure();
  }

  /** The service and operation that are told when a workflow of this type ends, or empty. */
  public String onEnd(String type) {
    return onEnd.getOrDefault(Namespace.localName(type), "");
  }

  public boolean isReadOnly(String type) {
    return readOnlyTypes.contains(Namespace.localName(type));
  }

  Type resultType(String type) {
    var entry = workflows.get(Namespace.localName(type));
    return entry == null ? Object.class : entry.method().getGenericReturnType();
  }

  public Mailboxes mailboxes() {
    return mailboxes;
  }

  public List<HostCall> apiCalls() {
    return code().hostCalls();
  }

  /** Returns why a workflow of this type cannot start with this input, or empty if it can. */
  public Optional<String> problemWith(String type, ByteString input) {

    return problemWith(type, input, Decoder.INPUT);
  }

  public Optional<String> problemWith(StartOrBuilder start) {
    if (cannotTake(start)) {
      return Optional.of(READ_ONLY_CONSUMER);
    }
    return problemWith(start.getType(), start.getInput(), decoderOf(start));
  }

  /** A consumer's type may have been deployed again as read-only, and would leave its tuple. */
  private boolean cannotTake(StartOrBuilder start) {
    return start.hasTake() && isReadOnly(start.getType());
  }

  /** A consumer's input is a tuple, which may have fields that its record does not declare. */
  private static Decoder decoderOf(StartOrBuilder start) {
    return start.hasTake() ? Decoder.TUPLE : Decoder.INPUT;
  }

  private Optional<String> problemWith(String type, ByteString input, Decoder decoder) {
    try {
      var _ = input(type, input, decoder);
      return Optional.empty();
    } catch (IllegalArgumentException | Halt | LinkageError e) {
      Thrown.admit(e);
      return Optional.of(Stop.clip(Thrown.messageOf(e), Stop.MAX_DETAIL_CHARS));
    }
  }

  public AnswerTypes answerTypes() {
    return new AnswerTypes(code == null ? List.of() : code.hostCalls(), records.values());
  }

  boolean mayReport() {
    return uses(Flow.class, "publish") || uses(Flow.class, "label") || uses(Flow.class, "labels");
  }

  public boolean hasMailboxes() {
    return uses(Mailbox.class, "of");
  }

  private boolean uses(Class<?> type, String method) {
    return code != null
        && code.hostCalls().stream()
            .anyMatch(it -> it.owner().equals(type.getName()) && it.method().equals(method));
  }

  boolean mayHaveBusinessKeys() {
    return code != null
        && code.hostCalls().stream()
            .anyMatch(
                it ->
                    it.method().equals("keyedBy")
                        || it.owner().equals(Operation.Keys.class.getName()));
  }

  /**
   * Returns why a success cannot be read as the program's record of this name, or empty. A message
   * is read as its mailbox's record.
   */
  public Optional<String> problemWithAnswer(String record, Answer answer) {
    if (answer.hasEnvelope()) {
      return mailboxes.problemWith(answer.getEnvelope().getMailbox(), answer.getBody());
    }
    var type = records.get(record);
    try {
      var _ = type == null ? null : HttpAnswers.decode(answer, type);
      return Optional.empty();
    } catch (TypeMismatch mismatch) {
      return Optional.of(Stop.clip(mismatch.describe("answer"), Stop.MAX_DETAIL_CHARS));
    } catch (IllegalArgumentException | Halt | LinkageError | StackOverflowError e) {
      Thrown.admit(e);
      return Optional.empty(); // The fault is the program's, and its worker will report it.
    }
  }

  public Routine root(Interpreter interpreter) {
    var start = interpreter.start();
    if (cannotTake(start)) {
      throw new Stop(Stop.FAILED, READ_ONLY_CONSUMER);
    }
    if (isTransaction(start.getType())) {
      return Transaction.parse(interpreter.namespace(), start.getInput())
          .readAs(start.getTakeOutlinesList())
          .runOn(interpreter);
    }
    var input = input(start.getType(), start.getInput(), decoderOf(start));
    var entry = Objects.requireNonNull(workflows.get(Namespace.localName(start.getType())));
    var routine = new Routine.Code(entry.start(new RunningFlow(interpreter), input));
    if (!start.hasTake()) {
      return routine;
    }
    interpreter.channelTypes().takes(start.getTake().getChannel().getName(), input.getClass());
    return new Routine.TakeFirst(interpreter, routine);
  }

  boolean hasCode() {
    return code != null;
  }

  Suspendable code() {
    return Objects.requireNonNull(code, "a transaction has no code");
  }

  Entry entryOf(Class<?> kindOfTask) {
    return Objects.requireNonNull(tasks.get(kindOfTask));
  }

  boolean resumesAtEveryWait() {
    return resumesAtEveryWait;
  }

  private boolean isTransaction(String type) {
    return code == null && type.equals(TRANSACTION);
  }

  private Object input(String type, ByteString json, Decoder decoder) {
    if (isTransaction(type)) {
      return Transaction.parse(Namespace.DEFAULT, json); // Only to check it.
    }
    var entry = workflows.get(Namespace.localName(type));
    if (entry == null) {
      throw new IllegalArgumentException(
          "The program has no workflow \"%s\". It has %s."
              .formatted(Namespace.localName(type), types()));
    }
    try {
      var record = entry.method().getParameterTypes()[1];
      return decoder.decode(json, record);
    } catch (TypeMismatch mismatch) {
      throw new IllegalArgumentException(mismatch.describe("input"), mismatch);
    }
  }

  private static Map<String, Method> workflowsIn(List<Class<?>> classes) throws Refused {
    var methods = new TreeMap<String, Method>();
    var errors = new ArrayList<String>();
    for (var type : classes) {
      for (var method : type.getDeclaredMethods()) {
        if (method.isAnnotationPresent(Workflow.class)) {
          boolean taken = methods.put(method.getName(), method) != null;
          problemWith(method, taken || method.getName().equals(TRANSACTION))
              .ifPresent(why -> errors.add(type.getName() + "." + method.getName() + ": " + why));
        }
      }
    }
    if (methods.isEmpty()) {
      errors.add("The JAR has no workflow. Mark a static method with @Workflow.");
    }
    if (!errors.isEmpty()) {
      throw new Refused(errors.stream().sorted().toList());
    }
    return methods;
  }

  private static Optional<String> problemWith(Method workflow, boolean nameTaken) {
    var parameters = workflow.getParameterTypes();
    if (nameTaken) {
      return Optional.of("another workflow has this name. Rename one of them.");
    }
    if (!Modifier.isStatic(workflow.getModifiers())
        || parameters.length != 2
        || parameters[0] != Flow.class
        || !parameters[1].isRecord()) {
      return Optional.of("a workflow must be static, and take a Flow and a record.");
    }
    var onEnd = workflow.getAnnotation(Workflow.class).onEnd();
    if (!onEnd.matches("|[^/\\p{Cntrl}]{1,256}/[\\w./~-]{1,256}")) {
      return Optional.of("onEnd must be a service and a plain path, such as \"office/ended\".");
    }
    return Optional.empty();
  }
}
