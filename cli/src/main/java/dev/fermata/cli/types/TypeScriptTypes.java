package dev.fermata.cli.types;

import static dev.fermata.cli.types.Schemas.quoted;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes a module whose {@code Client} and {@code Service} are the package's, with exact types. */
record TypeScriptTypes(Schemas schemas) {
  static String of(Schemas schemas) {
    return new TypeScriptTypes(schemas).module();
  }

  private String module() {
    return """
        // %s
        import * as fermata from "@fermata/client";

        %s
        export type Types = {
          workflows: %s;
          mailboxes: %s;
          channels: %s;
          services: %s;
        };

        export type Client = fermata.TypedClient<Types>;
        export const { Client, Service } = fermata.withTypes<Types>();
        """
        .formatted(
            Schemas.NOTICE,
            schemas.section("$defs").stream().map(this::definition).collect(joining("\n")),
            table(schemas.section("workflows"), 1, it -> pair(it, "input", "result")),
            table(schemas.mailboxes().entrySet(), 1, this::mailbox),
            table(schemas.section("channels"), 1, this::type),
            table(schemas.section("services"), 1, this::operations));
  }

  private String mailbox(Set<JsonNode> forms) {
    return union(forms.stream().map(it -> pair(it, "message", "reply")));
  }

  private String operations(JsonNode service) {
    return table(service.properties(), 2, it -> pair(it, "request", "answer"));
  }

  private static <T> String table(
      Set<Map.Entry<String, T>> entries, int depth, Function<T, String> type) {
    var indent = "  ".repeat(depth);
    return entries.stream()
        .map(it -> "%s  %s: %s;\n".formatted(indent, key(it.getKey()), type.apply(it.getValue())))
        .collect(joining("", "{\n", indent + "}"));
  }

  private String pair(JsonNode both, String first, String second) {
    return "{ %s: %s; %s: %s }"
        .formatted(first, type(both.path(first)), second, type(both.path(second)));
  }

  private String definition(Map.Entry<String, JsonNode> named) {
    var schema = named.getValue();
    var type = schema.has("properties") ? object(schema) : type(schema);
    return "export type %s = %s;\n".formatted(schemas.nameOf(named.getKey()), type);
  }

  private String object(JsonNode schema) {
    if (schema.path("properties").isEmpty()) {
      return "{ [field: string]: never }"; // An empty type would allow any field.
    }
    return schema
        .path("properties")
        .propertyStream()
        .map(
            field ->
                "  %s%s: %s;\n"
                    .formatted(
                        key(field.getKey()),
                        Schemas.isRequired(schema, field.getKey()) ? "" : "?",
                        type(field.getValue())))
        .collect(joining("", "{\n", "}"));
  }

  private String type(JsonNode schema) {
    if (schema.has("$ref")) {
      return schemas.nameOf(Schemas.target(schema));
    } else if (!Schemas.choices(schema).isEmpty()) {
      return union(Schemas.choices(schema).stream().map(this::type));
    } else if (!Schemas.constants(schema).isEmpty()) {
      return union(Schemas.constants(schema).stream());
    }
    var format = schema.path("format").asText();
    return switch (schema.path("type").asText()) {
      case "string", "boolean", "null" -> schema.path("type").asText();
      case "integer" -> format.matches("int(8|16|32)") ? "number" : "number | bigint";
      case "number" -> format.equals("decimal") ? "number | bigint | fermata.Decimal" : "number";
      case "array" -> array(type(schema.path("items")));
      case "object" -> "{ [key: string]: %s }".formatted(type(schema.path("additionalProperties")));
      default -> "unknown";
    };
  }

  private static String array(String item) {
    return item.contains("|") ? "(" + item + ")[]" : item + "[]";
  }

  private static String union(Stream<String> types) {
    return types.distinct().collect(joining(" | "));
  }

  private static String key(String name) {
    return name.matches("[A-Za-z_]\\w*") ? name : quoted(name);
  }
}
