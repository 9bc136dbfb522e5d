package dev.fermata.core.program;

import static dev.fermata.core.workflow.binding.JsonSchemas.ANYTHING;
import static dev.fermata.core.workflow.binding.JsonSchemas.object;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channels;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.continuations.loader.Origin;
import dev.fermata.core.schema.View;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.JsonSchemas;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The JSON Schemas of what programs exchange with the outside: the document of {@code GET
 * /v1/schemas}. It has the channels and operations that are constants, or have literal names.
 */
public final class ProgramSchemas {
  /** The different schemas that programs have for one value. */
  private static final class Choices {
    private final Set<Map<String, Object>> known = new LinkedHashSet<>();

    void add(Map<String, Object> schema) {
      if (!schema.isEmpty()) {
        known.add(schema);
      }
    }

    Map<String, Object> schema() {
      return known.size() > 1
          ? object("anyOf", List.copyOf(known))
          : known.stream().findAny().orElse(ANYTHING);
    }
  }

  /** By workflow type: the default program, and that of the ramp where there is one. */
  public record Programs(SortedMap<String, Program> defaults, SortedMap<String, Program> ramps) {
    /**
     * @param loaded has all the programs of the view, by their hashes
     */
    public static Programs of(View view, Map<ByteString, Program> loaded) {
      var programs = new Programs(new TreeMap<>(), new TreeMap<>());
      view.getTypesMap()
          .forEach((type, hash) -> programs.defaults.put(type, requireNonNull(loaded.get(hash))));
      view.getRampsMap()
          .forEach(
              (type, ramp) ->
                  programs.ramps.put(type, requireNonNull(loaded.get(ramp.getProgram()))));
      return programs;
    }
  }

  private record Exchange(Choices request, Choices answer) {}

  private final JsonSchemas schemas = new JsonSchemas();
  private final SortedMap<String, Map<String, Object>> workflows = new TreeMap<>();
  private final SortedMap<String, Choices> channels = new TreeMap<>();
  private final SortedMap<String, SortedMap<String, Exchange>> services = new TreeMap<>();

  private ProgramSchemas() {}

  /** Returns maps, lists, strings and booleans. */
  public static Map<String, Object> of(Programs programs) {
    var all = new ProgramSchemas();
    programs.defaults.forEach((type, it) -> all.workflows.put(type, all.describe(type, it)));
    programs.defaults.values().stream().distinct().forEach(all::addDeclarations);
    // The ramps come last, so that a record of theirs takes no name from a default program's.
    programs.ramps.forEach(
        (type, it) -> requireNonNull(all.workflows.get(type)).put("ramp", all.describe(type, it)));
    programs.ramps.values().stream().distinct().forEach(all::addDeclarations);
    return all.document();
  }

  private Map<String, Object> describe(String type, Program program) {
    Method method =
        program.workflowMethods().stream()
            .filter(it -> it.getName().equals(type))
            .findAny()
            .orElseThrow();
    var mailboxes = new TreeMap<String, Object>();
    for (var literals : literalsOf(program, Mailbox.class, 3)) {
      if (literals.get(0) instanceof String name
          && literals.get(1) instanceof Class<?> message
          && literals.get(2) instanceof Class<?> reply) {
        mailboxes.put(name, object("message", schemas.of(message), "reply", schemas.of(reply)));
      }
    }
    var described =
        new LinkedHashMap<>(
            object(
                "program", Jars.name(program.hash()),
                "input", schemas.of(method.getParameterTypes()[1]),
                "result", schemas.of(method.getGenericReturnType()),
                "mailboxes", mailboxes));
    var onEnd = program.onEnd(type).split("/", 2);
    if (onEnd.length == 2) {
      var _ = exchange(onEnd[0], onEnd[1]);
    }
    return described;
  }

  private void addDeclarations(Program program) {
    program.classes().stream()
        .sorted(Comparator.comparing(Class::getName))
        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(field -> field.getType() == Channels.class || field.getType() == Operation.class)
        .forEach(this::addConstant);
    for (var literals : literalsOf(program, Channels.class, 2)) {
      if (literals.get(0) instanceof String name && literals.get(1) instanceof Class<?> record) {
        addChannel(name, record);
      }
    }
    for (var literals : literalsOf(program, Operation.class, 3)) {
      if (literals.get(0) instanceof String service
          && literals.get(1) instanceof String name
          && literals.get(2) instanceof Class<?> answer) {
        exchange(service, name).answer.add(schemas.ofAnswer(answer));
      }
    }
  }

  private void addConstant(Field field) {
    var owner = field.getDeclaringClass();
    var value = new Origin.Constant(owner.getName(), field.getName()).valueIn(List.of(owner));
    switch (value.orElse(null)) {
      case Channels<?> declared -> addChannel(declared.name(), declared.type());
      case Operation<?, ?> operation -> addOperation(operation, field);
      case null, default -> {}
    }
  }

  private void addChannel(String name, Class<?> record) {
    channels.computeIfAbsent(name, _ -> new Choices()).add(schemas.of(record));
  }

  /** Only the declared type of a constant reveals an operation's request. */
  private void addOperation(Operation<?, ?> operation, Field constant) {
    var exchange = exchange(operation.service(), operation.name());
    exchange.answer.add(schemas.ofAnswer(operation.answer()));
    if (constant.getGenericType() instanceof ParameterizedType declared) {
      exchange.request.add(schemas.ofRequest(operation, declared.getActualTypeArguments()[0]));
    }
    var endings = operation.options().endings().stream();
    Stream.concat(
            endings.flatMap(it -> Stream.of(it.confirm(), it.release())),
            Stream.of(operation.options().onCancel()).filter(notice -> !notice.isEmpty()))
        .forEach(name -> exchange(operation.service(), name));
  }

  private Exchange exchange(String service, String operation) {
    return services
        .computeIfAbsent(service, _ -> new TreeMap<>())
        .computeIfAbsent(operation, _ -> new Exchange(new Choices(), new Choices()));
  }

  /** The arguments of each call of a class of the API that has so many, all of them literals. */
  private static List<List<Object>> literalsOf(Program program, Class<?> owner, int count) {
    return program.apiCalls().stream()
        .filter(call -> call.owner().equals(owner.getName()))
        .map(HostCall::literals)
        .filter(literals -> literals.size() == count)
        .toList();
  }

  private Map<String, Object> document() {
    var tuples = new TreeMap<String, Object>();
    channels.forEach((name, choices) -> tuples.put(name, choices.schema()));
    var served = new TreeMap<String, Object>();
    services.forEach(
        (service, exchanges) -> {
          var operations = new TreeMap<String, Object>();
          exchanges.forEach(
              (name, it) ->
                  operations.put(
                      name, object("request", it.request.schema(), "answer", it.answer.schema())));
          served.put(service, operations);
        });
    return object(
        "$schema", "https://json-schema.org/draft/2020-12/schema",
        "workflows", workflows,
        "channels", tuples,
        "services", served,
        "$defs", schemas.definitions());
  }
}
