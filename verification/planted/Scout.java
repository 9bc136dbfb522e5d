import dev.fermata.verification.simulation.Report;
import dev.fermata.verification.simulation.SeedRunner;
import dev.fermata.verification.simulation.Simulation;
import java.io.IOException;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Searches the seeds for one planted bug after another in a single JVM, by swapping its classes in
 * and out. A new JVM for each would first spend minutes of CPU on compiling the product.
 *
 * <p>It reads lines of {@code CLASSES FIRST_SEED SEEDS}. For each it prints the seed with which a
 * new JVM should begin, or {@code none}. Only that JVM's verdict counts, since swapping runs no
 * initializer again.
 */
public final class Scout {
  private static Instrumentation jvm;

  private Scout() {}

  public static void premain(String options, Instrumentation instrumentation) {
    jvm = instrumentation;
  }

  public static void main(String[] arguments) throws IOException, UnmodifiableClassException {
    int threads = Integer.parseInt(arguments[0]);
    for (var line = IO.readln(); line != null; line = IO.readln()) {
      var words = line.split("\t");
      long first = Long.parseLong(words[1]);
      try {
        IO.println(search(Path.of(words[0]), first, first + Long.parseLong(words[2]), threads));
      } catch (UnsupportedOperationException | ClassNotFoundException _) {
        IO.println(first); // The patch adds or removes a class, a method or a field.
      }
    }
  }

  /** Passes over the seeds that also fail without the bug. */
  private static String search(Path classes, long first, long end, int threads)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    var failures = failuresWith(classes, first, end - first, threads);
    var seeds = failures.stream().map(Report::seed).sorted().toList();
    for (long seed : seeds) {
      if (Simulation.run(seed).passed()) {
        return Long.toString(seed);
      }
      System.err.println("Seed " + seed + " fails with no bug planted.");
    }
    return seeds.isEmpty() ? "none" : search(classes, seeds.getLast() + 1, end, threads);
  }

  private static List<Report> failuresWith(Path classes, long first, long seeds, int threads)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    var planted = new ArrayList<ClassDefinition>();
    var sound = new ArrayList<ClassDefinition>();
    try (var files = Files.walk(classes)) {
      for (var file : files.filter(Files::isRegularFile).toList()) {
        var resource = classes.relativize(file).toString();
        var type = Class.forName(resource.replace(".class", "").replace('/', '.'));
        planted.add(new ClassDefinition(type, Files.readAllBytes(file)));
        try (var built = ClassLoader.getSystemResourceAsStream(resource)) {
          sound.add(new ClassDefinition(type, built.readAllBytes()));
        }
      }
    }
    jvm.redefineClasses(planted.toArray(ClassDefinition[]::new));
    var failures = SeedRunner.run(first, seeds, threads, 1, _ -> {}).failed();
    jvm.redefineClasses(sound.toArray(ClassDefinition[]::new));
    return failures;
  }
}
