package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Compatibility;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a deploy from hiding stored tuples. Each record that it has for a channel must read what
 * the deployed programs' records for that channel read, unless the deploy says that it replaces
 * them.
 *
 * <p>A workflow is also paused when it meets a tuple that it cannot read. That does not make this
 * check needless: a shard applies a match's conditions, so the workflow never meets a tuple whose
 * field has another name or type.
 */
public final class RecordChanges {
  /** Precedes a channel's name among what a deploy may replace. No workflow type has a colon. */
  public static final String CHANNEL = "channel:";

  private final Set<String> replaced;
  private final Map<ByteString, Map<String, Set<Class<?>>>> deployed = new HashMap<>();

  public RecordChanges(Set<String> replaced) {
    this.replaced = replaced;
  }

  /** Must be told of the new program too. */
  public void learn(Program other) {
    deployed.put(other.hash(), ChannelRecords.of(other));
  }

  /** The channels that cannot be checked, since a program of this view has not been learnt. */
  public List<String> unchecked(View view, Program program) {
    boolean knowsAll = deployed.keySet().containsAll(DeployedPrograms.in(view));
    return knowsAll ? List.of() : channelsToCheck(program);
  }

  /** Why the program may not be deployed. No channel may be {@link #unchecked}. */
  public List<String> conflicts(View view, Program program) {
    var all = DeployedPrograms.in(view);
    var conflicts = new LinkedHashSet<String>();
    for (var channel : channelsToCheck(program)) {
      int before = conflicts.size();
      all.forEach(other -> conflicts.addAll(conflicts(view, program, channel, other)));
      if (conflicts.size() > before) {
        conflicts.add(
            ("Or move the tuples of '%1$s' to a channel with a new name. If no such tuple is stored"
                    + " or will be, deploy with --replace %2$s%1$s.")
                .formatted(channel, CHANNEL));
      }
    }
    return List.copyOf(conflicts);
  }

  private Set<String> conflicts(View view, Program program, String channel, ByteString other) {
    var earlierRecords = new LinkedHashSet<Class<?>>();
    for (var type : program.types()) {
      earlierRecords.addAll(recordsOf(view.getTypesOrDefault(type, ByteString.EMPTY), channel));
    }
    var conflicts = new LinkedHashSet<String>();
    for (var old : recordsOf(other, channel)) {
      for (var record : recordsOf(program.hash(), channel)) {
        var problems = Compatibility.problems(old, record);
        // What an earlier version of this program could not read either is no change.
        earlierRecords.forEach(earlier -> problems.removeAll(Compatibility.problems(old, earlier)));
        for (var problem : problems) {
          conflicts.add(
              "Tuples that the program %s has stored on '%s' would no longer match: %s%s %s"
                  .formatted(
                      Jars.name(other),
                      channel,
                      record.getSimpleName(),
                      problem.path(),
                      problem.what()));
        }
      }
    }
    return conflicts;
  }

  /**
   * Why the program may not have a ramp. The default programs of its types go on getting new
   * workflows, so they must also read what it stores. No channel may be {@link #unchecked}.
   */
  public List<String> conflictsOfRamp(View view, Program program) {
    var conflicts = new LinkedHashSet<String>();
    for (var type : program.types().stream().sorted().toList()) {
      var other = view.getTypesOrDefault(type, ByteString.EMPTY);
      for (var channel : channelsToCheck(program)) {
        for (var field : unreadableFields(program.hash(), other, channel)) {
          conflicts.add(
              ("The program %1$s would run beside this ramp, and could not read every tuple that"
                      + " the ramp stores on '%2$s': %3$s. First deploy a version that reads the new"
                      + " form and stores only the old. If no such tuple will be stored, deploy with"
                      + " --replace %4$s%2$s.")
                  .formatted(Jars.name(other), channel, field, CHANNEL));
        }
      }
    }
    return List.copyOf(conflicts);
  }

  /** What a reader cannot read of its own program's other records is no change. */
  private Set<String> unreadableFields(ByteString writer, ByteString other, String channel) {
    var fields = new LinkedHashSet<String>();
    for (var reader : recordsOf(other, channel)) {
      var paths = new LinkedHashSet<String>();
      recordsOf(writer, channel).forEach(it -> paths.addAll(Compatibility.unreadable(it, reader)));
      recordsOf(other, channel)
          .forEach(it -> Compatibility.unreadable(it, reader).forEach(paths::remove));
      paths.forEach(path -> fields.add(reader.getSimpleName() + path));
    }
    return fields;
  }

  private List<String> channelsToCheck(Program program) {
    return ChannelRecords.of(program).keySet().stream()
        .filter(channel -> !replaced.contains(CHANNEL + channel))
        .toList();
  }

  private Set<Class<?>> recordsOf(ByteString hash, String channel) {
    return deployed.getOrDefault(hash, Map.of()).getOrDefault(channel, Set.of());
  }
}
