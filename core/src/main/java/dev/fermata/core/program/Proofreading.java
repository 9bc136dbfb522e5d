package dev.fermata.core.program;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The mistakes that a program's text shows, and that would otherwise wait until a workflow met
 * them. Only a deploy looks for these. A program that is stored must always load, or its workflows
 * would be stranded.
 */
public final class Proofreading {
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final SortedSet<String> called = new TreeSet<>();

  /** Whether it computes the name of some service, so that it may call any. */
  private boolean callsOthers;

  /**
   * @param given the services that this deploy has addresses for
   * @param known those that the cluster has addresses for already
   */
  public Proofreading(Program program, Set<String> given, Set<String> known) {
    program.apiCalls().forEach(this::read);
    compareServices(given, known);
  }

  /** Why the program should not be deployed. */
  public List<String> errors() {
    return List.copyOf(errors);
  }

  /** What may be meant, since all programs share the cluster's services. */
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
      Decoder.problemWith(type)
          .ifPresent(why -> errors.add("%s: in %s, %s".formatted(call.location(), role, why)));
    }
  }

  /** A name that is not needed and one that is missing, together, are a slip of the pen. */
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
