import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/**
 * Judges a history file of {@code fermata chaos --keep} twice: as it is, and without what the
 * repeats and the stubs say of their timing.
 *
 * <pre>java -cp 'cli/target/fermata.jar:cli/target/lib/*' JudgeRepeats.java FILE</pre>
 */
public class JudgeRepeats {
  private static final List<String> CLAUSES =
      List.of("was not lost", "came again, changed", "after its answer", "never ended");

  public static void main(String[] args) throws Exception {
    var whole = new History();
    var bare = new History();
    var reasons = new TreeMap<String, Integer>();
    long longestLag = 0;
    for (var line : Files.readAllLines(Path.of(args[0]))) {
      var event = Json.parse(line, Event.class);
      whole.add(event);
      if (event instanceof Event.Call call) {
        reasons.merge(call.repeat() == null ? "first" : call.repeat().reason(), 1, Integer::sum);
        longestLag = Math.max(longestLag, call.arrivedAt() - call.writtenAt());
        bare.add(Json.parse(line.replaceFirst("\"repeat\":\\{.*?}", "\"repeat\":null"), Event.class));
      } else if (!(event instanceof Event.LateResponse)) {
        bare.add(event);
      }
    }
    System.out.println("requests: " + reasons + ", longest lag: " + longestLag / 1e6 + " s");
    System.out.println("faults: " + whole.all(Event.Fault.class));
    judge("without reasons and times", bare);
    judge("as recorded", whole);
    countPlanted(whole);
  }

  /** Sorts the repeats that second-fetch.patch has caused, which their waits give away. */
  private static void countPlanted(History history) {
    var violations =
        Checker.check(history, Limits.atLeast(0)).violations().stream().map(String::valueOf).toList();
    var counts = new TreeMap<String, Integer>();
    for (var call : history.stories().stream().flatMap(it -> it.calls().stream()).toList()) {
      if (call.repeat() == null) {
        continue;
      }
      long waited = call.repeat().waitedMicros();
      var kind =
          !call.repeat().reason().equals("silence") ? "rightful"
              : waited == 777_777_000 ? "fetched again" : waited < 8_500_000 ? "dropped" : "rightful";
      boolean isCaught =
          violations.stream()
              .anyMatch(it -> it.endsWith(call.toString()) || it.contains(call + " came after"));
      var lag = call.arrivedAt() - call.writtenAt() > 1_000_000 ? ", read over 1 s late" : "";
      var fate = isCaught ? ": caught" : ": passed";
      counts.merge(kind + lag + fate, 1, Integer::sum);
    }
    counts.forEach((kind, count) -> System.out.println(count + " " + kind));
  }

  private static void judge(String title, History history) {
    var counts = new TreeMap<String, Integer>();
    for (var violation : Checker.check(history, Limits.atLeast(0)).violations()) {
      var text = violation.toString();
      var clause = CLAUSES.stream().filter(text::contains).findFirst().orElse("");
      if (counts.merge(violation.rule() + " " + clause, 1, Integer::sum) <= 2) {
        System.out.println("  " + text);
      }
    }
    System.out.println(title + ": " + counts);
  }
}
