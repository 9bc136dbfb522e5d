package dev.fermata.cli.types;

import static dev.fermata.cli.types.Schemas.quoted;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Writes a module of typed dictionaries. Its {@code Client} and {@code Service} are the package's
 * when they run, and have an overload for each name when they are checked.
 */
record PythonTypes(Schemas schemas) {
  private record Channel(int number, String name, JsonNode tuple) {}

  static String of(Schemas schemas) {
    return new PythonTypes(schemas).module();
  }

  private String module() {
    return """
        # %s
        # mypy: disable-error-code="override"
        # flake8: noqa
        from __future__ import annotations

        import decimal as _decimal
        import typing as _t

        import fermata as _f
        import fermata.typed as _ft

        %s
        if _t.TYPE_CHECKING:
        %s
        %s
        %s
        else:
            Client, Service = _f.Client, _f.Service
        """
        .formatted(
            Schemas.NOTICE,
            schemas.section("$defs").stream().map(this::definition).collect(joining()),
            (matches() + partsOfRequests()).indent(4),
            client().indent(4),
            services().indent(4));
  }

  private String definition(Map.Entry<String, JsonNode> named) {
    var name = schemas.nameOf(named.getKey());
    return named.getValue().has("properties")
        ? dictionary(name, named.getValue(), false)
        : "%s: _t.TypeAlias = %s\n".formatted(name, quoted(type(named.getValue())));
  }

  /** The functional form allows any field's name. Its types are quoted, so their order is free. */
  private String dictionary(String name, JsonNode object, boolean isPartial) {
    var fields = new StringBuilder();
    for (var field : object.path("properties").properties()) {
      var type = quoted(type(field.getValue()));
      boolean isRequired = !isPartial && Schemas.isRequired(object, field.getKey());
      fields.append(
          "    %s: %s,\n"
              .formatted(
                  quoted(field.getKey()), isRequired ? type : "_t.NotRequired[" + type + "]"));
    }
    return "%1$s = _t.TypedDict(\"%1$s\", {\n%2$s})\n".formatted(name, fields);
  }

  /** For the record of each channel, a dictionary that has any of its fields. */
  private String matches() {
    return schemas.section("channels").stream()
        .flatMap(channel -> recordsOf(channel.getValue()))
        .distinct()
        .map(it -> dictionary("_Match" + it, schemas.document().path("$defs").path(it), true))
        .collect(joining());
  }

  private static Stream<String> recordsOf(JsonNode channel) {
    var choices = channel.has("$ref") ? List.of(channel) : Schemas.choices(channel);
    return choices.stream().map(Schemas::target);
  }

  private String client() {
    var start = new ArrayList<String>();
    var run = new ArrayList<String>();
    for (var workflow : schemas.section("workflows")) {
      var head = "(self, id: str, type: %s, input: %s) -> ";
      head = head.formatted(literal(workflow.getKey()), type(workflow.getValue().path("input")));
      start.add(head + "_f.Status");
      run.add(head + type(workflow.getValue().path("result")));
    }
    var send = new ArrayList<String>();
    var ask = new ArrayList<String>();
    for (var mailbox : schemas.mailboxes().entrySet()) {
      var head = "(self, id: str, mailbox: %s, message_id: str, body: %s) -> ";
      head =
          head.formatted(
              literal(mailbox.getKey()),
              union(mailbox.getValue().stream().map(it -> type(it.path("message")))));
      send.add(head + "None");
      ask.add(head + union(mailbox.getValue().stream().map(it -> type(it.path("reply")))));
    }
    return "class Client(_f.Client):\n"
        + (overloads("async def start", start)
                + overloads("async def run", run)
                + overloads("async def send", send)
                + overloads("async def ask", ask)
                + (schemas.section("channels").isEmpty() ? "" : methodsOfChannels()))
            .indent(4);
  }

  /** For each channel, what a transaction or a read may say of it. */
  private String partsOfRequests() {
    return channels().stream()
        .map(
            it ->
                """
        class _Put%1$d(_ft.Copies):
            channel: %2$s
            tuple: %3$s
        class _Take%1$d(_ft.Copies):
            channel: %2$s
            match: %4$s
        class _Query%1$d(_ft.QueryTerms):
            channel: %2$s
            match: _t.NotRequired[%4$s]
        """
                    .formatted(it.number, literal(it.name), type(it.tuple), match(it.tuple)))
        .collect(joining());
  }

  private String methodsOfChannels() {
    var transact =
        ("(self, id: str, *, take: _t.Sequence[%1$s] = (), put: _t.Sequence[%2$s] = (),"
                + " read: _t.Sequence[%1$s] = (), absent: _t.Sequence[%1$s] = ()) -> _f.Status")
            .formatted(ofAnyChannel("_Take"), ofAnyChannel("_Put"));
    var read = new ArrayList<String>();
    var changes = new ArrayList<String>();
    for (var channel : channels()) {
      var tuple = type(channel.tuple);
      read.add("(self, *queries: _Query%d) -> _ft.Snapshot[%s]".formatted(channel.number, tuple));
      changes.add(
          ("(self, channel: %s, *, after: str | None = None, namespace: str | None = None)"
                  + " -> _t.AsyncIterator[_ft.ChangePage[%s]]")
              .formatted(literal(channel.name), tuple));
    }
    if (read.size() > 1) {
      read.add("(self, *queries: %s) -> _ft.Snapshot[_t.Any]".formatted(ofAnyChannel("_Query")));
    }
    return overloads("async def transact", List.of(transact))
        + overloads("async def read", read)
        + overloads("def changes", changes);
  }

  private List<Channel> channels() {
    var channels = new ArrayList<Channel>();
    for (var named : schemas.section("channels")) {
      channels.add(new Channel(channels.size(), named.getKey(), named.getValue()));
    }
    return channels;
  }

  private String ofAnyChannel(String stem) {
    return union(channels().stream().map(channel -> stem + channel.number));
  }

  private static String match(JsonNode channel) {
    return union(recordsOf(channel).map("_Match"::concat));
  }

  private String services() {
    var classes = new StringBuilder();
    var constructors = new ArrayList<String>();
    for (var service : schemas.section("services")) {
      var name = "_Service" + constructors.size();
      var operations = service.getValue().propertyStream().map(this::operation).toList();
      classes.append(
          "class %s(_f.Service):\n%s\n"
              .formatted(name, overloads("def operation", operations).indent(4)));
      constructors.add("(name: %s) -> %s".formatted(literal(service.getKey()), name));
    }
    return classes
        + (constructors.isEmpty()
            ? "Service = _f.Service"
            : overloads("def Service", constructors));
  }

  private String operation(Map.Entry<String, JsonNode> named) {
    return "(self, name: %s, *, reads_http: bool = False) -> _ft.Register[%s, %s]"
        .formatted(
            literal(named.getKey()),
            type(named.getValue().path("request")),
            type(named.getValue().path("answer")));
  }

  private static String overloads(String function, List<String> signatures) {
    if (signatures.size() < 2) {
      return signatures.stream()
          .map(it -> function + it + ": raise NotImplementedError\n")
          .collect(joining());
    }
    return signatures.stream()
            .map(it -> "@_t.overload\n" + function + it + ": ...\n")
            .collect(joining())
        + function
        + (signatures.getFirst().startsWith("(self") ? "(self, " : "(")
        + "*args: _t.Any, **kwargs: _t.Any) -> _t.Any: ...\n";
  }

  private String type(JsonNode schema) {
    if (schema.has("$ref")) {
      return schemas.nameOf(Schemas.target(schema));
    } else if (!Schemas.choices(schema).isEmpty()) {
      return union(Schemas.choices(schema).stream().map(this::type));
    } else if (!Schemas.constants(schema).isEmpty()) {
      return "_t.Literal[%s]".formatted(String.join(", ", Schemas.constants(schema)));
    }
    return switch (schema.path("type").asText()) {
      case "string" -> "str";
      case "boolean" -> "bool";
      case "null" -> "None";
      case "integer" -> "int";
      case "number" ->
          schema.path("format").asText().equals("decimal") ? "float | _decimal.Decimal" : "float";
      case "array" -> "list[%s]".formatted(type(schema.path("items")));
      case "object" -> "dict[str, %s]".formatted(type(schema.path("additionalProperties")));
      default -> "_t.Any";
    };
  }

  private static String literal(String name) {
    return "_t.Literal[" + quoted(name) + "]";
  }

  private static String union(Stream<String> types) {
    return types.distinct().collect(joining(" | "));
  }
}
