package dev.fermata.core.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Omittable;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.Program;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ProgramSchemasTest {
  private Map<String, Object> document;

  record Unit() {}

  static final class Shop {
    enum Size {
      SMALL,
      LARGE
    }

    sealed interface Payment {}

    record Card(String number) implements Payment {}

    record Cash() implements Payment {}

    record Order(
        long cents,
        @Omittable int gifts,
        Optional<Instant> due,
        Set<Size> sizes,
        Map<String, BigDecimal> prices,
        Payment payment,
        List<Order> parts) {}

    record Rename(String id, @Http.Header("X-By") String by, String name) {}

    record Found(@Http.Body List<Size> sizes, @Http.Status int status) {}

    static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
    static final Mailbox<Order, Unit> AMEND = Mailbox.of("amend", Order.class, Unit.class);
    static final Operation<Rename, Found> RENAME = Operation.of("shop", "items/{id}", Found.class);
    static final Operation<Order, Unit> HOLD = Operation.of("bank", "hold", Unit.class).prepares();

    @Workflow
    static void buy(Flow flow, Order order) {
      flow.callAfterCommit(Operation.of("mail", "send", Unit.class), order);
    }
  }

  @Test
  void aRecordHasItsFieldsInOrderAndRequiresThoseThatAnInputNeeds() throws Program.Refused {
    describe(Shop.class);

    assertThat(at("workflows", "buy", "input")).isEqualTo("{$ref=#/$defs/Order}");
    assertThat(at("workflows", "buy", "result")).isEqualTo("{type=null}");
    assertThat(at("$defs", "Order", "required"))
        .isEqualTo("[cents, sizes, prices, payment, parts]");
    assertThat(at("$defs", "Order", "properties"))
        .containsSubsequence(
            "cents={type=integer, format=int64}",
            "gifts={type=integer, format=int32}",
            "due={anyOf=[{type=string, format=date-time}, {type=null}]}",
            "sizes={type=array, items={$ref=#/$defs/Size}, uniqueItems=true}",
            "prices={type=object, additionalProperties={type=number, format=decimal}}",
            "parts={type=array, items={$ref=#/$defs/Order}}");
    assertThat(at("$defs", "Size", "enum")).isEqualTo("[SMALL, LARGE]");
    assertThat(at("$defs", "Payment", "oneOf")).contains("/Card}", "/Cash}");
    assertThat(at("$defs", "Card", "properties"))
        .isEqualTo("{type={const=Card}, number={type=string}}");
    assertThat(at("workflows", "buy", "mailboxes", "amend"))
        .isEqualTo("{message={$ref=#/$defs/Order}, reply={$ref=#/$defs/Unit}}");
  }

  @Test
  void anOperationIsDescribedByItsBodies() throws Program.Refused {
    describe(Shop.class);

    assertThat(at("$defs", "Rename", "properties")).isEqualTo("{name={type=string}}");
    assertThat(at("services", "shop", "items/{id}", "answer"))
        .isEqualTo("{type=array, items={$ref=#/$defs/Size}}");
    assertThat(at("services", "bank")).contains("hold=", "hold/confirm=", "hold/release=");
    assertThat(at("services", "mail", "send"))
        .isEqualTo("{request={}, answer={$ref=#/$defs/Unit}}");
  }

  @Test
  void programsShareADefinitionOnlyIfItIsTheSame() throws Program.Refused {
    describe(Shop.class, Depot.class);

    assertThat(at("workflows", "restock", "input")).isEqualTo("{$ref=#/$defs/Order2}");
    assertThat(at("workflows", "restock", "result")).isEqualTo("{$ref=#/$defs/Unit}");
    assertThat(at("workflows", "buy", "program"))
        .isNotEqualTo(at("workflows", "restock", "program"));
    assertThat(at("channels", "orders")).startsWith("{anyOf=").contains("/Order}", "/Order2}");
  }

  private void describe(Class<?>... owners) throws Program.Refused {
    var programs = new TreeMap<String, Program>();
    for (var owner : owners) {
      var program = Program.load(Program.pack(List.of(owner)));
      program.types().forEach(type -> programs.put(type, program));
    }
    document = ProgramSchemas.of(new ProgramSchemas.Programs(programs, new TreeMap<>()));
  }

  private String at(String... path) {
    Object part = document;
    for (var name : path) {
      part = ((Map<?, ?>) part).get(name);
    }
    return String.valueOf(part);
  }
}
