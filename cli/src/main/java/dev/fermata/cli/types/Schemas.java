package dev.fermata.cli.types;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The document of {@code GET /v1/schemas}, as both languages need it. */
record Schemas(JsonNode document) {
  static final String NOTICE = "Written by `fermata types`. Do not edit it.";

  /** What the written files declare themselves, and Python's keywords that have a capital. */
  private static final Set<String> TAKEN =
      Set.of("Client", "Service", "Types", "None", "True", "False");

  Set<Map.Entry<String, JsonNode>> section(String name) {
    return document.path(name).properties();
  }

  /** A client names no workflow type in a message, so a mailbox has the forms of all programs. */
  SortedMap<String, Set<JsonNode>> mailboxes() {
    var all = new TreeMap<String, Set<JsonNode>>();
    for (var workflow : document.path("workflows")) {
      workflow
          .path("mailboxes")
          .forEachEntry(
              (name, form) -> all.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(form));
    }
    return all;
  }

  /** The name that a definition has in the written file. */
  String nameOf(String definition) {
    var name = definition;
    while (TAKEN.contains(name) || (!name.equals(definition) && document.path("$defs").has(name))) {
      name += "_";
    }
    return name;
  }

  /** The definition that a schema with a {@code $ref} refers to. */
  static String target(JsonNode schema) {
    var reference = schema.path("$ref").asText();
    return reference.substring(reference.lastIndexOf('/') + 1);
  }

  /** The members of a union; empty if the schema is none. */
  static List<JsonNode> choices(JsonNode schema) {
    return schema.path(schema.has("anyOf") ? "anyOf" : "oneOf").valueStream().toList();
  }

  /** The only strings that a schema allows, as literals; empty if it names none. */
  static List<String> constants(JsonNode schema) {
    return schema.has("const")
        ? List.of(quoted(schema.path("const").asText()))
        : schema.path("enum").valueStream().map(it -> quoted(it.asText())).toList();
  }

  static boolean isRequired(JsonNode object, String field) {
    return object.path("required").valueStream().anyMatch(it -> it.asText().equals(field));
  }

  /** A JSON string is a literal in both languages. */
  static String quoted(String text) {
    return TextNode.valueOf(text).toString();
  }
}
