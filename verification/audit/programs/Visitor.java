import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Uses the Java client as its first word says, with the URLs that follow, and prints what came of it. */
public final class Visitor {
  public static void main(String[] words) throws Exception {
    var urls = List.of(words).subList(1, words.length);
    var patience = Duration.ofSeconds(5);
    switch (words[0]) {
      case "token" -> attempt(() -> Client.of(urls, patience, new Credentials(null, "the-token")).cluster());
      case "unknown" -> attempt(() -> Client.of(urls, patience).transact("unknown", note()));
      case "errors" -> {
        var client = Client.of(urls);
        attempt(() -> client.run("aborts", "idle", Map.of("key", "k", "mode", "abort"), Long.class));
        attempt(() -> client.start("refused", "no-such-type", Map.of()));
      }
      default -> {
        var client = Client.of(urls);
        if (words[0].equals("advertised")) {
          client.useAdvertisedAddresses();
        }
        for (int count = 0; System.in.available() == 0; count++) {
          long from = System.nanoTime();
          client.transact(words[0] + count, note());
          System.out.println((System.nanoTime() - from) / 1_000_000);
          Thread.sleep(10);
        }
      }
    }
    System.exit(0);
  }

  private static Transaction note() {
    return new Transaction().put("notes", "k", Map.of(), 1);
  }

  private static void attempt(Runnable action) {
    try {
      action.run();
      System.out.println("done");
    } catch (RuntimeException e) {
      System.out.println(e.getClass().getSimpleName());
    }
  }
}
