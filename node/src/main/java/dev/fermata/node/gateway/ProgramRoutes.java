package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.InspectRoutes.answering;
import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.DEPLOY;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.ProgramSchemas;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.schema.CallRate;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.View;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.calls.Target;
import dev.fermata.node.security.Role;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The routes by which programs are deployed and described. */
final class ProgramRoutes {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final InspectionExecutor inspectionExecutor;

  ProgramRoutes(InspectionExecutor inspectionExecutor) {
    this.inspectionExecutor = inspectionExecutor;
  }

  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(
            NAMESPACE,
            DEPLOY,
            POST,
            "/v1/admin/programs",
            Admin.MAX_JAR_BYTES,
            stamping.of(this::deploy)),
        new Route(NAMESPACE, READ, GET, "/v1/schemas", this::describe));
  }

  private void describe(Exchange exchange) {
    var tenant = exchange.tenant();
    var workflow = exchange.parameter("workflow");
    if (workflow == null) {
      tenant.programs(answering(inspectionExecutor, exchange, ProgramRoutes::schemas));
    } else {
      tenant.inspect(
          workflow, answering(inspectionExecutor, exchange, it -> schemas(byType(it.program()))));
    }
  }

  /** A transaction, or a workflow whose journal is purged, has a program without such methods. */
  private static ProgramSchemas.Programs byType(Program program) {
    var programs = new TreeMap<String, Program>();
    program.workflowMethods().forEach(method -> programs.put(method.getName(), program));
    return new ProgramSchemas.Programs(programs, new TreeMap<>());
  }

  private static ByteString schemas(ProgramSchemas.Programs programs) {
    return ByteString.copyFromUtf8(JSON.valueToTree(ProgramSchemas.of(programs)).toString());
  }

  /**
   * Deploys the JAR in the body. The parameters give services their addresses and limits, and
   * "changeShared" names those that may be changed although other programs use them. "replace"
   * names the workflow types that it may take from unrelated programs, and the channels whose
   * records it may change at will. "ramp" gives it only a percentage of the new workflows.
   */
  private void deploy(Exchange exchange, Stamp stamp) {
    var services = new LinkedHashMap<String, String>();
    for (var service : exchange.parameters("service")) {
      int equals = service.indexOf('=');
      if (equals < 1) {
        throw new IllegalArgumentException(
            "'service' must be of the form NAME=BASE_URL, or NAME=pull.");
      }
      var baseUrl = service.substring(equals + 1);
      Target.checkAddress(baseUrl);
      services.put(service.substring(0, equals), baseUrl);
    }
    var limits = new LinkedHashMap<String, Integer>();
    for (var limit : exchange.parameters("limit")) {
      if (!limit.matches("[^=]+=[0-9]{1,7}")) {
        throw new IllegalArgumentException("'limit' must be of the form NAME=CALLS.");
      }
      var pair = limit.split("=", 2);
      limits.put(pair[0], Integer.parseInt(pair[1]));
    }
    var rates = new LinkedHashMap<String, CallRate>();
    for (var rate : exchange.parameters("rate")) {
      int equals = rate.indexOf('=');
      var parsed = ServiceLimits.parseRate(equals < 1 ? "" : rate.substring(equals + 1));
      rates.put(rate.substring(0, equals), parsed);
    }
    boolean setsUrls = !services.values().stream().allMatch(PulledServices.ADDRESS::equals);
    if (setsUrls && !exchange.principal().rulesCluster()) {
      exchange.refuse(
          new Problem(403, "Only an admin of the whole cluster sets the addresses of services."));
      return;
    }
    boolean setsServices = !services.isEmpty() || !limits.isEmpty() || !rates.isEmpty();
    if (setsServices && exchange.principal().role() != Role.ADMIN) {
      exchange.refuse(
          new Problem(
              403,
              "Only the role admin sets the limits and rates of services, or has them pulled. Deploy without them."));
      return;
    }
    var settings =
        new ServiceSettings(
            services, limits, rates, Set.copyOf(exchange.parameters("changeShared")));
    var replaced = Set.copyOf(exchange.parameters("replace"));
    exchange
        .tenant()
        .deploy(
            exchange.body(),
            settings,
            replaced,
            rampPercent(exchange.parameter("ramp")),
            stamp,
            exchange.answering(ProgramRoutes::deployed));
  }

  /** Writes the types of one namespace's view, and the programs that they run. */
  static void writeDeployed(JsonGenerator json, View own) throws IOException {
    var types = new TreeMap<>(own.getTypesMap());
    Documents.writeTexts(json, "types", List.copyOf(types.keySet()));
    json.writeArrayFieldStart("programs");
    for (var type : types.entrySet()) {
      json.writeStartObject();
      json.writeStringField("type", type.getKey());
      json.writeStringField("program", Jars.name(type.getValue()));
      var ramp = own.getRampsMap().get(type.getKey());
      if (ramp != null) {
        json.writeObjectFieldStart("ramp");
        json.writeStringField("program", Jars.name(ramp.getProgram()));
        json.writeNumberField("percent", ramp.getPercent());
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static OptionalInt rampPercent(@Nullable String text) {
    if (text != null && !text.matches("[0-9]{1,3}")) {
      throw new IllegalArgumentException("'ramp' must be a whole percentage from 0 to 100.");
    }
    return text == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(text));
  }

  private static Documents.Fields deployed(Admin.Deployed program) {
    return json -> {
      json.writeStringField("hash", program.hash());
      Documents.writeTexts(json, "types", program.types());
      Documents.writeTexts(json, "warnings", program.warnings());
    };
  }
}
