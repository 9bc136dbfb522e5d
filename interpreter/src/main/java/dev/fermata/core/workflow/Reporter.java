package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.SelfReport;
import dev.fermata.core.tuple.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run's progress and its branches' labels.
 *
 * <p>Invariant: no event, key or past depends on them.
 */
public final class Reporter {
  record Saved(List<Held> labels, ByteString progress) {}

  record Held(int branch, String name, String value) {}

  private static final int ROOT = 0;
  private static final Comparator<Held> ORDER =
      Comparator.comparing(Held::name).thenComparing(Held::value).thenComparingInt(Held::branch);

  private final Tree tree;
  private final Outputs outputs;

  /** Those of branches that have ended stay until the next use. */
  private final List<Held> labels = new ArrayList<>(0);

  private ByteString progress = ByteString.EMPTY;

  /** Null after a change. */
  private @Nullable SelfReport report = SelfReport.getDefaultInstance();

  public Runnable afterAChange = () -> {};

  Reporter(Tree tree, Outputs outputs) {
    this.outputs = outputs;
    this.tree = tree;
  }

  void publish(Branch branch, ByteString json) {
    Budget.PROGRESS_BYTES.check(json.size());
    if (!json.equals(progress)) {
      outputs.reported(branch, Keys.hash(json));
    }
    progress = json;
    report = null;
    afterAChange.run();
  }

  void label(Branch branch, String name, Iterable<String> values) {
    Objects.requireNonNull(name, "a label's name cannot be null");
    var given = new LinkedHashSet<Held>();
    for (var value : values) {
      var _ = Labels.of(name, Objects.requireNonNull(value, "a label's value cannot be null"));
      given.add(new Held(branch.number(), name, value));
      Budget.LABELS.check(given.size());
    }
    labels.removeIf(it -> hasEnded(it) || (it.branch == branch.number() && it.name.equals(name)));
    report = null;
    Budget.LABELS.check((long) labels.size() + given.size());
    labels.addAll(given);
    long change = Keys.hash(ByteString.copyFromUtf8(name));
    for (var label : given) {
      change += Keys.hash(ByteString.copyFromUtf8(name + "=" + label.value));
    }
    outputs.reported(branch, change);
    afterAChange.run();
  }

  public SelfReport report() {
    if ((!labels.isEmpty() && labels.removeIf(this::hasEnded)) || report == null) {
      report = build();
    }
    return report;
  }

  Saved save() {
    return new Saved(List.copyOf(labels), progress);
  }

  void restore(Saved saved) {
    labels.addAll(saved.labels);
    progress = saved.progress;
    report = null;
  }

  private boolean hasEnded(Held label) {
    var branch = tree.find(label.branch);
    return label.branch != ROOT && (branch == null || branch.outcome != null);
  }

  private SelfReport build() {
    labels.sort(ORDER);
    var distinct = new ArrayList<Label>();
    for (var held : labels) {
      var label =
          Label.newBuilder()
              .setName(held.name)
              .setValue(held.value)
              .setLasts(held.branch == ROOT)
              .build();
      if (distinct.isEmpty() || !Labels.areSame(distinct.getLast(), label)) {
        distinct.add(label);
      }
    }
    return SelfReport.newBuilder().addAllLabels(distinct).setProgress(progress).build();
  }
}
