package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Mailbox;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.TypeCheck;
import dev.fermata.core.workflow.binding.TypeMismatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The mailboxes that a program declares, with the record that each one's messages must fit. */
public final class Mailboxes {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private final List<HostCall> declarations;
  private final Map<String, Class<? extends Record>> bodies = new TreeMap<>();

  Mailboxes(List<HostCall> calls) {
    declarations =
        calls.stream()
            .filter(it -> it.owner().equals(Mailbox.class.getName()))
            .filter(it -> it.method().equals("of") || it.method().equals("<init>"))
            .toList();
    for (var call : declarations) {
      if (call.literals().size() == 3
          && call.literals().get(0) instanceof String name
          && call.literals().get(1) instanceof Class<?> body
          && body.isRecord()) {
        bodies.putIfAbsent(name, body.asSubclass(Record.class));
      }
    }
  }

  /** Why the program should not be deployed. */
  public List<String> errors() {
    var errors = new ArrayList<String>();
    for (var call : declarations) {
      problemWith(call.literals()).ifPresent(why -> errors.add(call.location() + ": " + why));
    }
    return errors;
  }

  /**
   * Returns why this is no message for that mailbox, or empty. It runs the record's constructor.
   */
  public Optional<String> problemWith(String mailbox, ByteString json) {
    try {
      var _ = Decoder.INPUT.decode(json, bodyOf(mailbox));
      return Optional.empty();
    } catch (TypeMismatch mismatch) {
      return Optional.of(Stop.clip(mismatch.describe("message"), Stop.MAX_DETAIL_CHARS));
    } catch (IllegalArgumentException | Halt | LinkageError | StackOverflowError e) {
      Thrown.admit(e);
      return Optional.of(Stop.clip(Thrown.messageOf(e), Stop.MAX_DETAIL_CHARS));
    }
  }

  public boolean has(String mailbox) {
    return bodies.containsKey(mailbox);
  }

  Class<? extends Record> bodyOf(String mailbox) {
    var body = bodies.get(mailbox);
    if (body == null) {
      throw new IllegalArgumentException(
          "The program has no mailbox \"%s\". It has %s.".formatted(mailbox, bodies.keySet()));
    }
    return body;
  }

  private Optional<String> problemWith(List<Object> arguments) {
    if (!(arguments.size() == 3
        && arguments.get(0) instanceof String name
        && arguments.get(1) instanceof Class<?> body
        && arguments.get(2) instanceof Class<?> reply)) {
      return Optional.of("write a mailbox's name and both of its records as literals.");
    } else if (!NAME.matcher(name).matches()) {
      return Optional.of(
          "a mailbox's name is a letter or digit, and then up to 63 of those, '.', '_' and '-'.");
    } else if (!body.equals(bodies.get(name))) {
      return Optional.of(
          "another mailbox '" + name + "' takes another record. Rename one of them.");
    }
    return TypeCheck.problemReading(body)
        .map(why -> "in this mailbox's messages, " + why)
        .or(() -> TypeCheck.problemWriting(reply).map(why -> "in this mailbox's replies, " + why));
  }
}
