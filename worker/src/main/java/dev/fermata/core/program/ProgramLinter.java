package dev.fermata.core.program;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.TypeCheck;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds mistakes in a program at deploy time, before any workflow runs into them. Only a deploy
 * runs these checks: a program that is stored must always load, or its workflows could not
 * continue.
 */
public final class ProgramLinter {
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final Map<String, Set<String>> fields;
  private final SortedSet<String> called = new TreeSet<>();

  /** Whether the program computes the name of some service, and so may call any. */
  private boolean callsOthers;

  /**
   * Checks a program.
   *
   * @param given the services that this deploy has addresses for
   * @param known those that the cluster has addresses for already
   */
  public ProgramLinter(Program program, Set<String> given, Set<String> known) {
    fields = fieldsByChannel(program);
    program.apiCalls().forEach(this::read);
    errors.addAll(program.mailboxes().errors());
    errors.addAll(new OnceDeedCheck(program).errors());
    program.workflowMethods().forEach(this::checkWorkflow);
    program.classes().forEach(this::checkRequests);
    compareServices(given, known);
  }

  /** Warns where a program that was deployed earlier knows other fields of a channel's tuples. */
  public void compareWith(Program earlier) {
    var name = Jars.name(earlier.hash());
    fieldsByChannel(earlier)
        .forEach(
            (channel, theirs) -> {
              var ours = fields.get(channel);
              if (ours != null) {
                warnOfUnknown(channel, ours, theirs, "Workflows of the earlier program " + name);
                warnOfUnknown(channel, theirs, ours, "This program's workflows");
              }
            });
  }

  private void warnOfUnknown(String channel, Set<String> all, Set<String> known, String who) {
    var unknown = all.stream().filter(field -> !known.contains(field)).toList();
    var warning =
        """
        %s do not know the fields %s of '%s'. They keep them in a tuple that they put back \
        unchanged, and stop as 'unknown-field' if they change one. Migrate them to a program \
        that has the fields, or that names them in @Retired."""
            .formatted(who, unknown, channel);
    if (!unknown.isEmpty() && !warnings.contains(warning)) {
      warnings.add(warning);
    }
  }

  private static Map<String, Set<String>> fieldsByChannel(Program program) {
    var fields = new TreeMap<String, Set<String>>();
    ChannelRecords.of(program)
        .forEach(
            (channel, records) -> {
              var all = new TreeSet<String>();
              records.forEach(record -> all.addAll(TypeCheck.fieldsOf(record)));
              fields.put(channel, all);
            });
    return fields;
  }

  private void checkWorkflow(Method workflow) {
    var where = workflow.getDeclaringClass().getName() + "." + workflow.getName();
    var onEnd = workflow.getAnnotation(Workflow.class).onEnd();
    if (!onEnd.isEmpty()) {
      called.add(onEnd.substring(0, onEnd.indexOf('/')));
    }
    report(where, "its input", TypeCheck.problemReading(workflow.getParameterTypes()[1]));
    report(where, "its result", TypeCheck.problemWriting(workflow.getGenericReturnType()));
  }

  /** Checks operations' request types, which only the declared type of a constant reveals. */
  private void checkRequests(Class<?> owner) {
    for (var field : owner.getDeclaredFields()) {
      if (field.getGenericType() instanceof ParameterizedType type
          && type.getRawType() == Operation.class) {
        report(
            owner.getName() + "." + field.getName(),
            "this operation's request",
            TypeCheck.problemWriting(type.getActualTypeArguments()[0]));
      }
    }
  }

  private void report(Object where, String role, Optional<String> problem) {
    problem.ifPresent(why -> errors.add("%s: in %s, %s".formatted(where, role, why)));
  }

  /** The services whose names are literals in the program. */
  public Set<String> called() {
    return Collections.unmodifiableSet(called);
  }

  /** Why the program should not be deployed. */
  public List<String> errors() {
    return List.copyOf(errors);
  }

  /** Findings that may be intended, since all programs share the cluster's services. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  private void read(HostCall call) {
    if (is(call, Channels.class, "named") || is(call, Flow.class, "privateChannel")) {
      checkRecord(call, "this channel's tuples");
    } else if (is(call, Operation.class, "of") || is(call, Operation.class, "<init>")) {
      checkRecord(call, "this operation's answer");
      if (call.literals().size() == 3 && call.literals().getFirst() instanceof String service) {
        called.add(service);
      } else {
        callsOthers = true;
      }
    }
  }

  private static boolean is(HostCall call, Class<?> owner, String method) {
    return call.owner().equals(owner.getName()) && call.method().equals(method);
  }

  private void checkRecord(HostCall call, String role) {
    if (!call.literals().isEmpty() && call.literals().getLast() instanceof Class<?> type) {
      report(call.location(), role, TypeCheck.problemReading(type));
    }
  }

  /**
   * Checks the service names. An unused name together with a missing one is an error, as a likely
   * typo.
   */
  private void compareServices(Set<String> given, Set<String> known) {
    var remarks = new ArrayList<String>();
    var unused =
        given.stream()
            .filter(name -> !callsOthers && !called.contains(name) && !known.contains(name))
            .sorted()
            .toList();
    var missing =
        called.stream().filter(name -> !given.contains(name) && !known.contains(name)).toList();
    for (var name : unused) {
      remarks.add(
          "The program never calls '%s'. Its services are %s. Is the name misspelt?"
              .formatted(name, called));
    }
    for (var name : missing) {
      remarks.add(
          "No address is known for '%s', so its calls fail. Deploy with --service %s=URL."
              .formatted(name, name));
    }
    (unused.isEmpty() || missing.isEmpty() ? warnings : errors).addAll(remarks);
  }
}
