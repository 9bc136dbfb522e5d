package dev.fermata.examples.shop;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/spring-boot.md against three real nodes. The application runs on the
 * JDK that {@code JAVA17_HOME} names, which CI sets, or else on this one.
 */
class ShopIT {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Path GUIDE = ROOT.resolve("docs/spring-boot.md");
  private static final int PORTS = 7;

  private static final String LAUNCHER =
      """
      #!/usr/bin/env bash
      exec "$JAVA_HOME/bin/java" -cp "CLI/fermata.jar:CLI/lib/*" dev.fermata.cli.Fermata "$@"
      """;

  /** Whatever fails, nothing is left running. */
  private static final String CLEAN_UP =
      """
      trap 'kill -9 $(jobs -p) 2>/dev/null || true; ./fermata down --dir ../shop/cluster' EXIT
      """;

  /**
   * Sends one invoice eight times at once, and commits an order while the application is down. No
   * repeated or refused delivery may change that order's price, nor one of a similar name.
   */
  private static final String MORE_TROUBLE =
      """
      owes() {
        for try in $(seq 120); do
          curl -s http://127.0.0.1:8080/customers/$1 | grep -F "\\"owed\\":$2}" && return
          sleep 0.5
        done
        return 1
      }
      owes ann 1602.00

      seq 8 | xargs -P8 -I{} curl -s http://127.0.0.1:8080/fermata/shop/invoice --retry 3 \\
        -H "Authorization: Bearer $SHOP_SECRET" -H 'Fermata-Call: k' -H 'Fermata-Workflow: w' \\
        -H 'Fermata-Reply-Token: t' --json '{"id": "w", "customer": "cy", "total": 7.50}'
      owes cy 7.50

      put deliveries/d0 '{"item": "harp", "price": 1500.00, "units": 1}'
      put deliveries/d2 '{"item": "harp", "price": 2000.00, "units": 1}'
      put deliveries/d0 '{"item": "harp", "price": 1500.00, "units": 1}'
      put deliveries/d2 '{"item": "harp", "price": 1200.00, "units": 7}' || true
      put deliveries/d2 '{"item": "harp", "price": 1300.00, "units": 1}' || true
      put deliveries/d3 '{"item": "harp ", "price": 1400.00, "units": 1}'
      ./fermata start checkout '{"customer": "di", "item": "harp", "quantity": 1}' --id o5 \\
        --cluster http://127.0.0.1:7100
      kill -9 $(grep -om1 '"pid" *: *[0-9]*' ../shop/cluster/cluster.json | grep -o '[0-9]*$' | head -1)
      put orders/o5/verdict '{"approved": true}' --fail --retry-all-errors
      kill -9 $!
      java -jar examples/spring-shop/target/shop-app.jar >>../shop/app.log &
      owes di 2000.00
      """;

  @TempDir private Path scratch;

  @Test
  void theGuideWorksThroughKillsOfTheApplicationAndOfANode() throws Exception {
    var parts = Files.readString(GUIDE).split("## Try it|## Clean up");
    var output = run(CLEAN_UP + shell(parts[1]) + MORE_TROUBLE + shell(parts[2]));

    assertThat(output)
        .containsSubsequence(
            "\"id\":\"o1\",\"customer\":\"ann\",\"total\":400.50,\"placed\":\"20",
            "no-such-item",
            "\"id\":\"o3\",\"customer\":\"ann\",\"total\":1201.50",
            "sold-out",
            "\"owed\":1602.00",
            "\"owed\":7.50",
            "\"owed\":2000.00");
  }

  @Test
  void theGuideShowsTheExamplesOwnCode() throws IOException {
    var folder = Path.of("src/main/java/dev/fermata/examples/shop");
    var source =
        Files.readString(folder.resolve("Checkout.java"))
            + Files.readString(folder.resolve("BackOffice.java"));

    assertThat(blocks("java", Files.readString(GUIDE)))
        .isNotEmpty()
        .allSatisfy(code -> assertThat(source).containsIgnoringWhitespaces(code));
  }

  private String run(String script) throws Exception {
    int port = freePorts();
    var log = scratch.resolve("output");
    var onOwnPorts = script.replace("8080", "" + (port + 6)).replaceAll("\\b7100\\b", "" + port);
    var shell = new ProcessBuilder("bash", "-ec", onOwnPorts).directory(standIn().toFile());
    var home = System.getProperty("java.home");
    var java = Objects.requireNonNullElse(System.getenv("JAVA17_HOME"), home) + "/bin:";
    var environment = shell.environment();
    environment.put("PATH", java + environment.get("PATH"));
    environment.put("JAVA_HOME", home);
    environment.put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    environment.put("FERMATA_JIT_WARMUP", "false");
    environment.put("SERVER_PORT", "" + (port + 6));
    environment.put(
        "FERMATA_URLS",
        Stream.of(0, 2, 4).map(n -> "http://127.0.0.1:" + (port + n)).collect(joining(",")));
    var process = shell.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    if (!process.waitFor(5, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
    }
    int status = process.waitFor();
    var output = Files.readString(log);
    assertThat(status).as(output).isZero();
    return output;
  }

  /** A folder that stands for the clone, with a launcher that builds nothing. */
  private Path standIn() throws IOException {
    var folder = scratch.resolve("clone");
    var target = Files.createDirectories(folder.resolve("examples/spring-shop/target"));
    for (var jar : List.of("shop.jar", "shop-app.jar")) {
      Files.copy(Path.of("target", jar), target.resolve(jar));
    }
    var launcher = LAUNCHER.replace("CLI", ROOT.resolve("cli/target").toString());
    assertThat(Files.writeString(folder.resolve("fermata"), launcher).toFile().setExecutable(true))
        .isTrue();
    return folder;
  }

  private static String shell(String text) {
    return blocks("sh", text).collect(joining());
  }

  private static Stream<String> blocks(String language, String text) {
    var block = Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL);
    return block.matcher(text).results().map(found -> found.group(1));
  }

  /** The first of a run of free ports, below those that other tests and the kernel hand out. */
  static int freePorts() {
    return ThreadLocalRandom.current()
        .ints(100, 8_200, 9_900)
        .filter(first -> IntStream.range(first, first + PORTS).allMatch(ShopIT::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
