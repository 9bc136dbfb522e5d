import dev.fermata.client.Client;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Times messages on a running cluster, one at a time, and checks every reply. */
final class Timing {
  static final Adder.Amount ONE = new Adder.Amount(1);
  static final Map<String, Integer> sums = new HashMap<>();
  static final Random random = new Random();
  static final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static List<String> urls;
  static Client client;

  public static void main(String[] arguments) {
    urls = LocalCluster.open(Path.of(arguments[0])).urls();
    client = Client.of(urls);
    client.admin().deploy(Program.pack(List.of(Adder.class)).toByteArray(), Map.of());
    park(0, 10);
    time("warm-up", 3_000, i -> overHttp("w" + i % 10));
    time("warm-up", 1_000, i -> throughClient("w" + i % 10));
    timeEachInterface(10);

    client.start("long", "add", new Adder.Amount(0));
    for (int done = 0; done < 5_000; done += 1_000) {
      time("one workflow, from message " + done, 1_000, _ -> throughClient("long"));
    }
    client.start("flood", "add", new Adder.Amount(0));
    time("1,000 at once to one workflow", 1, _ -> flood());

    int many = Integer.parseInt(arguments[1]);
    time("parking " + many, 1, _ -> park(10, many));
    time("warm-up", 2_000, _ -> throughClient("w" + random.nextInt(many)));
    timeEachInterface(many);
    client.close();
  }

  static void timeEachInterface(int workflows) {
    for (int round = 0; round < 3; round++) {
      time(workflows + " workflows, HTTP", 500, _ -> overHttp("w" + random.nextInt(workflows)));
      time(workflows + " workflows, Java client", 500, _ -> throughClient("w" + random.nextInt(workflows)));
    }
  }

  static void park(int from, int until) {
    var room = new Semaphore(300);
    for (int i = from; i < until; i++) {
      room.acquireUninterruptibly();
      client.async().start("w" + i, "add", new Adder.Amount(0)).whenComplete((_, _) -> room.release());
    }
    room.acquireUninterruptibly(300);
  }

  static void flood() {
    var replies = IntStream.range(0, 1_000).mapToObj(i -> client.async().ask("flood", Adder.ADD, "m" + i, ONE)).toList();
    check(replies.stream().map(it -> it.join().amount()).distinct().count() == 1_000);
  }

  static void throughClient(String id) {
    int sum = sums.merge(id, 1, Integer::sum);
    check(client.ask(id, Adder.ADD, "m" + sum, ONE).amount() == sum);
  }

  static void overHttp(String id) {
    int sum = sums.merge(id, 1, Integer::sum);
    var url = "%s/v1/workflows/%s/mailboxes/add/m%d?wait=30s".formatted(urls.get(random.nextInt(urls.size())), id, sum);
    var request = HttpRequest.newBuilder(URI.create(url)).PUT(HttpRequest.BodyPublishers.ofString("{\"amount\":1}")).build();
    HttpResponse<String> response;
    do {
      response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    } while (response.statusCode() == 429 || response.statusCode() == 503);
    check(response.body().equals("{\"amount\":" + sum + "}"));
  }

  static void check(boolean isRight) {
    if (!isRight) {
      throw new AssertionError("a wrong reply");
    }
  }

  static void time(String what, int times, IntConsumer action) {
    var millis = new double[times];
    for (int i = 0; i < times; i++) {
      long began = System.nanoTime();
      action.accept(i);
      millis[i] = (System.nanoTime() - began) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf("%-40s p50 %.1f ms, p99 %.1f ms%n", what, millis[times / 2], millis[times * 99 / 100]);
  }
}
