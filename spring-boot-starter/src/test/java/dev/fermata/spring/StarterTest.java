package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Http;
import dev.fermata.client.AsyncClient;
import dev.fermata.client.Client;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.catalina.Valve;
import org.apache.coyote.http11.Http11NioProtocol;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration;
import org.springframework.boot.tomcat.servlet.TomcatServletWebServerFactory;
import org.springframework.boot.web.server.WebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.server.ResponseStatusException;

class StarterTest {
  private static final String OLD = "the-old-long-secret";
  private static final String SECRET = "the-new-long-secret";
  private static final String SECRETS = "fermata.services.secrets=" + OLD + "," + SECRET;

  private static final String TOKEN =
      Base64.getUrlEncoder().encodeToString("sixteen key bytepö 5%".getBytes(UTF_8));

  record Bill(BigDecimal total, Instant due, Set<String> tags) {}

  record Receipt(Bill bill, String key, String workflow) {}

  record Trouble(String kind) {}

  record Search(@Http.Query String text) {}

  @ResponseStatus(code = HttpStatus.GONE, reason = "closed")
  static class Closed extends RuntimeException {}

  @EnableAutoConfiguration(exclude = DataSourceAutoConfiguration.class)
  static class Application {}

  @FermataService(name = "billing")
  static class Billing {
    volatile String token;

    @FermataOperation
    Receipt bill(ServiceCall call, Bill bill) {
      return new Receipt(bill, call.idempotencyKey(), call.workflowId());
    }

    @FermataOperation("slow/approve")
    void approve(Trouble any, ServiceCall call) {
      token = call.answerLater();
    }

    @FermataOperation
    void note(Trouble any) {}

    @FermataOperation
    Receipt fail(Trouble trouble) {
      return switch (trouble.kind()) {
        case "refused" -> throw new CallRefusedException(402, "no funds");
        case "spring" -> throw new ResponseStatusException(HttpStatus.CONFLICT, "taken");
        case "annotated" -> throw new Closed();
        case "null" -> null;
        case "cut-no" -> throw new CallRefusedException(402, "no funds \ud83d");
        case "cut-yes" -> new Receipt(null, "\ud83d", "");
        default -> throw new IllegalStateException("password=hunter2");
      };
    }
  }

  @FermataService(name = "bad")
  static class TakesAString {
    @FermataOperation
    void run(String text) {}
  }

  @FermataService(name = "bad")
  static class TakesAQuery {
    @FermataOperation
    void run(Search search) {}
  }

  @FermataService(name = "bad")
  static class WithoutADatabase {
    @FermataParticipant
    void run(Bill bill) {}
  }

  @FermataService(name = "bad")
  static class Overloaded {
    @FermataOperation
    void run(Bill bill) {}

    @FermataOperation
    void run(Trouble trouble) {}
  }

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static ConfigurableApplicationContext context;

  @BeforeAll
  static void start() {
    context = start(Billing.class, SECRETS, "fermata.services.max-request-size=1KB");
  }

  @AfterAll
  static void stop() {
    context.close();
  }

  @Test
  void anOperationGetsItsRequestAndItsCallAndAnswersAsAWorkflowReads() throws Exception {
    var bill = "{'due':'2027-01-05T12:00:00Z','tags':['a','b'],'total':10.50}";
    assertThat(post("bill", bill.replace("'a','b'", "'b','a'"), SECRET))
        .isEqualTo("200 {'bill':" + bill + ",'key':'k1','workflow':'pö 5%'}");
    assertThat(post("note", "{}", OLD)).isEqualTo("200 {}");
  }

  @Test
  void anOperationMayAnswerLater() throws Exception {
    assertThat(post("slow/approve", "{}", SECRET)).isEqualTo("202 ");
    assertThat(context.getBean(Billing.class).token).isEqualTo(TOKEN);
  }

  @ParameterizedTest
  @CsvSource({
    "refused,   402, no funds",
    "spring,    409, taken",
    "annotated, 410, closed",
    "cut-no,    402, no funds",
    "cut-yes,   500, Exception",
    "null,      500, NullPointerException",
    "bug,       500, IllegalStateException"
  })
  void anExceptionBecomesAStatus(String kind, String status, String detail) throws Exception {
    assertThat(post("fail", "{'kind':'" + kind + "'}", SECRET))
        .startsWith(status)
        .contains(detail)
        .doesNotContain("hunter2");
  }

  @Test
  void aBadRequestNeverReachesTheBean() throws Exception {
    assertThat(post("note", "{}", "a-wrong-long-secret")).startsWith("401");
    assertThat(post("missing", "{}", "")).startsWith("401").doesNotContain("/billing/bill");
    assertThat(post("missing", "{}", SECRET)).startsWith("501").contains("/billing/bill");
    assertThat(post("bill", "{'due':5}", SECRET)).startsWith("400").contains("due is not a valid");
    assertThat(post("bill", "{", SECRET)).startsWith("400");
    assertThat(post("note", " ".repeat(2_000) + "{}", SECRET)).startsWith("413");
  }

  @Test
  void theClientIsABeanAlsoWithoutServicesOrAServer() {
    try (var plain = start(Application.class, "spring.main.web-application-type=none")) {
      assertThat(plain.getBean(AsyncClient.class)).isSameAs(plain.getBean(Client.class).async());
    }
  }

  @Test
  void aMistakeStopsTheStartAndIsNamed() {
    assertRefused("Anyone could call", Billing.class);
    assertRefused("at least 16", Billing.class, "fermata.services.secrets=short");
    assertRefused(
        "unresolved", Billing.class, "fermata.services.secrets=${A_SECRET_THAT_IS_UNSET}");
    assertRefused("TakesAString.run must take one record", TakesAString.class, SECRETS);
    assertRefused("TakesAQuery.run has a record with @Http", TakesAQuery.class, SECRETS);
    assertRefused("second operation at /bad/run", Overloaded.class, SECRETS);
    assertRefused("needs spring-boot-starter-jdbc", WithoutADatabase.class, SECRETS);
    assertRefused("Give the URL", Application.class, "fermata.urls=localhost:7100");
  }

  /** Its connector is paused just as the first request's first line has been read. */
  public static final class StopsInARequest extends Http11NioProtocol {
    private final AtomicInteger looks = new AtomicInteger();

    @Override
    public boolean isPaused() {
      boolean inARequest =
          StackWalker.getInstance()
              .walk(frames -> frames.anyMatch(it -> it.getMethodName().equals("service")));
      return inARequest && looks.incrementAndGet() > 1;
    }
  }

  @FermataService(name = "billing")
  static class Stopping implements WebServerFactoryCustomizer<TomcatServletWebServerFactory> {
    @FermataOperation
    void bill(Trouble trouble) {}

    @Override
    public void customize(TomcatServletWebServerFactory factory) {
      factory.setProtocol(StopsInARequest.class.getName());
    }
  }

  @Test
  void aCallThatCrossesAStopIsNotRefusedForGood() throws Exception {
    try (var stopping = start(Stopping.class, SECRETS)) {
      var port = stopping.getEnvironment().getProperty("local.server.port");
      var url = URI.create("http://127.0.0.1:" + port + "/fermata/billing/bill");
      var request = HttpRequest.newBuilder(url).POST(BodyPublishers.noBody()).build();

      assertThat(HTTP.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(503);
    }
  }

  /** Spring Boot 3 has its Tomcat factory in another package, with this same method. */
  public static final class OtherTomcatFactory implements WebServerFactory {
    final List<Valve> valves = new ArrayList<>();

    public void addEngineValves(Valve... more) {
      valves.addAll(List.of(more));
    }
  }

  @Test
  void norIsItWithTheTomcatFactoryOfAnotherVersionOfSpringBoot() {
    var factory = new OtherTomcatFactory();
    context.getAutowireCapableBeanFactory().initializeBean(factory, "otherFactory");

    assertThat(factory.valves).singleElement().isInstanceOf(StoppingValve.class);
  }

  private static void assertRefused(String why, Class<?> bean, String... properties) {
    assertThatThrownBy(() -> start(bean, properties).close()).rootCause().hasMessageContaining(why);
  }

  private static ConfigurableApplicationContext start(Class<?> bean, String... properties) {
    return new SpringApplicationBuilder(Application.class, bean)
        .properties("server.port=0", "server.address=127.0.0.1")
        .properties("spring.main.banner-mode=off", "logging.level.root=off")
        .properties(properties)
        .run();
  }

  /** The status and the body. Single quotes stand for double ones, both ways. */
  private static String post(String operation, String body, String secret) throws Exception {
    var port = context.getEnvironment().getProperty("local.server.port");
    var request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/fermata/billing/" + operation))
            .POST(BodyPublishers.ofString(body.replace('\'', '"')))
            .header("Authorization", "Bearer " + secret)
            .header("Fermata-Call", "c1")
            .header("Idempotency-Key", "k1")
            .header("Fermata-Workflow", "p%C3%B6%205%")
            .header("Fermata-Reply-Token", TOKEN);
    var response = HTTP.send(request.build(), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body().replace('"', '\'');
  }
}
