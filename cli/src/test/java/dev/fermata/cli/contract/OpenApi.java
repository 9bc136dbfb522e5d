package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Validates requests and responses against the OpenAPI file that a node serves. */
final class OpenApi {
  private final ObjectNode document;
  private final SchemaRegistry schemas =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  OpenApi(String yaml) throws IOException {
    document = (ObjectNode) new YAMLMapper().readTree(yaml);
  }

  /** Each as a method and a path template. */
  Set<String> operations() {
    var operations = new TreeSet<String>();
    for (var path : document.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        if (method.getValue().has("operationId")) {
          operations.add(method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey());
        }
      }
    }
    return operations;
  }

  String scopeOf(String operation) {
    return document.path("paths").path(operation.split(" ", 2)[1]).path("x-scope").asText();
  }

  boolean takesStamp(String operation) {
    var path = document.path("paths").path(operation.split(" ", 2)[1]);
    return Stream.of(path, find(operation))
        .flatMap(it -> it.path("parameters").valueStream())
        .anyMatch(it -> resolve(it).path("name").asText().equals("stamp"));
  }

  void checkRequest(String operation, JsonNode body) {
    check(find(operation).at("/requestBody/content/application~1json/schema"), body);
  }

  void checkResponse(String operation, Http.Response response) {
    var raw = response.raw();
    var described =
        resolve(
            find(operation)
                .path("responses")
                .path(raw.statusCode() < 400 ? "" + raw.statusCode() : "default"));
    var type = raw.headers().firstValue("content-type").orElseThrow().split(";", 2)[0];
    assertThat(described.path("content").has(type))
        .as("%s: %d as %s", operation, raw.statusCode(), type)
        .isTrue();
    if (type.endsWith("json")) {
      check(described.path("content").path(type).path("schema"), Http.parse(raw.body()));
    }
  }

  /** A field that is sent but not described counts as a mistake too. */
  private void check(JsonNode schema, JsonNode value) {
    var whole = (ObjectNode) schema.deepCopy();
    whole.putObject("components").set("schemas", document.at("/components/schemas"));
    assertThat(schemas.getSchema(whole).validate(value)).as(value.toString()).isEmpty();
    checkFieldsAreKnown(schema, value);
  }

  private void checkFieldsAreKnown(JsonNode schema, JsonNode value) {
    var fields = fieldsOf(resolve(schema));
    if (value.isArray()) {
      value.forEach(item -> checkFieldsAreKnown(resolve(schema).path("items"), item));
    } else if (!fields.isEmpty()) {
      for (var field : value.properties()) {
        assertThat(fields).containsKey(field.getKey());
        checkFieldsAreKnown(fields.get(field.getKey()), field.getValue());
      }
    }
  }

  private Map<String, JsonNode> fieldsOf(JsonNode schema) {
    var fields = new TreeMap<String, JsonNode>();
    schema.path("properties").forEachEntry(fields::put);
    schema.path("allOf").forEach(part -> fields.putAll(fieldsOf(resolve(part))));
    return fields;
  }

  private JsonNode find(String operation) {
    var words = operation.split(" ", 2);
    return document.path("paths").path(words[1]).path(words[0].toLowerCase(Locale.ROOT));
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
  }
}
